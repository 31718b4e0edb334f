package dispatch

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Every part of a segment decodes from the previous keyframe, so only threads shorten a long pre-roll.
// Such a segment gets an exclusive claim: all cores of one worker, which starts nothing else meanwhile.

// computeSpeedup gives four threads the measured 2.8-fold speed.
func computeSpeedup(threadCount int) float64 { return math.Pow(float64(max(threadCount, 1)), 0.75) }

// applyThreads returns the time in which threadCount threads do a single-threaded cost.
func applyThreads(threadCount int, cost time.Duration) time.Duration {
	return time.Duration(float64(cost) / computeSpeedup(threadCount))
}

// countRunThreads returns the threads by which the estimates of granted, a claim for owner, are divided. owner may be nil.
// A blocking encode has the free cores of holder. Unless another worker has some too, a new claim
// for its next segment would repeat the pre-roll on the same cores, so the threads are counted, and the run continues.
func (p *workerPool) countRunThreads(holder *worker, owner *viewer, granted *claim.Claim) int {
	if granted.IsExclusive {
		return holder.CoreCount
	} else if holder.CoreCount < 2 || !granted.IsBlocking || granted.Track.Kind() != segment.KindVideo || !granted.Part.IsWhole() {
		return 1
	}
	hasFreeCores := func(other *worker) bool { return other != holder && other.countThreads() > 1 }
	if preroll, isKnown := owner.findPreroll(granted.Segments.Start + 1); isKnown && preroll <= segment.KeyframeMargin ||
		slices.ContainsFunc(p.multiCoreWorkers, hasFreeCores) {
		return 1
	}
	return holder.countThreads()
}

// countThreads returns the number of cores that a must encode would get.
func (w *worker) countThreads() int {
	if preemptibleCount := w.slots.CountAtLeast(0); preemptibleCount > 0 {
		return max(w.CoreCount-(len(w.slots)-preemptibleCount), 1)
	}
	return 1
}

// isReserved reports whether checked is one of a few multi-core workers, which get other must work only if no other worker can.
// The single-core workers must have at least as many slots as they.
func (p *workerPool) isReserved(checked *worker) bool {
	return checked.canUseAllCores() &&
		len(p.multiCoreWorkers)*max(p.tuning.WorkersPerReserved, checked.SlotCount+1) <= len(p.workers)-p.silentCount
}

// canUseAllCores reports whether one encode can have a thread for each slot of w, and more than one.
func (w *worker) canUseAllCores() bool { return w.CoreCount >= max(w.SlotCount, 2) }

// findLargestWorker returns the multi-core worker that can give a must encode the most threads, or nil.
func (p *workerPool) findLargestWorker() (best *worker) {
	for _, candidate := range p.multiCoreWorkers {
		if best == nil || cmp.Or(candidate.countThreads()-best.countThreads(), cmp.Compare(best.node.Key, candidate.node.Key)) > 0 {
			best = candidate
		}
	}
	return best
}

// estimateShortestSplit returns the wait for a video segment in the shortest parts. A keyframe within it shortens only the last.
func (p *claimPlanner) estimateShortestSplit(owner *viewer, estimated *track, index uint32, holder *worker) (wait time.Duration) {
	for _, part := range []segment.Part{{End: minPartUnits}, {Start: segment.PartUnits - minPartUnits, End: segment.PartUnits}} {
		wait = max(wait, p.costs.estimateCost(owner, estimated, step{index: index, part: part}, holder))
	}
	return wait
}

// isWorthAllCores reports whether the cursor's must segment has a long wait in parts, and a shorter one on holder.
func (p *claimPlanner) isWorthAllCores(first *cursor, holder *worker) bool {
	// An exclusive claim blocks all slots of holder, so as many must remain for the must work of other viewers.
	if !p.pool.isReserved(holder) && p.slotCount-p.mustSlotCount < 2*holder.SlotCount {
		return false
	}
	if !holder.canUseAllCores() || holder.countThreads() < holder.CoreCount || first.track.id.Kind() != segment.KindVideo ||
		!first.track.isUntried(first.index) || first.viewer.findTier(first.index) != demand.Must || first.viewer.session.isBulk() {
		return false
	}
	splitWait := p.planPartition(first, nil, 1).longestCost
	hasLongPreroll := p.estimateShortestSplit(first.viewer, first.track, first.index, nil) > p.tuning.LongPrerollWait
	cost := p.costs.estimateCost(first.viewer, first.track, step{index: first.index}, holder)
	return (splitWait > p.tuning.CostlyPartCost || hasLongPreroll && p.pool.isReserved(holder)) &&
		float64(cost)/computeSpeedup(holder.CoreCount) < float64(splitWait)
}

// adviseWorkerSize names the worker size that a segment needs, if its pre-roll puts the deadline at risk on every worker.
func (p *claimPlanner) adviseWorkerSize(owner *viewer, advised *track, index uint32) string {
	if advised.id.Kind() != segment.KindVideo || !advised.hasCostSample() {
		return ""
	}
	shortest := p.estimateShortestSplit(owner, advised, index, nil)
	for _, candidate := range p.pool.multiCoreWorkers {
		cost := p.estimateShortestSplit(owner, advised, index, candidate)
		shortest = min(shortest, time.Duration(float64(cost)/computeSpeedup(candidate.CoreCount)))
	}
	if shortest <= p.tuning.CostlyPartCost {
		return ""
	}
	coreCount := p.costs.estimateCost(owner, advised, step{index: index}, nil)/p.tuning.CostlyPartCost + 1
	return fmt.Sprintf("decoding from the previous keyframe takes about %.1f s on the best worker, however the segment is split: "+
		"add a few workers with at least %d cores, or warm the title", shortest.Seconds(), coreCount)
}

// recordLateSegment keeps, for the status, the advice for a segment that has missed its deadline.
func (p *claimPlanner) recordLateSegment(late *lease, index uint32) {
	if advice := p.adviseWorkerSize(late.owner, late.track, index); advice != "" {
		p.statistics.sizeAdvice, p.statistics.sizeAdviceAt = fmt.Sprintf("title %s: %s", late.Title.ID, advice), p.now
	}
}
