package dispatch

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

func (p *claimPlanner) estimateShortestSplit(owner *viewer, estimated *track, index uint32, holder *worker) time.Duration {
	if estimated.id.Kind() != segment.KindVideo {
		return 0
	}
	last := step{index: index, part: segment.Part{Start: segment.PartUnits - minPartUnits, End: segment.PartUnits}}
	return p.costs.estimateCost(owner, estimated, last, holder)
}

func (p *claimPlanner) isCostly(first *cursor) bool {
	return first.viewer.findTier(first.index) == demand.Must &&
		p.estimateShortestSplit(first.viewer, first.track, first.index, nil) > p.tuning.CostlyPartCost
}

// countThreads returns the number of cores that a must encode would get.
func (w *worker) countThreads() int {
	if preemptibleCount := w.slots.CountAtLeast(0); preemptibleCount > 0 {
		return max(w.CoreCount-(len(w.slots)-preemptibleCount), 1)
	}
	return 1
}

// adviseWorkerSize names the worker size that a segment needs, if no worker can encode it within the deadline.
func (p *claimPlanner) adviseWorkerSize(owner *viewer, advised *track, index uint32) string {
	shortest := p.estimateShortestSplit(owner, advised, index, nil)
	if shortest <= demand.MustDeadline || !advised.hasCostSample() {
		return ""
	}
	for _, node := range p.pool.targets {
		shortest = min(shortest, p.estimateShortestSplit(owner, advised, index,
			node.Value)/time.Duration(max(node.Value.CoreCount, 1)))
	}
	if shortest <= demand.MustDeadline {
		return ""
	}
	coreCount := p.costs.estimateCost(owner, advised, step{index: index}, nil)/p.tuning.CostlyPartCost + 1
	return fmt.Sprintf("decoding from the previous keyframe takes about %.1f s on the best worker, however the segment is split: "+
		"add workers with at least %d cores", shortest.Seconds(), coreCount)
}

// recordLateSegment keeps, for the status, the advice for a segment that has missed its deadline.
func (p *claimPlanner) recordLateSegment(late *lease, index uint32) {
	if advice := p.adviseWorkerSize(late.owner, late.track, index); advice != "" {
		p.statistics.sizeAdvice, p.statistics.sizeAdviceAt = fmt.Sprintf("title %s: %s", late.Title.ID, advice), p.now
	}
}
