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
	startedAt time.Time
	previous  client.StoreMember
	latest    diskSample
	// samples holds recent values of latest, oldest first.
	samples []diskSample
}

type diskSample struct {
	takenAt time.Time
	// publishedBytes is the total growth that is attributed to new segments.
	publishedBytes int64
	// lostBytes is the total fall of the capacity meanwhile, which other members on the same file system cause.
	lostBytes int64
}

// diskRates are the changes of a diskSample per second.
type diskRates struct{ published, lost float64 }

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
	if hasWritableColdTier(&store) {
		clear(f.historiesByID)
		return nil
	}
	rates, totalRate := make([]diskRates, len(store.Members)), 0.0
	for index, member := range store.Members {
		rates[index] = f.addSample(now, member, newSegmentRatio)
		totalRate += rates[index].published
	}
	for index, member := range store.Members {
		if own := rates[index]; own.published > 0 {
			// Other programs write to the disk too, so the other members' publishes bound what counts.
			bytesPerSecond := own.published + fullRatio*min(max(own.lost, 0), totalRate-own.published)
			seconds := max(fullRatio*float64(member.DiskTotalBytes)-float64(member.DiskUsedBytes), 0) / bytesPerSecond
			if secondsUntilFull == nil || seconds < *secondsUntilFull {
				secondsUntilFull = &seconds
			}
		}
	}
	return secondsUntilFull
}

// HasShortHistory reports whether a member has been sampled for less than forecastPeriod, as after the gateway's start.
func (f *DiskForecast) HasShortHistory(now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, history := range f.historiesByID {
		if now.Sub(history.startedAt) < forecastPeriod {
			return true
		}
	}
	return false
}

// addSample keeps the history of an unreachable member, so that its restart does not shorten the period.
func (f *DiskForecast) addSample(now time.Time, member client.StoreMember, newSegmentRatio float64) diskRates {
	history := f.historiesByID[member.ID]
	switch {
	case member.DiskTotalBytes == 0:
		if history != nil {
			history.previous.State = member.State
		}
		return diskRates{}
	case history == nil:
		history = &diskHistory{startedAt: now}
		f.historiesByID[member.ID] = history
	case now.Sub(f.segmentCountChangedAt) <= reportLag:
		history.addGrowth(member, newSegmentRatio)
	}
	history.previous = member
	return history.sampleRates(now)
}

// addGrowth assumes new segments of the mean size on a member that also receives repaired ones.
func (h *diskHistory) addGrowth(member client.StoreMember, newSegmentRatio float64) {
	growth := member.DiskUsedBytes - h.previous.DiskUsedBytes
	if member.State != "healthy" || h.previous.State != "healthy" {
		growth = min(growth, int64(newSegmentRatio*float64(member.DiskUsedBytes)))
	}
	if growth >= 0 {
		h.latest.publishedBytes += growth
		h.latest.lostBytes += h.previous.DiskTotalBytes - member.DiskTotalBytes
	}
}

// sampleRates records latest, and returns its changes per second.
func (h *diskHistory) sampleRates(now time.Time) diskRates {
	h.latest.takenAt = now
	h.samples = slices.DeleteFunc(h.samples, func(old diskSample) bool { return now.Sub(old.takenAt) > forecastPeriod })
	if len(h.samples) == 0 || now.Sub(h.samples[len(h.samples)-1].takenAt) >= sampleInterval {
		h.samples = append(h.samples, h.latest)
	}
	oldest := h.samples[0]
	seconds := max(now.Sub(oldest.takenAt), time.Second).Seconds()
	return diskRates{
		published: float64(h.latest.publishedBytes-oldest.publishedBytes) / seconds,
		lost:      float64(h.latest.lostBytes-oldest.lostBytes) / seconds,
	}
}
