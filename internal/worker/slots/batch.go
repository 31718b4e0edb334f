package slots

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/scheduler/claim"
)

// Short claims are requested in batches, because each round trip
// takes CPU time from the encodes. journal/worker-overhead.md has the measurements.
const (
	// batchCost is the encode time of one batch.
	batchCost      = 125 * time.Millisecond
	maxBatchLength = 8
	// minPushQueueSlack is the queue slack below which batched slots refuse pushes. Much
	// of such a queue is about to be urgent, and batches take it with fewer messages.
	minPushQueueSlack = 100 * time.Millisecond
)

// computeBatchLength returns the number of claims to request for one slot.
func (m *Manager) computeBatchLength() int {
	if m.meanCost == 0 {
		return 1
	}
	return min(max(int(batchCost/m.meanCost), 1), maxBatchLength)
}

// recordCost updates meanCost. A cost above shortCost replaces the average, so that long claims are not batched.
func (m *Manager) recordCost(received claim.Claim) {
	cost := received.Cost * time.Duration(received.Segments.Len())
	if cost > shortCost || m.meanCost == 0 {
		m.meanCost = cost
	}
	m.meanCost += (cost - m.meanCost) / 16
}

// isRefusingPushes reports whether the slot of held takes only requested claims.
func (m *Manager) isRefusingPushes(held *job) bool {
	return held.isShort() && m.computeBatchLength() > 1 && slices.ContainsFunc(m.links, func(shardLink *link) bool {
		return shardLink.isResponsive() && shardLink.hasWork && shardLink.queueSlack < minPushQueueSlack
	})
}
