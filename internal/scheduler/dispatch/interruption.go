package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// The second encode of a segment whose worker was lost has only the rest of the deadline.
// Such segments are few, so they are split as far as that requires, even in a small or busy cluster.
const (
	maxInterruptedPartCount = 4
	// latenessWeight is the CPU time that it is worth to avoid a unit of lateness.
	latenessWeight = 10
)

// markInterrupted marks the first missing segment of a lease whose holder is lost.
func (l *lease) markInterrupted() {
	if pending := l.track.pending[l.track.ready.FindMissing(l.Segments.Start)]; pending != nil {
		pending.isInterrupted = true
	}
}

// isInterrupted is false once the cursor's segment is late, because parts then only add work.
func (p *claimPlanner) isInterrupted(waiting *cursor) bool {
	pending := waiting.track.pending[waiting.index]
	return pending != nil && pending.isInterrupted && pending.viewerCount > 0 && p.now-waiting.entersAt < demand.MustDeadline
}

// computeInterruptionPenalty returns the nanoseconds of CPU time that it is worth to avoid a claim with the given cost.
func (p *claimPlanner) computeInterruptionPenalty(waiting *cursor, cost time.Duration) float64 {
	if !p.isInterrupted(waiting) {
		return 0
	}
	lateness := p.now + time.Duration(maxStragglerRatio*float64(cost)) - waiting.entersAt - demand.MustDeadline
	return latenessWeight * float64(max(lateness, 0))
}
