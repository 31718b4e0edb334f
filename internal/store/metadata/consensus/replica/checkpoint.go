package replica

import (
	"slices"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
)

const (
	// retentionTicks is how long after its last poll a peer defers log compaction.
	retentionTicks = 10 * ticksPerSecond
	// maxDeferredCheckpoints bounds the log while a recovering peer makes no progress.
	maxDeferredCheckpoints = 64
	// indexBytesPerLogByte is about the ratio of the speeds at which a node copies an index and applies a log. A log
	// of that share of the index is always kept, so that a short absence costs no snapshot at any size.
	indexBytesPerLogByte = 64
)

// checkpoints tracks the flushes of the index. The log is never compacted through
// the latest one, so that a follower that lags a little needs no snapshot.
type checkpoints struct {
	// positions holds the applied position at each flush whose entries are in the log, oldest first.
	positions []raftlog.Position
	// dueBytes is the value of Metadata.AppendedBytes that triggers the next checkpoint.
	dueBytes uint64
	isBusy   bool
}

func (r *Replica) loadCheckpoints() checkpoints {
	return checkpoints{
		positions: []raftlog.Position{{Term: r.state.AppliedTerm, Index: r.state.AppliedIndex}},
		dueBytes:  (r.Storage.Log.GetMetadata().AppendedBytes/r.CheckpointBytes + 1) * r.CheckpointBytes,
	}
}

func (r *Replica) startCheckpoint() {
	if r.checkpoints.isBusy || r.Storage.Log.GetMetadata().AppendedBytes < r.checkpoints.dueBytes {
		return
	}
	if r.recovery != nil && r.recovery.snapshot != nil {
		return // Installing the snapshot compacts the log itself.
	}
	r.checkpoints.isBusy = true
	next := r.loadCheckpoints()
	flushIndex := failpoint.ChooseValue(failpoint.CompactionBeforeFlush, r.Storage.Index.Flush, func() error { return nil })
	var indexBytes uint64
	r.Environment.StartJob(func() error {
		indexBytes = r.Storage.Index.MeasureBytes()
		return flushIndex()
	}, func() {
		compactedIndex := max(r.Storage.Log.GetMetadata().Compacted.Index, r.writer.next.CompactThrough.Index)
		next.positions = slices.DeleteFunc(slices.Concat(r.checkpoints.positions, next.positions),
			func(position raftlog.Position) bool { return position.Index <= compactedIndex })
		keptCount := 1 + int(indexBytes/indexBytesPerLogByte/r.CheckpointBytes)
		for offset := len(next.positions) - 1 - keptCount; offset >= 0; offset-- {
			position := next.positions[offset]
			if r.isAppliedInRaft(position.Index) &&
				!r.isRetained(compactedIndex, position.Index, len(next.positions)-keptCount, r.isPolling) {
				r.writer.next.CompactThrough, next.positions = position, next.positions[offset+1:]
				break
			}
		}
		r.writer.addCallback(func() { r.checkpoints = next })
	})
}

// isAppliedInRaft is false while Raft may read the entry at logIndex before a campaign. Raft counts a batch as applied
// only once all of it is, and the index can hold its stable part earlier.
func (r *Replica) isAppliedInRaft(logIndex uint64) bool {
	return r.voter == nil || logIndex <= r.voter.raft.BasicStatus().Applied
}

func (r *Replica) isPolling(peer peer) bool { return r.tick-peer.pollTick < retentionTicks }

// isRetained reports whether a peer that isAwaited selects will resume copying the log in [startIndex, endIndex), and may defer
// deferredCount checkpoints. Each byte of its snapshot earns it one of the log: a slower peer could never catch up.
func (r *Replica) isRetained(startIndex, endIndex uint64, deferredCount int, isAwaited func(peer) bool) bool {
	for _, peer := range r.peers {
		poll := peer.poll.GetPoll()
		earnedCount := int(failpoint.ChooseValue(failpoint.RetentionIgnoresProgress, poll.GetCopiedBytes()/r.CheckpointBytes, 0))
		if poll != nil && isAwaited(peer) && deferredCount <= maxDeferredCheckpoints+earnedCount &&
			startIndex <= poll.GetRetainIndex() && poll.GetRetainIndex() < endIndex {
			return true
		}
	}
	return false
}
