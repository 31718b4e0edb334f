package sizing

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// LargeWorkerCoreCount is the size of the workers that Sample.CountLargeWorkers counts.
	LargeWorkerCoreCount = 4
	// largeWorkerSpeedup is that of one encode on such a worker: see journal/film-archive.md.
	largeWorkerSpeedup = 2.4
	// busyDeviationCount standard deviations above the mean number of busy workers leave one free for 99% of the seeks.
	busyDeviationCount = 2.33
)

// SlowTitle is a sampled title of segment.IndexRecord.IsSlow.
type SlowTitle struct {
	Name        string `json:"name"`
	HasOriginal bool   `json:"has_original"`
	// SeekSeconds and SegmentSeconds are the times of segment.IndexRecord.
	SeekSeconds    float64 `json:"seek_s"`
	SegmentSeconds float64 `json:"segment_s"`
	// LargeWorkerSeconds is the time of its costliest segment on a worker with LargeWorkerCoreCount cores.
	LargeWorkerSeconds float64 `json:"large_worker_s"`
	// NeedsWarming means that such a worker misses the deadline too.
	NeedsWarming bool `json:"needs_warming"`
}

func describeSlowTitle(name string, hasOriginal bool, record segment.IndexRecord) SlowTitle {
	wholeTime := record.SeekTime + record.SegmentTime - record.SegmentTime/segment.SeekPartCount
	largeWorkerTime := time.Duration(float64(wholeTime) / largeWorkerSpeedup)
	return SlowTitle{
		Name: name, HasOriginal: hasOriginal, SeekSeconds: record.SeekTime.Seconds(), SegmentSeconds: record.SegmentTime.Seconds(),
		LargeWorkerSeconds: largeWorkerTime.Seconds(), NeedsWarming: largeWorkerTime > demand.MustDeadline,
	}
}

// CountLargeWorkers returns the number of workers that serve the seeks in slow titles, one at a time.
// It omits the titles that need warming, and counts every seek as the costliest one of its title.
func (s *Sample) CountLargeWorkers(scenario Scenario) int {
	// Viewers of encodes watch the titles without an original, if there are any.
	encodedCount, includesOriginals := s.PlayableCount-s.OriginalCount, s.OriginalCount == s.PlayableCount
	if includesOriginals {
		encodedCount = s.PlayableCount
	}
	coldViewers := float64(scenario.ViewerCount) * (1 - scenario.OriginalShare) * (1 - scenario.HitRatio) / float64(encodedCount)
	var busyCount float64
	for _, title := range s.SlowTitles {
		if !title.NeedsWarming && (includesOriginals || !title.HasOriginal) {
			busyCount += coldViewers * (1/seekInterval.Seconds() + 1/titleInterval.Seconds()) * title.LargeWorkerSeconds
		}
	}
	return int(math.Ceil(busyCount + busyDeviationCount*math.Sqrt(busyCount)))
}
