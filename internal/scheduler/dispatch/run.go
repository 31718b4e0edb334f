package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
	"github.com/dimora/playhead/internal/segment"
)

// A run is a claim of consecutive segments. They share one process start and one decode from the previous keyframe.
const (
	// Runs end at multiples of runAlignment segments, where sources with a keyframe every 1, 2, 5 or 10 s have one.
	runAlignment = 5
	// Work with more than minAccumulationSlack waits until accumulatedRunLength segments are demanded.
	minAccumulationSlack = 25 * time.Second
	accumulatedRunLength = 10
)

// isAccumulatingRun reports whether the cursor is near the end of a window that
// advances. Claiming each segment as it enters would make every run one segment long.
func (d *Dispatcher) isAccumulatingRun(current *cursor) bool {
	return d.usesRuns && current.viewer.isAdvancing && current.entersAt-d.now > minAccumulationSlack &&
		current.viewer.findTier(current.index+accumulatedRunLength-1) == demand.TierCount
}

// findRunEnd returns the end of the run that starts at the segment of first. A run
// grows with its slack, and holds only segments that it will finish in time.
func findRunEnd(first *cursor, slack, cost time.Duration) uint32 {
	length := uint32(min(runAlignment+max(slack, 0)/segment.Duration, claim.MaxSegmentCount))
	limit := (first.index + length) / runAlignment * runAlignment
	end := first.index + 1
	for ; end < limit; end++ {
		slack += first.viewer.computePlayTime(segment.Duration) - cost
		if slack < 0 || first.track.pending[end] != nil || first.track.ready.Contains(end) ||
			first.viewer.findTier(end) == demand.TierCount {
			break
		}
	}
	return end
}
