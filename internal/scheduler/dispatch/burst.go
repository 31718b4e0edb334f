package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// In a burst, a long segment that starts early holds its slot while shorter ones with earlier deadlines wait.
// So it ranks by the cost of a part, and is split if it then starts too late for one claim.
// journal/admission-real-video.md has the measurements.

// isBurst reports whether a backlog of must work can still be queued, while promise P4 applies.
func (p *claimPlanner) isBurst() bool { return p.now < p.burstEndsAt && !p.ledger.IsOverloaded() }

// computeBurstDelay returns the time by which the cursor's must segment can start later, if it is split in two.
func (p *claimPlanner) computeBurstDelay(waiting *cursor, leadTime time.Duration) time.Duration {
	if !p.isBurst() || !p.canSplit(waiting) || p.computeMaxPartCount(waiting) < 2 {
		return 0
	}
	savedTime := p.costs.estimateContinuation(waiting.viewer, waiting.track, waiting.index, nil) / 2
	return min(savedTime, max(leadTime-time.Duration(p.costs.getUnitCost()), 0))
}

// computeBurstExcess returns the lateness of the cursor's segment if a claim with the given cost is a straggler, or zero
// outside a burst. Only cost above that of an average segment counts, because shorter parts add too much to the backlog.
func (p *claimPlanner) computeBurstExcess(waiting *cursor, cost time.Duration) time.Duration {
	if waiting.entersAt >= p.now || !p.isBurst() || !p.isCalibrated() {
		return 0
	}
	// A title's first samples can all be cheap segments.
	titleFactor := min(waiting.track.title.getCostFactor(waiting.track.id).EstimateFactor(titlePriorWeight), 1)
	lateness := p.now + time.Duration(p.tuning.MaxStragglerRatio*float64(cost)/titleFactor) - waiting.entersAt - demand.MustDeadline
	return max(min(lateness, cost-time.Duration(p.costs.getUnitCost())), 0)
}
