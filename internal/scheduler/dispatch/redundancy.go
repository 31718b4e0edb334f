package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// stragglerPriorWeight is the weight, in splits, of the assumption that all parts take their estimated time.
	stragglerPriorWeight = 8
	// maxStragglerExcess bounds the effect of a stalled worker.
	maxStragglerExcess = 0.5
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

// planNextParts returns the claimed parts after planned that holder could finish before a straggler does.
func (p *claimPlanner) planNextParts(holder *worker, first *cursor, planned claim.Claim) (parts []segment.Part) {
	leases, unitCost := first.track.pending[first.index].leases, p.costs.estimatePartCosts(first, holder).unitCost
	penalty := p.buildPenalty(first)
	for end := planned.Part.End; ; {
		offset := slices.IndexFunc(leases, func(held *lease) bool { return held.Part.Start == end })
		if offset < 0 {
			return parts
		}
		next := leases[offset]
		addedCost := time.Duration(next.Part.End-planned.Part.End) * unitCost
		stragglerCost := time.Duration(p.tuning.MaxStragglerRatio * float64(next.Cost))
		if penalty.compute(stragglerCost)-penalty.compute(planned.Cost+addedCost) <= float64(addedCost) {
			return parts
		}
		parts, end = append(parts, next.Part), next.Part.End
	}
}

// duplicatePart pushes the first part, which no other can take over, to a second worker too, if a straggler would cost more.
// A hedge would come too late for a long pre-roll. On machines with a steady speed, no part is duplicated.
func (t *leaseTable) duplicatePart(holder *worker, first *cursor, planned claim.Claim) {
	penalty, stragglerCost := t.planner.buildPenalty(first), planned.Cost+t.costs.estimateStragglerDelay(planned.Cost)
	if planned.Part.Start > 0 || penalty.compute(stragglerCost)-penalty.compute(planned.Cost) <= float64(planned.Cost) {
		return
	}
	if target := t.pool.findFastestWorker(holder); target != nil {
		planned.Cost = t.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: planned.Part}, target)
		if claim.CanPreempt(planned.Slack, planned.Cost, target.slots.GetMaxSlack()) {
			first.track.pending[first.index].split.hasDuplicates = true
			t.grantClaim(target, first, planned)
			t.pool.recordPush(target, planned.Slack)
		}
	}
}
