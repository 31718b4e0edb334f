package health

import (
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
)

const (
	forecastPeriod = time.Hour
	sampleInterval = 5 * time.Second
	// reportLag is the longest time between the reports of a segment's commit and of its bytes.
	reportLag = 2 * time.Second
)

// DiskForecast extrapolates the disk space that new segments take. Purges and repairs change
// the free space but not that rate. The zero value is ready, and safe for concurrent use.
type DiskForecast struct {
	mutex                 sync.Mutex
	historiesByID         map[uint64]*diskHistory
	segmentCount          int64
	segmentCountChangedAt time.Time
}

type diskHistory struct {
	previous client.StoreMember
	// publishedBytes is the total growth that is attributed to new segments.
	publishedBytes int64
	// samples holds its recent values, oldest first.
	samples []diskSample
}

type diskSample struct {
	takenAt        time.Time
	publishedBytes int64
}

// AddSamples records the use of the members of store, and returns StoreStatus.SecondsUntilFull.
func (f *DiskForecast) AddSamples(now time.Time, store client.StoreStatus) (secondsUntilFull *float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.historiesByID == nil {
		f.historiesByID = map[uint64]*diskHistory{}
	}
	var newSegmentRatio float64
	if store.SegmentCount != f.segmentCount {
		newSegmentRatio = float64(store.SegmentCount-f.segmentCount) / float64(max(store.SegmentCount, 1))
		f.segmentCount, f.segmentCountChangedAt = store.SegmentCount, now
	}
	for _, member := range store.Members {
		history := f.historiesByID[member.ID]
		if member.DiskTotalBytes == 0 || hasWritableColdTier(&store) {
			delete(f.historiesByID, member.ID)
			continue
		}
		if history == nil {
			history = &diskHistory{}
			f.historiesByID[member.ID] = history
		} else if now.Sub(f.segmentCountChangedAt) <= reportLag {
			history.addGrowth(member, newSegmentRatio)
		}
		history.previous = member
		if bytesPerSecond := history.sampleRate(now); bytesPerSecond > 0 {
			seconds := max(fullRatio*float64(member.DiskTotalBytes)-float64(member.DiskUsedBytes), 0) / bytesPerSecond
			if secondsUntilFull == nil || seconds < *secondsUntilFull {
				secondsUntilFull = &seconds
			}
		}
	}
	return secondsUntilFull
}

// addGrowth assumes new segments of the mean size on a member that also receives repaired ones.
func (h *diskHistory) addGrowth(member client.StoreMember, newSegmentRatio float64) {
	growth := member.DiskUsedBytes - h.previous.DiskUsedBytes
	if member.State != "healthy" || h.previous.State != "healthy" {
		growth = min(growth, int64(newSegmentRatio*float64(member.DiskUsedBytes)))
	}
	h.publishedBytes += max(growth, 0)
}

// sampleRate records publishedBytes, and returns its growth per second.
func (h *diskHistory) sampleRate(now time.Time) float64 {
	h.samples = slices.DeleteFunc(h.samples, func(old diskSample) bool { return now.Sub(old.takenAt) > forecastPeriod })
	if len(h.samples) == 0 || now.Sub(h.samples[len(h.samples)-1].takenAt) >= sampleInterval {
		h.samples = append(h.samples, diskSample{takenAt: now, publishedBytes: h.publishedBytes})
	}
	return float64(h.publishedBytes-h.samples[0].publishedBytes) / max(now.Sub(h.samples[0].takenAt), time.Second).Seconds()
}
