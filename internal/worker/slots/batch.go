package slots

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
)

// Short claims are requested in batches, because each round trip
// takes CPU time from the encodes. journal/worker-overhead.md has the measurements.
const (
	// minBatchCost and maxBatchCost bound the encode time of one batch.
	minBatchCost, maxBatchCost = 20 * time.Millisecond, 125 * time.Millisecond
	maxBatchLength             = 8
)

// computeBatchLength returns the number of claims to request for one slot from a queue with queueSlack.
// A queue that is overdue by some time holds about that much work for every slot, so a batch of half of it delays nothing.
func (m *Manager) computeBatchLength(queueSlack time.Duration) int {
	if m.meanCost.Mean == 0 {
		return 1
	}
	batchCost := min(max(-queueSlack/2, minBatchCost), maxBatchCost)
	return min(max(int(float64(batchCost)/m.meanCost.Mean), 1), maxBatchLength)
}

// recordCost updates meanCost. A cost above shortCost replaces the average, so that long claims are not batched.
func (m *Manager) recordCost(received claim.Claim) {
	cost := received.Cost * time.Duration(received.Segments.Len())
	if cost > shortCost || m.meanCost.Mean == 0 {
		m.meanCost.Mean = float64(cost)
	}
	const span = 16
	m.meanCost.AddExponentialSample(float64(cost), span)
}
