package dispatch

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

// measureSlack returns the slack of the most urgent queued work, up to UsualLag.
func (q *workQueue) measureSlack() time.Duration {
	slack := -q.tuning.UsualLag
	for class := classSeeking; class < classCount; class++ {
		// The segments after a seek have no slack either, and count only if they remain queued.
		if first := q.findClassHead(class); first != nil &&
			(class == classLookAhead || q.now-first.entersAt > 2*q.tuning.PreemptionDelay) {
			slack = min(slack, max(first.entersAt-q.computeLeadTime(first)-q.now, first.node.Key-q.now, -demand.MustDeadline))
		}
	}
	return slack
}

// updateWaitTarget lengthens the target as the queue runs out of slack. Parts and short runs
// cost extra CPU, so a cluster without spare capacity splits only its costliest segments.
func (p *claimPlanner) updateWaitTarget(slack time.Duration) {
	p.queueSlack.AddExponentialSample(float64(slack), float64(p.tuning.QueueSlackPeriod/claim.TickInterval))
	p.waitTarget = p.tuning.MinWaitTarget + time.Duration(p.tuning.WaitTargetSlope*float64(-p.tuning.UsualLag-p.getQueueSlack()))
	// The queue lags only after the parts of a burst have filled all slots.
	if p.ledger.ComputeBacklog() > p.tuning.OverdueMargin {
		p.waitTarget, p.burstEndsAt = max(p.waitTarget, demand.MustDeadline), p.now+demand.MustDeadline
	}
	// Each probe announces the must window of a play.
	mustSlots := float64(p.mustSlotCount) + p.tuning.SlotsPerProbe*float64(p.probeCount*p.ledger.CountSchedulers())
	excess := min(mustSlots/float64(max(p.slotCount, p.tuning.MinPricedSlotCount)), 1) - p.tuning.UsualMustShare
	p.spareRatio = min(math.Pow(float64(p.tuning.MinWaitTarget)/float64(p.waitTarget), 3),
		math.Exp(-p.tuning.MustSharePriceSlope*excess))
}

func (p *claimPlanner) getQueueSlack() time.Duration { return time.Duration(p.queueSlack.Mean) }

func (p *claimPlanner) isLagging() bool { return p.getQueueSlack() < -2*p.tuning.UsualLag }

// computeWaitPenalty returns the nanoseconds of CPU time that it is worth to avoid a wait for the cursor's segment.
// A wait within the target is free.
func (p *claimPlanner) computeWaitPenalty(waiting *cursor, wait time.Duration) float64 {
	integrateValue := func(end time.Duration) float64 {
		ratio := float64(end) / float64(p.tuning.MinWaitTarget)
		return math.Pow(ratio, p.tuning.WaitExponent) * float64(end) / (p.tuning.WaitExponent + 1)
	}
	penalty := p.spareRatio * (integrateValue(max(wait, p.waitTarget)) - integrateValue(p.waitTarget))
	if p.isInitialBurst() {
		penalty = 0
	}
	if waiting.isProtectedSeek() {
		penalty += max(integrateValue(wait)-integrateValue(demand.MustDeadline/3), 0)
	}
	return penalty
}

// isInitialBurst reports whether must work arrives faster than the slots take it, before any encode has been timed.
// All slots are free then, so the parts of such a burst would fill them before updateWaitTarget reacts.
func (p *claimPlanner) isInitialBurst() bool {
	return !p.isCalibrated() &&
		p.ledger.ComputeBacklog()*time.Duration(p.slotCount) >
			p.tuning.OverdueMargin*time.Duration(max(p.slotCount/4, p.tuning.MinPricedSlotCount))
}

// computeTimeLeft returns the time until the wait for the cursor's segment starts. It is negative
// if the viewer has just waited for the title's probe. Time in the queue does not count: splitting would lengthen it.
func (p *claimPlanner) computeTimeLeft(waiting *cursor) time.Duration {
	return max(waiting.entersAt-p.now, 0) + p.computeOverloadGrace(waiting) - waiting.getProbeWait()
}

// getProbeWait returns the time for which the viewer had waited for the title's probe before it demanded the cursor's segment.
func (c *cursor) getProbeWait() time.Duration {
	if probed := c.track.title; c.entersAt-probed.probedAt < c.viewer.tuning.OverdueMargin {
		return min(probed.probeWait, demand.MustDeadline/2)
	}
	return 0
}

// GetWaitTarget returns the estimated wait for a cold must segment above which the segment is split.
func (d *Dispatcher) GetWaitTarget() time.Duration { return d.planner.waitTarget }
