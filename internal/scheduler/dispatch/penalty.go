package dispatch

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/failpoint"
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

// updateWaitWeight makes waits count less as slots become scarce, because parts and short runs cost extra CPU time.
// A cluster without spare capacity therefore splits only its costliest segments.
func (p *claimPlanner) updateWaitWeight(slack time.Duration) {
	tuned := p.tuning
	p.queueSlack.AddExponentialSample(float64(slack), float64(tuned.QueueSlackPeriod/claim.TickInterval))
	p.waitTarget = tuned.MinWaitTarget + time.Duration(tuned.WaitTargetSlope*float64(-tuned.UsualLag-p.getQueueSlack()))
	// The queue lags only after the parts of a burst have filled all slots.
	if p.ledger.ComputeBacklog() > tuned.OverdueMargin {
		p.waitTarget, p.burstEndsAt = max(p.waitTarget, demand.MustDeadline), p.now+demand.MustDeadline
	}
	// Each probe announces the must window of a play.
	mustSlots := float64(p.mustSlotCount) + tuned.SlotsPerProbe*float64(p.probeCount*p.ledger.CountSchedulers())
	excess := min(mustSlots/float64(p.slotCount+tuned.SeekSlotCount), 1) - tuned.UsualMustShare
	p.waitWeight = min(max(tuned.IdleWaitWeight*math.Exp(-tuned.MustShareSlope*excess), tuned.FullWaitWeight),
		tuned.IdleWaitWeight*math.Pow(float64(tuned.MinWaitTarget)/float64(p.waitTarget), 3))
}

func (p *claimPlanner) getQueueSlack() time.Duration { return time.Duration(p.queueSlack.Mean) }

func (p *claimPlanner) isLagging() bool { return p.getQueueSlack() < -2*p.tuning.UsualLag }

// waitPenalty gives the CPU time that it is worth to avoid the wait for a claim: weight seconds for a wait of 1 s,
// growing with its sixth power. So CPU time goes to the longest waits. journal/split-planner.md has the measurements.
type waitPenalty struct {
	// A claim takes costMargin times its estimate, and its wait starts after timeLeft.
	weight, costMargin float64
	timeLeft           time.Duration
	// A claim that costs more than timelyCost can be late, and its excess also counts with latenessWeight.
	timelyCost     time.Duration
	latenessWeight float64
}

// compute returns the penalty, in nanoseconds, for a claim with the estimated cost.
func (w waitPenalty) compute(cost time.Duration) float64 {
	wait := max(w.costMargin*float64(cost)-float64(w.timeLeft), 0) / float64(time.Second)
	waitCubed := wait * wait * wait
	return w.weight*waitCubed*waitCubed*float64(time.Second) + w.latenessWeight*float64(max(cost-w.timelyCost, 0))
}

func (p *claimPlanner) buildPenalty(waiting *cursor) waitPenalty {
	untilEntry, unitCost := waiting.entersAt-p.now, p.costs.getUnitCost()
	penalty := waitPenalty{weight: p.waitWeight, costMargin: failpoint.ChooseValue(failpoint.EagerSplits, 1.0, 100)}
	// A straggler also loses a share of the time before the wait starts.
	penalty.timeLeft = p.computeTimeLeft(waiting) - time.Duration((1-1/p.tuning.MaxStragglerRatio)*float64(max(untilEntry, 0)))
	timelyCost := time.Duration(float64(untilEntry+demand.MustDeadline) / p.tuning.MaxStragglerRatio)
	// Interrupted segments and protected seeks are few, so they are split as in an idle cluster.
	switch {
	case p.isInterrupted(waiting):
		penalty.weight, penalty.latenessWeight, penalty.timelyCost = p.tuning.IdleWaitWeight, p.tuning.InterruptionWeight, timelyCost
	case waiting.isProtectedSeek():
		penalty.weight = p.tuning.IdleWaitWeight
	case p.isInitialBurst():
		penalty.weight = 0
	// Only cost above the usual counts as lateness, because the parts of all segments would overload a lagging cluster.
	case p.isBurst() && p.isCalibrated() && untilEntry < 0:
		penalty.latenessWeight, penalty.timelyCost = 1, max(timelyCost, time.Duration(unitCost))
	case !p.ledger.IsOverloaded() && !p.ledger.IsNearCapacity():
		penalty.latenessWeight = p.tuning.OverrunWeight
		penalty.timelyCost = max((max(untilEntry, 0)+demand.MustDeadline)/2, time.Duration(p.tuning.UsualCostRatio*unitCost))
	}
	return penalty
}

// isInitialBurst reports whether must work arrives faster than the slots take it, before any encode has been timed.
// All slots are free then, so the parts of such a burst would fill them before updateWaitWeight reacts.
func (p *claimPlanner) isInitialBurst() bool {
	const minSlotCount = 32
	return !p.isCalibrated() &&
		p.ledger.ComputeBacklog()*time.Duration(p.slotCount) > p.tuning.OverdueMargin*time.Duration(max(p.slotCount/4, minSlotCount))
}

// isBurst reports whether a backlog of must work can still be queued, while promise P4 applies.
func (p *claimPlanner) isBurst() bool { return p.now < p.burstEndsAt && !p.ledger.IsOverloaded() }

// computeBurstDelay returns the time by which the cursor's must segment can start later, if it is split in two.
// In a burst, a long segment that starts early holds its slot while shorter ones with earlier deadlines wait.
func (p *claimPlanner) computeBurstDelay(waiting *cursor, leadTime time.Duration) time.Duration {
	if !p.isBurst() || !p.canSplit(waiting) || p.computeMaxPartCount(waiting) < 2 {
		return 0
	}
	savedTime := p.costs.estimateContinuation(waiting.viewer, waiting.track, waiting.index, nil) / 2
	return min(savedTime, max(leadTime-time.Duration(p.costs.getUnitCost()), 0))
}

// isInterrupted reports whether the cursor's must segment has lost a worker, and can still be in time.
func (p *claimPlanner) isInterrupted(waiting *cursor) bool {
	pending := waiting.track.pending[waiting.index]
	return pending != nil && pending.isInterrupted && pending.viewerCount > 0 && p.now-waiting.entersAt < demand.MustDeadline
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
