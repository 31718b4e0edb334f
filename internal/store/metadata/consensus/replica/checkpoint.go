package replica

import (
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
)

const (
	// retentionTicks is how long after its last poll a peer defers log compaction.
	retentionTicks = 10 * ticksPerSecond
	// maxDeferredCompactions bounds the log while a recovering peer makes no progress.
	maxDeferredCompactions = 64
)

// checkpoint is the latest flush of the index. The log is compacted only through
// the checkpoint before it, so that a follower that lags a little needs no snapshot.
type checkpoint struct {
	position raftlog.Position
	// dueBytes is the value of Metadata.AppendedBytes that triggers the next checkpoint.
	dueBytes      uint64
	deferredCount int
	isBusy        bool
}

func (r *Replica) loadCheckpoint() checkpoint {
	return checkpoint{
		position: raftlog.Position{Term: r.state.AppliedTerm, Index: r.state.AppliedIndex},
		dueBytes: (r.Storage.Log.GetMetadata().AppendedBytes/r.CheckpointBytes + 1) * r.CheckpointBytes,
	}
}

func (r *Replica) startCheckpoint() {
	if r.checkpoint.isBusy || r.Storage.Log.GetMetadata().AppendedBytes < r.checkpoint.dueBytes {
		return
	}
	if r.recovery != nil && r.recovery.snapshot != nil {
		return // Installing the snapshot compacts the log itself.
	}
	r.checkpoint.isBusy = true
	previous, next := r.checkpoint, r.loadCheckpoint()
	flushIndex := failpoint.ChooseValue(failpoint.CompactionBeforeFlush, r.Storage.Index.Flush, func() error { return nil })
	r.Environment.StartJob(flushIndex, func() {
		compactedIndex := r.Storage.Log.GetMetadata().Compacted.Index
		if previous.deferredCount < maxDeferredCompactions && r.isRetained(compactedIndex, previous.position.Index) {
			next.deferredCount = previous.deferredCount + 1
		} else if previous.position.Index > compactedIndex && r.isAppliedInRaft(previous.position.Index) {
			r.writer.next.CompactThrough = previous.position
		}
		r.writer.addCallback(func() { r.checkpoint = next })
	})
}

// isAppliedInRaft is false while Raft may read the entry at logIndex before a campaign. Raft counts a batch as applied
// only once all of it is, and the index can hold its stable part earlier.
func (r *Replica) isAppliedInRaft(logIndex uint64) bool {
	return r.voter == nil || logIndex <= r.voter.raft.BasicStatus().Applied
}

// isRetained reports whether a recovering peer will resume copying the log in [startIndex, endIndex).
func (r *Replica) isRetained(startIndex, endIndex uint64) bool {
	for _, peer := range r.peers {
		retainIndex := peer.poll.GetPoll().GetRetainIndex()
		if peer.poll != nil && r.tick-peer.pollTick < retentionTicks && startIndex <= retainIndex && retainIndex < endIndex {
			return true
		}
	}
	return false
}
