package dispatch

import (
	"math"
	"sort"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
)

const (
	maxPartCount = 8
	minPartUnits = 6
)

var (
	// minWaitTarget is the wait for a cold must segment that splitting aims at while capacity is spare.
	minWaitTarget = xd("TARGET", 0.7)
	// spareSlack is the slack of a slot's work from which the slot counts as spare capacity.
	spareSlack  = xd("SPARE", -0.3)
	targetSlope = xf("SLOPE", 1.5)
	// minPartGain is the share of the time limit that one more part must save.
	minPartGain = xf("GAIN", 1)
	// unknownCostRatio is the margin for a title of which no encode has been timed.
	unknownCostRatio = xf("UNKNOWN", 1.4)
	xTol             = xf("TOL", 1.15)
)

// updateWaitTarget lengthens the target as the queue runs out of slack. Parts and short runs
// cost extra CPU, so a cluster without spare capacity splits only its costliest segments.
func (d *Dispatcher) updateWaitTarget() {
	slack := spareSlack
	for class := classNewcomer; class < classCount; class++ {
		// The segments after a seek have no slack either, and count only if they remain queued.
		if first := d.findClassHead(class); first != nil && (class == classLookAhead || d.now-first.entersAt > xQueued) {
			slack = min(slack, max(first.entersAt-d.computeLeadTime(first)-d.now, first.node.key-d.now, -demand.MustDeadline))
		}
	}
	d.queueSlack += (slack - d.queueSlack) / xTicks
	d.waitTarget = minWaitTarget + time.Duration(targetSlope*float64(spareSlack-d.queueSlack))
}

var xTicks = time.Duration(xf("TICKS", 20))
var xPow = xf("POW", 3)

// isWorthOverhead reports whether shortening a wait to newWait justifies overhead of extra CPU time.
// Nothing is spent on a wait within the target. Beyond it, the value of a second saved rises with the square of the wait.
func (d *Dispatcher) isWorthOverhead(wait, newWait, overhead time.Duration) bool {
	ratio := float64(wait) / float64(d.waitTarget)
	return ratio > 1 && float64(wait-newWait)*math.Pow(ratio, xPow) > float64(overhead)*minPartGain
}

// GetWaitTarget returns the estimated wait for a cold must segment above which the segment is split.
func (d *Dispatcher) GetWaitTarget() time.Duration { return d.waitTarget }

func (d *Dispatcher) canSplit(first *cursor) bool {
	pending, owner := first.track.pending[first.index], first.viewer
	// Gateways leave a viewer who scrubs only the segment at its playhead, to limit it to one slot.
	isThrottled := first.isBlocking() && owner.findTier(first.index+1) == demand.Background
	return first.track.id.Kind() == segment.KindVideo && (pending == nil || !pending.hasSplitFailed) &&
		!isThrottled && !d.isBulk(owner.session) && owner.findTier(first.index) != demand.Background
}

// planSplit returns the time that each part takes on an average worker, with the fewest parts that meet
// the wait target, or else as many as are worth their cost. isFaster compares that with wholeCost.
func (d *Dispatcher) planSplit(first *cursor, wholeCost time.Duration) (partCost time.Duration, isFaster bool) {
	if !d.canSplit(first) {
		return wholeCost, false
	}
	timeLeft, margin := max(first.entersAt-d.now, 0), failpoint.ChooseValue(failpoint.EagerSplits, 1.0, 100)
	if !first.track.hasCostSample() {
		margin *= unknownCostRatio
	}
	if first.isHedge {
		timeLeft = minWaitTarget - d.waitTarget
	}
	computeWait := func(cost time.Duration) time.Duration { return time.Duration(margin*float64(cost)) - timeLeft }
	// The segments of a must window must all find workers, and the first of them has priority.
	maxCount := len(d.targets) / 4
	if first.isBlocking() {
		maxCount = len(d.targets) / 2
	}
	partCost = wholeCost
	for count, total := 2, wholeCost; count <= min(maxPartCount, maxCount) && computeWait(partCost) > d.waitTarget; count++ {
		var nextTotal time.Duration
		for index := range count {
			nextTotal += d.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: segment.NewEvenPart(index, count)}, nil)
		}
		next := nextTotal / time.Duration(count)
		if !d.isWorthOverhead(computeWait(partCost), computeWait(next), max(nextTotal-total, 0)) {
			break
		}
		partCost, total = next, nextTotal
	}
	return partCost, partCost < wholeCost
}

// choosePart returns what holder should encode of the cursor's segment, a part or the whole, and split.partCost.
// Parts are cut from the end, where the pre-roll is longest, so that each takes its holder the same time.
func (d *Dispatcher) choosePart(first *cursor, holder *worker) (part segment.Part, partCost time.Duration) {
	estimateCost := func(part segment.Part) time.Duration {
		return d.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: part}, holder)
	}
	pending := first.track.pending[first.index]
	part, isSplit := pending.findUnclaimedPart()
	if isSplit {
		partCost = pending.split.partCost
	} else {
		// Threads are as fast as parts, and need no extra keyframes.
		threadCount := 1
		if first.isBlocking() || holder.CoreCount > 1 && d.isCostly(first) {
			threadCount = holder.countThreads()
		}
		if partCost, isSplit = d.planSplit(first, estimateCost(segment.Part{})/time.Duration(threadCount)); !isSplit {
			return segment.Part{}, 0
		}
		part.End = segment.PartUnits
	}
	if unitCount := int(part.End - part.Start); unitCount >= 2*minPartUnits &&
		(unitCount == segment.PartUnits || float64(estimateCost(part)) > xTol*float64(partCost)) {
		part.Start += minPartUnits + uint8(sort.Search(unitCount-2*minPartUnits, func(offset int) bool {
			return estimateCost(segment.Part{Start: part.Start + minPartUnits + uint8(offset), End: part.End}) <= partCost
		}))
	}
	return part, partCost
}
