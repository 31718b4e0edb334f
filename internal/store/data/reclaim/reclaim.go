// Package reclaim frees the disk space of shards that no index entry references:
// those of purged titles, packed objects, replaced placements and uploads that never committed.
//
// It knows each such record by its address, from index.FreedShards or from the append that no commit has followed. A
// file is scanned only where that knowledge is lost: beyond the saved progress after a crash, or after damage.
package reclaim

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	pollInterval  = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// Config configures a Reclaimer.
type Config struct {
	ID        model.NodeID
	Consensus *consensus.Node
	Log       *shardlog.Log
	// ProgressPath names the file that records which parts of the log hold no unreferenced shards.
	ProgressPath string
	// UploadTimeout is the least time that an upload has to commit before it is
	// aborted. Safety does not depend on it: an aborted upload is written again.
	UploadTimeout time.Duration
	Logger        *slog.Logger
}

// Reclaimer frees the unreferenced shards of one node. It is safe for concurrent use.
type Reclaimer struct {
	Config
	index          *index.Index
	hasFreedShards wait.Signal
	// position is the latest state of the index that the freed records and the scans may depend on. It belongs to followIndex.
	position model.Position
	// syncMutex is held from the reset of fileState.needsSync until the sync has completed.
	syncMutex sync.Mutex

	mutex sync.Mutex
	// freedIndex is the log index through which each index.FreedShards is freed or is a suspect. dueIndex is that of the latest one.
	freedIndex, dueIndex uint64
	// isFollowing is set once the loaded freedIndex has been compared with the index.
	isFollowing bool
	suspects    map[shardlog.Address]*suspect
	files       map[shardlog.FileID]*fileState
	// lastSequence is that of the latest suspect. A caller of WaitReclaimed waits for those through awaitedSequence.
	lastSequence, awaitedSequence uint64
	lacksSpace                    bool
	// fileFailure is the error of the latest scan, if a file has caused it.
	fileFailure error
}

type fileState struct {
	// isOwn means that this process has appended to the file.
	isOwn bool
	// observed is the extent at the latest call of observeFiles.
	observed shardlog.Extent
	// scan is nil unless a part of the file may hold unreferenced records that are no suspects.
	scan *fileScan
	// wasteBytes sums the positive results of shardlog.Log.FreeRecord since the last compaction.
	wasteBytes int64
	needsSync  bool
}

// New returns a Reclaimer that observes the appends of config.Log, and frees nothing until Run is called.
func New(config Config) *Reclaimer {
	r := &Reclaimer{
		Config: config, index: config.Consensus.GetIndex(), hasFreedShards: wait.NewSignal(),
		suspects: map[shardlog.Address]*suspect{}, files: map[shardlog.FileID]*fileState{},
	}
	r.loadProgress()
	config.Log.OnAppend = func(record shardlog.Record) { r.addSuspect(record, true) }
	return r
}

// Run frees shards until ctx is done.
func (r *Reclaimer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { r.runRounds(ctx, newSweeper(r).sweepDueRecords) })
	tasks.Go(func() { r.runRounds(ctx, r.compactFiles) })
	r.followIndex(ctx)
	tasks.Wait()
}

// runRounds calls runRound while the node can commit.
func (r *Reclaimer) runRounds(ctx context.Context, runRound func(context.Context) error) {
	wait.NewBackoff(pollInterval, maxRetryDelay).RunRounds(ctx, r.isCurrent, runRound,
		func(err error) { r.Logger.Warn("could not reclaim disk space", "error", err) })
}

// isCurrent reports whether the index has applied the start of this process, which makes the receipts of earlier ones stale.
func (r *Reclaimer) isCurrent() bool {
	status := r.Consensus.GetStatus()
	return status.Reason == "" && status.Incarnation > 0
}

// ObserveChanges must be called after each change of the index. It does not block.
func (r *Reclaimer) ObserveChanges(changes index.Changes) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range changes.Committed {
		r.markCommittedLocked(entry)
	}
	for _, replacement := range changes.Replaced {
		r.markCommittedLocked(replacement.New)
	}
	if changes.HasFreedShards || changes.IsReset {
		r.dueIndex = r.index.GetState().AppliedIndex
		r.hasFreedShards.Notify()
	}
}

// SetLacksSpace selects whether the shards of failed uploads are freed as soon as Config.UploadTimeout permits.
func (r *Reclaimer) SetLacksSpace(lacksSpace bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lacksSpace = lacksSpace
}

// WaitReclaimed returns once no file holds a shard that was unreferenced at the time of the call and has not been committed
// since, or with GetFileFailure. With includesCompaction, the blocks that those shared with live records are freed too.
func (r *Reclaimer) WaitReclaimed(ctx context.Context, includesCompaction bool) error {
	if includesCompaction {
		err := cmp.Or(r.WaitReclaimed(ctx, false), r.waitUntil(ctx, func() bool { return len(r.listWastefulFilesLocked()) == 0 }))
		if err != nil {
			return err
		}
	}
	appliedIndex := r.index.GetState().AppliedIndex
	r.hasFreedShards.Notify()
	if err := r.waitUntil(ctx, func() bool { return r.isFollowing && r.freedIndex >= appliedIndex }); err != nil {
		return err
	}
	r.observeFiles()
	r.mutex.Lock()
	sequence := r.lastSequence
	r.awaitedSequence = sequence
	r.mutex.Unlock()
	if err := r.waitUntil(ctx, func() bool {
		return !r.hasPendingWorkLocked(func(candidate *suspect) bool { return candidate.sequence <= sequence })
	}); err != nil {
		return err
	}
	return cmp.Or(r.Log.EraseFailedWrites(), r.syncFiles())
}

// waitUntil calls isDoneLocked under the mutex.
func (r *Reclaimer) waitUntil(ctx context.Context, isDoneLocked func() bool) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for err == nil && !isDoneLocked() {
		r.mutex.Unlock()
		err = wait.Sleep(ctx, pollInterval)
		r.mutex.Lock()
		err = cmp.Or(err, r.fileFailure)
	}
	return err
}

func (r *Reclaimer) hasPendingWorkLocked(isIncluded func(*suspect) bool) bool {
	hasScan := func(file *fileState) bool { return file.scan != nil }
	return slices.ContainsFunc(slices.Collect(maps.Values(r.suspects)), isIncluded) ||
		slices.ContainsFunc(slices.Collect(maps.Values(r.files)), hasScan)
}

// IsIdle reports whether all shards that the index has ceased to reference are freed.
func (r *Reclaimer) IsIdle() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.freedIndex >= r.dueIndex && !r.hasPendingWorkLocked(func(candidate *suspect) bool { return !candidate.isNew })
}

// GetFileFailure returns why a shard file keeps its scan from completing, or nil.
func (r *Reclaimer) GetFileFailure() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.fileFailure
}

func (r *Reclaimer) getFileLocked(id shardlog.FileID) *fileState {
	if r.files[id] == nil {
		r.files[id] = &fileState{}
	}
	return r.files[id]
}
