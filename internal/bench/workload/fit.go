package workload

import (
	"fmt"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
)

const (
	initialViewerCount = 64
	// loadTolerance is the relative distance below the target at which the search stops.
	loadTolerance = 0.003
)

// FindViewerCount returns a viewer count at which the peak load of a workload on
// cluster is just at or below peakLoad, with its popular stretches ready. It
// ignores config.ViewerCount.
func FindViewerCount(config Config, cluster report.Cluster, peakLoad float64) (int, error) {
	// The peak is at most peakLoad with low viewers, and above it with high viewers.
	low, high := 0, MaxViewerCount+1
	for count := initialViewerCount; low+1 < high; {
		config.ViewerCount = count
		generated, err := BuildTrace(config)
		if err != nil {
			return 0, fmt.Errorf("search for a peak load of %g: %w", peakLoad, err)
		}
		if config.getBehavior().popularShare > 0 {
			cluster.ReadyAtStart = ListPopularSegments(generated)
		}
		ratio := report.ComputeMustWork(generated, trace.Subset{}, cluster).ComputePeakLoad() / peakLoad
		switch {
		case ratio > 1:
			high = count
		case ratio >= 1-loadTolerance:
			return count, nil
		default:
			low = count
		}
		// Load is nearly proportional to the viewer count, but a small sample can have none.
		estimate := float64(count) * (1 - loadTolerance/2) / max(ratio, 1.0/initialViewerCount)
		count = min(max(int(estimate), low+1), high-1)
	}
	if low == 0 {
		return 0, fmt.Errorf("one viewer already exceeds a peak load of %g", peakLoad)
	}
	return low, nil
}
