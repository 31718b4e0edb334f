package container

const (
	// ReadBudgetBytes is the size of the largest source that a probe reads whole. A larger source is sampled, and
	// a job that assumes something about its unread bytes waits for a scan. See journal/publish-gate.md.
	ReadBudgetBytes = 64 << 20
	// SearchBytes is how far a job searches for the packets of a sparse stream, in each direction.
	SearchBytes = ReadBudgetBytes / 2
)
