package container

// ReadBudgetBytes is the size of the largest source that a probe reads whole. A larger source is sampled, and
// a job that assumes something about its unread bytes waits for a scan. See journal/publish-gate.md.
const ReadBudgetBytes = 64 << 20
