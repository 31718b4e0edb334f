package index

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// Command is one replicated operation. Every command is idempotent, so a
// proposal with an unknown outcome may be repeated.
type Command interface {
	appendTo(buffer []byte) []byte
	apply(*transaction) Result
}

// Commit makes an object ready if its key has no entry. Outcomes: Applied (also
// for a repetition), Conflict, ConditionFailed, NotDurable, Retired and SeriesEnded.
type Commit struct {
	Key        segment.Key
	Digest     segment.Digest
	Size       int
	IsSealed   bool
	Provenance []byte
	// Value, unless nil, holds the Size bytes of the object. Upload then has only an ID.
	Value  []byte
	Upload model.Upload
	// AbsentKey, unless nil, must have no entry.
	AbsentKey *segment.Key
	// Series, unless nil, must not have ended. A commit with receipts needs none, because that end aborts them.
	Series *segment.Series
}

// ReplacePlacement changes the placement of the entry at Key.
//
// If Upload has the ID and DataShardCount of the current placement, each receipt
// is merged into it and overrides the holder with the same node or shard. All
// receipts must be current. ExpectedRevision is ignored, so concurrent repairs
// of different shards do not conflict.
//
// Otherwise Upload replaces the placement if the revision is ExpectedRevision.
//
// Outcomes: Applied, Conflict, NotDurable, NotFound and Retired.
type ReplacePlacement struct {
	Key              segment.Key
	ExpectedRevision uint32
	Upload           model.Upload
}

// AbortUploads aborts every uncommitted upload written before a log index. One
// number replaces all abort records. A node may delete a shard if it reads a
// State whose AbortIndex exceeds the shard's highest WriteIndex, and afterwards
// finds that the entry of the shard's key does not name the shard.
type AbortUploads struct {
	BeforeIndex uint64
}

// RetireTitle deletes all entries of a title version and rejects later ones.
type RetireTitle struct {
	Title segment.TitleVersion
}

// TouchTitle raises the last-watched time of a title version, in whole seconds.
// The outcome is NotFound, and nothing is stored, if the version has no entries.
type TouchTitle struct {
	Title segment.TitleVersion
	// TitleID is recorded for display unless it is empty.
	TitleID   string
	WatchedAt time.Time
}

// Outcome classifies the result of a command.
type Outcome uint8

const (
	// Applied means that the command took effect, now or earlier.
	Applied Outcome = iota
	// Conflict means that another upload or revision holds the key.
	Conflict
	// NotDurable means that the current receipts fail w-f >= k. The shards must be written again.
	NotDurable
	// Retired means that the title version was purged.
	Retired
	// NotFound means that the key has no entry, or that the node is not a member.
	NotFound
	// ConditionFailed means that Commit.AbsentKey has an entry.
	ConditionFailed
	// SeriesEnded means that Commit.Series has ended.
	SeriesEnded
)

func (o Outcome) String() string {
	return [...]string{"applied", "conflict", "not durable", "retired", "not found", "condition failed", "series ended"}[o]
}

// Result is the result of one command.
type Result struct {
	Outcome Outcome
	// Entry is the key's entry after a Commit or ReplacePlacement, if it has one.
	Entry model.Entry
	// LogIndex is the index of the log entry that held the command.
	LogIndex uint64
}

// Replacement is an entry before and after a ReplacePlacement.
type Replacement struct {
	Old, New model.Entry
}

// Changes lists what one call of Apply made visible to readers. A key in
// Committed may belong to a title version in Retired, which then came later.
type Changes struct {
	Committed []model.Entry
	Replaced  []Replacement
	Retired   []segment.TitleVersion
	// HasFreedShards means that Index.ScanFreedShards has new records.
	HasFreedShards bool
	// IsReset means that a snapshot replaced the whole index, so earlier changes
	// were skipped and watchers must read their ready sets again.
	IsReset bool
}
