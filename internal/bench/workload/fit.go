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
	return searchViewerCount(cluster, peakLoad, MaxViewerCount, func(count int) Config {
		config.ViewerCount = count
		return config
	})
}

// FindPopularShare is FindViewerCount for the Config.PopularShare of config.ViewerCount viewers, from 0.5 up.
func FindPopularShare(config Config, cluster report.Cluster, peakLoad float64) (float64, error) {
	configure := func(coldCount int) Config {
		config.PopularShare = 1 - float64(coldCount)/float64(config.ViewerCount)
		return config
	}
	if err := config.validate(); err != nil {
		return 0, err
	}
	maxColdCount := config.ViewerCount / 2
	coldCount, err := searchViewerCount(cluster, peakLoad, maxColdCount, configure)
	if err == nil && coldCount == maxColdCount {
		err = fmt.Errorf("--viewers is %d, too few for a peak load of %g with half of them warm", config.ViewerCount, peakLoad)
	}
	return configure(coldCount).PopularShare, err
}

func searchViewerCount(cluster report.Cluster, peakLoad float64, maxCount int, configure func(count int) Config) (int, error) {
	// The peak is at most peakLoad with low viewers, and above it with high viewers.
	low, high := 0, maxCount+1
	for count := min(initialViewerCount, maxCount); low+1 < high; {
		config := configure(count)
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
