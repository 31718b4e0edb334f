package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
)

const (
	// stragglerProbability is the chance that a given long part is the one that delays its segment.
	stragglerProbability = 0.6
	// stragglerPriorWeight is the weight, in splits, of the assumption that all parts take their estimated time.
	stragglerPriorWeight = 8
	// maxStragglerExcess bounds the effect of a stalled worker.
	maxStragglerExcess = 0.5
	// stragglerHorizon is the encode time, with preemptions, for whose delay look-ahead work starts earlier.
	stragglerHorizon = 5 * time.Second
)

// recordStragglers learns how much longer than the average part of a segment the slowest takes, relative to their estimates.
func (m *costModel) recordStragglers(encoded *split) {
	var sum, highest float64
	for _, part := range encoded.encoded {
		sum, highest = sum+part.costRatio, max(highest, part.costRatio)
	}
	if sum > 0 && !encoded.hasDuplicates {
		m.stragglerRatio.AddSample(highest*float64(len(encoded.encoded))/sum, workerSpan)
	}
}

// estimateStragglerDelay returns the time by which the slowest of a few encodes exceeds their cost.
func (m *costModel) estimateStragglerDelay(cost time.Duration) time.Duration {
	return time.Duration(min(m.stragglerRatio.EstimateFactor(stragglerPriorWeight)-1, maxStragglerExcess) * float64(cost))
}

// duplicatePart pushes a part to a second worker too, if the wait that a straggler would add is worth that CPU time.
// A hedge would come too late for a long pre-roll. On machines with a steady speed, no part is duplicated.
func (t *leaseTable) duplicatePart(holder *worker, first *cursor, planned claim.Claim) {
	planner := t.planner
	wait := planned.Cost - planner.computeTimeLeft(first)
	delay := t.costs.estimateStragglerDelay(planned.Cost)
	gain := planner.computeWaitPenalty(first, wait+delay) - planner.computeWaitPenalty(first, wait)
	if stragglerProbability*gain <= float64(planned.Cost) {
		return
	}
	if target := t.pool.findFastestWorker(holder, false); target != nil {
		planned.Cost = t.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: planned.Part}, target)
		if claim.CanPreempt(planned.Slack, planned.Cost, target.slots.GetMaxSlack()) {
			first.track.pending[first.index].split.hasDuplicates = true
			t.grantClaim(target, first, planned)
			t.pool.recordPush(target, planned.Slack)
		}
	}
}
