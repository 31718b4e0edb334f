// Package failpoint marks the points at which tests plant a bug or pause a process.
// Failpoints exist only in a program built with BuildTag. Otherwise the compiler removes them.
package failpoint

const (
	// BuildTag compiles the failpoints in.
	BuildTag = "failpoints"
	// EnvironmentVariable holds the names of the active failpoints, separated by commas.
	EnvironmentVariable = "PLAYHEAD_FAILPOINTS"
	// HookDirectoryVariable is the environment variable that holds the directory of the hooks' files.
	HookDirectoryVariable = "PLAYHEAD_HOOK_DIRECTORY"
)

// Name identifies a failpoint.
type Name string

// Hook is a point at which a process stops itself until SIGCONT, if it can delete
// the file of that name in HookDirectoryVariable. So one file stops one of many processes.
type Hook string

// The hooks.
const (
	// CommitHook is between an upload's shards and its commit.
	CommitHook Hook = "commit-hook"
	// PartHook is between the encode of a part and its report.
	PartHook Hook = "part-hook"
	// JoinHook is between the join of a segment's parts and its publish.
	JoinHook Hook = "join-hook"
	// The hooks of a move to the cold tier: before the upload, after one of its objects,
	// after its last byte, before the commit, and before a shard is freed.
	PackBeginHook  Hook = "pack-begin-hook"
	PackUploadHook Hook = "pack-upload-hook"
	PackSyncHook   Hook = "pack-sync-hook"
	PackCommitHook Hook = "pack-commit-hook"
	PackFreeHook   Hook = "pack-free-hook"
	// PackDeleteHook is between the abort of a pack and its deletion.
	PackDeleteHook Hook = "pack-delete-hook"
)

// Failpoints under which the program is still correct.
const (
	// EagerSplits splits every urgent segment, however cheap it is.
	EagerSplits Name = "eager-splits"
	// SmallBuffers makes a short run fill every cache, compact the databases, rotate shard files and copy snapshots.
	SmallBuffers Name = "small-buffers"
)

// Bugs that a chaos run must report.
const (
	LastWriteWins           Name = "last-write-wins"
	OneShardTooFew          Name = "one-shard-too-few"
	AcknowledgeBeforeSync   Name = "acknowledge-before-sync"
	IndexOffByOne           Name = "index-off-by-one"
	ReadyOffByOne           Name = "ready-off-by-one"
	PurgeOfAllTitles        Name = "purge-of-all-titles"
	CommitBeforeUpload      Name = "commit-before-upload"
	URLIgnoresEpoch         Name = "url-ignores-epoch"
	PurgeKeepsValues        Name = "purge-keeps-values"
	StartTrustsOldDisk      Name = "start-trusts-old-disk"
	StartSkipsLoggedCommits Name = "start-skips-logged-commits"
	PurgeKeepsShards        Name = "purge-keeps-shards"
	MergeDeletesPacks       Name = "merge-deletes-packs"
)

// Further bugs that the simulation of the store must report.
const (
	CommitAfterAbort           Name = "commit-after-abort"
	ReceiptOfOldIncarnation    Name = "receipt-of-old-incarnation"
	NoTombstone                Name = "no-tombstone"
	UnsyncedLog                Name = "unsynced-log"
	CompactionBeforeFlush      Name = "compaction-before-flush"
	RestartWithoutRecovery     Name = "restart-without-recovery"
	PollOfMajority             Name = "poll-of-majority"
	PollWithoutLogCopy         Name = "poll-without-log-copy"
	PollInOneRound             Name = "poll-in-one-round"
	PollReplyBeforeSync        Name = "poll-reply-before-sync"
	UnilateralLostDeclaration  Name = "unilateral-lost-declaration"
	BarrierOfEarlierStart      Name = "barrier-of-earlier-start"
	UncommittedEntryKeepsEpoch Name = "uncommitted-entry-keeps-epoch"
	RestoreKeepsEpoch          Name = "restore-keeps-epoch"
	LogWithoutHistory          Name = "log-without-history"
	ErasureBeforeFlush         Name = "erasure-before-flush"
	RemovalOfAnyIndex          Name = "removal-of-any-index"
	AdditionBeforeRelease      Name = "addition-before-release"
	DiskOfEarlierGeneration    Name = "disk-of-earlier-generation"
	ResumeByName               Name = "resume-by-name"
	UnsyncedSnapshotFile       Name = "unsynced-snapshot-file"
	RetentionIgnoresProgress   Name = "retention-ignores-progress"
	VoteWhileLagging           Name = "vote-while-lagging"
	TouchKeepsOldOrder         Name = "touch-keeps-old-order"
	MergeForgetsCommits        Name = "merge-forgets-commits"
	ReplacedProcessCounts      Name = "replaced-process-counts"
)

// Bugs in the handling of undone histories and stalled peers, which that simulation must report too.
const (
	MessageWithoutEpochs        Name = "message-without-epochs"
	StartedNodeTrustsAnySender  Name = "started-node-trusts-any-sender"
	StartingNodeTrustsAnySender Name = "starting-node-trusts-any-sender"
	LeaderIgnoresApplyStall     Name = "leader-ignores-apply-stall"
	LagIgnoresIndex             Name = "lag-ignores-index"
	ErasureWaitsForAnyPoll      Name = "erasure-waits-for-any-poll"
	SnapshotWaitsForAnySource   Name = "snapshot-waits-for-any-source"
	SilenceEndsTransfer         Name = "silence-ends-transfer"
	PartitionEndsSnapshot       Name = "partition-ends-snapshot"
	ResumeAssumesFastLink       Name = "resume-assumes-fast-link"
	ResumeOpensCheckpoint       Name = "resume-opens-checkpoint"
	BlankHalfContinues          Name = "blank-half-continues"
	UnconfirmedNodeFillsDisk    Name = "unconfirmed-node-fills-disk"
	RestoreReusesTerms          Name = "restore-reuses-terms"
	AddedQuorumIgnoresRestore   Name = "added-quorum-ignores-restore"
	GenerationNeedsStartedNode  Name = "generation-needs-started-node"
	RemovedNodeCopiesLog        Name = "removed-node-copies-log"
	VoterIgnoresRefusals        Name = "voter-ignores-refusals"
)

// Further bugs that the tests of the index and of the store must report.
const (
	FreeWithoutAbort            Name = "free-without-abort"
	MigrationKeepsPartialTotals Name = "migration-keeps-partial-totals"
	ProgressSkipsUploads        Name = "progress-skips-uploads"
)

// ChooseValue returns injected if name is active, and otherwise normal.
func ChooseValue[Value any](name Name, normal, injected Value) Value {
	if IsActive(name) {
		return injected
	}
	return normal
}
