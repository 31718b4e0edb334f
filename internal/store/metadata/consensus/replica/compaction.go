package replica

import (
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
)

// erasureRetentionTicks is short, because a purge waits for it after each recovery of a peer.
const erasureRetentionTicks = 10 * pollTicks

// isAdvancing reports whether peer may delay an erasure. One that has stopped copies a snapshot later.
func (r *Replica) isAdvancing(peer peer) bool {
	return r.tick-peer.pollTick < erasureRetentionTicks &&
		(r.tick-peer.progressTick < retentionTicks || failpoint.IsActive(failpoint.ErasureWaitsForAnyPoll))
}

// CompactLog deletes the log entries through logIndex ahead of the next checkpoint. The index must hold them durably.
// It passes true to onDone once that is durable, or false if this node or an advancing peer still needs them.
func (r *Replica) CompactLog(logIndex uint64, onDone func(isCompacted bool)) {
	log := r.Storage.Log
	if compactedIndex := log.GetMetadata().Compacted.Index; logIndex > compactedIndex {
		term, err := log.Term(logIndex)
		if err != nil || r.recovery != nil || logIndex > r.state.AppliedIndex || !r.isAppliedInRaft(logIndex) ||
			r.isRetained(compactedIndex, logIndex, len(r.checkpoints.positions), r.isAdvancing) {
			onDone(false)
			return
		}
		if logIndex > r.writer.next.CompactThrough.Index {
			r.writer.next.CompactThrough = raftlog.Position{Term: term, Index: logIndex}
		}
	}
	r.writer.addCallback(func() { onDone(log.GetMetadata().Compacted.Index >= logIndex) })
}
