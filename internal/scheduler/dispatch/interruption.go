package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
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
	lateness := p.now + time.Duration(p.tuning.MaxStragglerRatio*float64(cost)) - waiting.entersAt - demand.MustDeadline
	return p.tuning.LatenessWeight * float64(max(lateness, 0))
}
