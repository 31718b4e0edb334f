package dispatch

import (
	"sort"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
)

const (
	maxPartCount = 8
	minPartUnits = 6
	// unknownCostRatio is the margin for a title of which no encode has been timed.
	unknownCostRatio = 1.4
	// maxPartCostRatio is the excess over the planned time up to which a worker takes all remaining units.
	maxPartCostRatio = 1.15
)

func (p *claimPlanner) canSplit(first *cursor) bool {
	pending, owner := first.track.pending[first.index], first.viewer
	// Gateways leave a viewer who scrubs only the segment at its playhead, to limit it to one slot.
	isThrottled := first.isBlocking() && owner.findTier(first.index+1) == demand.Background
	return first.track.id.Kind() == segment.KindVideo && (pending == nil || !pending.hasSplitFailed) &&
		!isThrottled && !owner.session.isBulk() && owner.findTier(first.index) != demand.Background
}

// planSplit returns the time that each part takes on an average worker, with the fewest parts that meet
// the wait target, or else as many as are worth their cost. isFaster compares that with wholeCost.
func (p *claimPlanner) planSplit(first *cursor, wholeCost time.Duration) (partCost time.Duration, isFaster bool) {
	if !p.canSplit(first) {
		return wholeCost, false
	}
	timeLeft, margin := max(first.entersAt-p.now, 0), failpoint.ChooseValue(failpoint.EagerSplits, 1.0, 100)
	if !first.track.hasCostSample() {
		margin *= unknownCostRatio
	}
	if first.isHedge {
		timeLeft = minWaitTarget - p.waitTarget
	}
	computeWait := func(cost time.Duration) time.Duration { return time.Duration(margin*float64(cost)) - timeLeft }
	// The segments of a must window must all find workers, and the first of them has priority.
	maxCount := len(p.pool.targets) / 4
	if first.isBlocking() {
		maxCount = len(p.pool.targets) / 2
	}
	partCost = wholeCost
	for count, total := 2, wholeCost; count <= min(maxPartCount, maxCount) && computeWait(partCost) > p.waitTarget; count++ {
		var nextTotal time.Duration
		for index := range count {
			planned := step{index: first.index, part: segment.NewEvenPart(index, count)}
			nextTotal += p.costs.estimateCost(first.viewer, first.track, planned, nil)
		}
		next := nextTotal / time.Duration(count)
		if !p.isWorthOverhead(computeWait(partCost), computeWait(next), max(nextTotal-total, 0)) {
			break
		}
		partCost, total = next, nextTotal
	}
	return partCost, partCost < wholeCost
}

// choosePart returns what holder should encode of the cursor's segment, a part or the whole, and split.partCost.
// Parts are cut from the end, where the pre-roll is longest, so that each takes its holder the same time.
func (p *claimPlanner) choosePart(first *cursor, holder *worker) (part segment.Part, partCost time.Duration) {
	estimateCost := func(part segment.Part) time.Duration {
		return p.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: part}, holder)
	}
	pending := first.track.pending[first.index]
	part, isSplit := pending.findUnclaimedPart()
	if isSplit {
		partCost = pending.split.partCost
	} else {
		// Threads are as fast as parts, and need no extra keyframes.
		threadCount := 1
		if first.isBlocking() || holder.CoreCount > 1 && p.isCostly(first) {
			threadCount = holder.countThreads()
		}
		if partCost, isSplit = p.planSplit(first, estimateCost(segment.Part{})/time.Duration(threadCount)); !isSplit {
			return segment.Part{}, 0
		}
		part.End = segment.PartUnits
	}
	if unitCount := int(part.End - part.Start); unitCount >= 2*minPartUnits &&
		(unitCount == segment.PartUnits || float64(estimateCost(part)) > maxPartCostRatio*float64(partCost)) {
		part.Start += minPartUnits + uint8(sort.Search(unitCount-2*minPartUnits, func(offset int) bool {
			return estimateCost(segment.Part{Start: part.Start + minPartUnits + uint8(offset), End: part.End}) <= partCost
		}))
	}
	return part, partCost
}
