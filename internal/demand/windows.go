package demand

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

const (
	// MustHorizon is the playback time that the must window covers.
	MustHorizon = 4 * time.Second
	// SoonHorizon is the playback time that the soon window reaches.
	SoonHorizon = 60 * time.Second
	// MustDeadline is the longest wait for a must segment that promise P4 allows.
	MustDeadline = 3 * time.Second
)

// ComputeCaps returns the default window of each tier, which is also the
// furthest that the tier may reach. The ranges are consecutive and can be empty.
// A rate of zero has the windows of rate 1.
func ComputeCaps(position time.Duration, rate float64, segmentCount uint32) [TierCount]segment.Range {
	if rate == 0 {
		rate = 1
	}
	findEnd := func(horizon time.Duration) uint32 {
		return min(segment.ToIndex(position+time.Duration(float64(horizon)*rate))+1, segmentCount)
	}
	mustEnd, soonEnd := findEnd(MustHorizon), findEnd(SoonHorizon)
	return [TierCount]segment.Range{
		Must:       {Start: min(segment.ToIndex(position), mustEnd), End: mustEnd},
		Soon:       {Start: mustEnd, End: soonEnd},
		Background: {Start: soonEnd, End: segmentCount},
	}
}

// BuildDefaultWindows returns the windows of a viewer who states none.
func BuildDefaultWindows(position time.Duration, rate float64, segmentCount uint32) []Window {
	windows := make([]Window, 0, TierCount)
	for tier, indexes := range ComputeCaps(position, rate, segmentCount) {
		if !indexes.IsEmpty() {
			windows = append(windows, Window{Tier: Tier(tier), Range: indexes})
		}
	}
	return windows
}

// SelectSourceCosts returns Demand.SourceCosts from those of a whole title: twice the soon window at rate 1.
func SelectSourceCosts(title segment.SourceCosts, position time.Duration) segment.SourceCosts {
	return title.Slice(segment.Range{Start: FindFirstSourceCost(position), End: segment.ToIndex(position + 2*SoonHorizon)})
}

// FindFirstSourceCost returns the segment at which Demand.SourceCosts starts. The pre-roll at position usually lies after it.
func FindFirstSourceCost(position time.Duration) uint32 {
	const usualMaxPreroll = 10 * time.Second
	return segment.ToIndex(max(position-usualMaxPreroll, 0))
}
