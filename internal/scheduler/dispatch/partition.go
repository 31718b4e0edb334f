package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// minPartUnits bounds the keyframes of a joined segment.
	minPartUnits = 6
	maxPartCount = segment.PartUnits / minPartUnits
	// minSplitGain is a share of the cost of a segment that the start of a further part always exceeds.
	minSplitGain = 0.02
)

func (p *claimPlanner) canSplit(first *cursor) bool {
	pending, owner := first.track.pending[first.index], first.viewer
	// Gateways leave a viewer who scrubs only the segment at its playhead, to limit it to one slot.
	isThrottled := first.isBlocking() && owner.findTier(first.index+1) == demand.Background
	return first.track.id.Kind() == segment.KindVideo && (pending == nil || !pending.hasSplitFailed) && !first.isPaced() &&
		!isThrottled && !owner.isLateNewcomer() && !owner.session.isBulk() && owner.findTier(first.index) != demand.Background
}

// computeMaxPartCount divides the workers evenly among the missing segments of a must window. Earlier ones get the remainder.
func (p *claimPlanner) computeMaxPartCount(first *cursor) int {
	const lookAheadDivisor = 4
	workerCount := len(p.pool.targets)
	if p.isInterrupted(first) {
		return min(workerCount, p.slotCount)
	} else if first.viewer.findTier(first.index) != demand.Must {
		return workerCount / lookAheadDivisor
	}
	otherCount, laterCount := 0, 0
	for demanded, index := range first.viewer.iterateMustSegments(first.viewer.Windows) {
		if demanded == first.track && index != first.index && !demanded.ready.Contains(index) {
			if otherCount++; index > first.index {
				laterCount++
			}
		}
	}
	// Half of the workers remain for other work, unless a playhead waits for a segment that is as long as several.
	maxShare := 0.5
	if first.isBlocking() {
		maxShare *= max(first.viewer.getDurationRatio(), 1)
	}
	return min((workerCount+laterCount)/(otherCount+1), int(maxShare*float64(workerCount)))
}

// findUnclaimedUnits returns the last unclaimed range of the cursor's segment if that is split, and otherwise all units.
func (c *cursor) findUnclaimedUnits() (units segment.Part, isSplit bool) {
	if units, isSplit = c.track.pending[c.index].findUnclaimedPart(); !isSplit {
		units.End = segment.PartUnits
	}
	return units, isSplit
}

// partition is a division of some units of a segment into parts.
type partition struct {
	// last is the part with the highest units.
	last  segment.Part
	count int
	// longestCost and totalCost are the maximum and the sum of the parts' encode times.
	longestCost, totalCost time.Duration
	// weightedCost is totalCost plus the wait penalty of each part, in nanoseconds.
	weightedCost float64
}

func (p partition) appendPart(added segment.Part, cost time.Duration, penalty float64) partition {
	return partition{added, p.count + 1, max(p.longestCost, cost), p.totalCost + cost, p.weightedCost + float64(cost) + penalty}
}

// partCosts gives the time that one worker needs for any part of one segment.
type partCosts struct {
	// startCosts holds the read, start-up and pre-roll of a part that starts at each unit.
	startCosts [segment.PartUnits]time.Duration
	unitCost   time.Duration
}

func (c *partCosts) getCost(start, end uint8) time.Duration {
	return c.startCosts[start] + time.Duration(end-start)*c.unitCost
}

// divideUnits returns the partition of units with the lowest weightedCost, if each part also costs surcharge nanoseconds.
// Any part can be the slowest, so their penalties add up, and the best division of a prefix does not depend on the rest.
func (c *partCosts) divideUnits(units segment.Part, penalty waitPenalty, surcharge float64) partition {
	// best[end] divides the units before end.
	var best [segment.PartUnits + 1]partition
	for start := units.Start; start+minPartUnits <= units.End; start = max(start+1, units.Start+minPartUnits) {
		for end := start + minPartUnits; end <= units.End; end++ {
			cost := c.getCost(start, end)
			candidate := best[start].appendPart(segment.Part{Start: start, End: end}, cost, penalty.compute(cost)+surcharge)
			if best[end].count == 0 || candidate.weightedCost < best[end].weightedCost {
				best[end] = candidate
			}
		}
	}
	best[units.End].weightedCost -= surcharge * float64(best[units.End].count)
	return best[units.End]
}

// balanceLastPart moves the last cut within one GOP to the mean cost. divideUnits prefers an early cut, which saves pre-roll
// and shortens the part that no other can take over. On machines without stragglers that only lengthens the wait.
func (c *partCosts) balanceLastPart(divided *partition, units segment.Part) {
	last, meanCost := &divided.last, divided.totalCost/time.Duration(divided.count)
	for last.End-last.Start > minPartUnits && c.startCosts[last.Start] > c.startCosts[units.Start] &&
		c.getCost(last.Start+1, last.End) >= meanCost {
		last.Start++
	}
}

// planPartition returns the best division of the cursor's unclaimed units, on workers like holder.
// Threads make the alternative of a single claim speedup times as fast.
func (p *claimPlanner) planPartition(first *cursor, holder *worker, speedup float64) partition {
	units, isSplit := first.findUnclaimedUnits()
	penalty := p.buildPenalty(first)
	cost := p.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: units}, holder)
	wait := time.Duration(float64(cost) / speedup)
	single := partition{units, 1, wait, cost, float64(cost) + penalty.compute(wait)}
	if penalty.compute(wait) < minSplitGain*float64(cost) || !p.canSplit(first) {
		return single
	}
	maxCount, costs := p.computeMaxPartCount(first), p.costs.estimatePartCosts(first, holder)
	if isSplit {
		maxCount -= len(first.track.pending[first.index].leases)
	}
	for surcharge := 0.0; maxCount > 1; surcharge = 2*surcharge + float64(cost)/4 {
		if divided := costs.divideUnits(units, penalty, surcharge); divided.count <= 1 || divided.weightedCost >= single.weightedCost {
			break
		} else if divided.count <= maxCount {
			if p.costs.estimateStragglerDelay(cost) < cost/10 {
				costs.balanceLastPart(&divided, units)
			}
			return divided
		}
	}
	return single
}

// choosePart returns what holder should encode of the cursor's segment: a part, or the whole.
// The unclaimed units are divided anew for each holder, so a faster one gets a longer part.
func (p *claimPlanner) choosePart(first *cursor, holder *worker) segment.Part {
	_, isSplit := first.findUnclaimedUnits()
	speedup := 1.0
	if !isSplit && first.isBlocking() {
		speedup = computeSpeedup(holder.countThreads())
	}
	if planned := p.planPartition(first, holder, speedup); isSplit || planned.count > 1 {
		return planned.last
	}
	return segment.Part{}
}
