package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// minPartUnits bounds the keyframes of a joined segment.
	minPartUnits = 6
	maxPartCount = segment.PartUnits / minPartUnits
	// partCostStep lowers the bound on the time of a part once the shortest parts exceed it.
	partCostStep = 0.96
)

func (p *claimPlanner) canSplit(first *cursor) bool {
	pending, owner := first.track.pending[first.index], first.viewer
	// Gateways leave a viewer who scrubs only the segment at its playhead, to limit it to one slot.
	isThrottled := first.isBlocking() && owner.findTier(first.index+1) == demand.Background
	return first.track.id.Kind() == segment.KindVideo && (pending == nil || !pending.hasSplitFailed) && !first.isPaced() &&
		!isThrottled && !owner.isLateNewcomer() && !owner.session.isBulk() && owner.findTier(first.index) != demand.Background
}

// computeMaxPartCount lets all segments of a must window find workers, with priority for the first.
func (p *claimPlanner) computeMaxPartCount(first *cursor) int {
	if first.track.id.IsCopied() {
		return len(p.pool.targets) // The rest of the window is usually copied.
	}
	count := len(p.pool.targets) / 4
	if first.isBlocking() {
		count = len(p.pool.targets) / 2
	}
	if p.isInterrupted(first) {
		return max(count, min(len(p.pool.targets), p.slotCount, p.tuning.MaxInterruptedPartCount))
	}
	return count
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

// divideUnits returns the fewest parts of units that each take at most maxCost, or are as short as is allowed.
// It cuts from the end, so a part that follows a keyframe of the source extends back to it.
func (c *partCosts) divideUnits(units segment.Part, maxCost time.Duration) (divided partition) {
	for end := units.End; end > units.Start; {
		start := units.Start
		if end-start >= 2*minPartUnits && c.getCost(start, end) > maxCost {
			for start = end - minPartUnits; start > units.Start+minPartUnits && c.getCost(start-1, end) <= maxCost; {
				start--
			}
		}
		if divided.count++; divided.count == 1 {
			divided.last = segment.Part{Start: start, End: end}
		}
		cost := c.getCost(start, end)
		divided.longestCost, divided.totalCost, end = max(divided.longestCost, cost), divided.totalCost+cost, start
	}
	return divided
}

// planPartition returns the division of the cursor's unclaimed units with the lowest sum of CPU time and
// wait penalty, on workers like holder. The alternative of a single claim has threadCount threads.
func (p *claimPlanner) planPartition(first *cursor, holder *worker, threadCount int) partition {
	units, isSplit := first.findUnclaimedUnits()
	maxCount, minCost := p.computeMaxPartCount(first), time.Duration(0)
	if pending := first.track.pending[first.index]; isSplit {
		maxCount, minCost = maxCount-len(pending.leases), pending.split.endsAt-p.now
	}
	margin := failpoint.ChooseValue(failpoint.EagerSplits, p.costs.computeInitialMargin(first.track), 100)
	// A straggler also loses a share of the time before the wait starts.
	timeLeft := p.computeTimeLeft(first) - time.Duration((1-1/p.tuning.MaxStragglerRatio)*float64(max(first.entersAt-p.now, 0)))
	if first.isHedge {
		timeLeft = p.tuning.MinWaitTarget - p.waitTarget
	}
	computePenalty := func(cost time.Duration) float64 {
		return p.computeWaitPenalty(first, time.Duration(margin*float64(max(cost, minCost)))-timeLeft) +
			float64(p.computeBurstExcess(first, cost)) + p.computeInterruptionPenalty(first, cost) +
			float64(p.computeOverrunLateness(first, time.Duration(margin*float64(cost))))
	}
	best := partition{last: units, count: 1}
	best.totalCost = p.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: units}, holder)
	best.longestCost = best.totalCost / time.Duration(threadCount)
	if computePenalty(best.longestCost) == 0 || !p.canSplit(first) {
		return best
	}
	costs, lowest := p.costs.estimatePartCosts(first, holder), float64(best.totalCost)+computePenalty(best.longestCost)
	for maxCost := best.longestCost; maxCost > minPartUnits*costs.unitCost; {
		candidate := costs.divideUnits(units, maxCost-1)
		if candidate.longestCost < maxCost {
			maxCost = candidate.longestCost
		} else {
			maxCost = time.Duration(partCostStep * float64(maxCost))
		}
		if candidate.count > maxCount || candidate.count > best.count && float64(candidate.totalCost) > lowest {
			break
		}
		// More even parts win even within the wait target.
		sum := float64(candidate.totalCost) + computePenalty(candidate.longestCost)
		isMoreEven := candidate.count == best.count && candidate.longestCost+candidate.totalCost < best.longestCost+best.totalCost
		if sum < lowest || isMoreEven {
			best, lowest = candidate, sum
		}
	}
	return best
}

// computeOverrunLateness returns the lateness of the cursor's segment if a claim takes twice cost, as one in a hundred does.
// Only cost above that of a usual segment counts, because the parts of all segments would overload a lagging cluster.
func (p *claimPlanner) computeOverrunLateness(first *cursor, cost time.Duration) time.Duration {
	const usualWork = 1.3
	if p.ledger.IsOverloaded() || p.ledger.IsNearCapacity() || p.isInitialBurst() {
		return 0
	}
	lateness := 2*cost - max(first.entersAt-p.now, 0) - demand.MustDeadline
	return max(min(lateness, 2*(cost-time.Duration(usualWork*p.costs.getUnitCost()))), 0)
}

// choosePart returns what holder should encode of the cursor's segment: a part, or the whole.
// The unclaimed units are divided anew for each holder, so a faster one gets a longer part.
func (p *claimPlanner) choosePart(first *cursor, holder *worker) segment.Part {
	_, isSplit := first.findUnclaimedUnits()
	// Threads are as fast as parts, and need no extra keyframes.
	threadCount := 1
	if !isSplit && (first.isBlocking() || holder.CoreCount > 1 && p.isCostly(first)) {
		threadCount = holder.countThreads()
	}
	if planned := p.planPartition(first, holder, threadCount); isSplit || planned.count > 1 {
		return planned.last
	}
	return segment.Part{}
}
