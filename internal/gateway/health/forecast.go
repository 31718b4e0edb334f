package health

import (
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
)

const (
	forecastWindow = time.Hour
	sampleInterval = 5 * time.Second
)

// DiskForecast extrapolates the disk use of the store. The zero value is ready, and safe for concurrent use.
type DiskForecast struct {
	mutex sync.Mutex
	// samples holds the recent use of each member by ID, oldest first.
	samples map[uint64][]diskSample
}

type diskSample struct {
	takenAt   time.Time
	usedBytes int64
}

// AddSamples records the use of members, and returns StoreStatus.SecondsUntilFull.
func (f *DiskForecast) AddSamples(now time.Time, members []client.StoreMember) (secondsUntilFull *float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.samples == nil {
		f.samples = map[uint64][]diskSample{}
	}
	for _, member := range members {
		if member.DiskTotalBytes == 0 {
			continue
		}
		samples := slices.DeleteFunc(f.samples[member.ID], func(old diskSample) bool { return now.Sub(old.takenAt) > forecastWindow })
		if len(samples) == 0 || now.Sub(samples[len(samples)-1].takenAt) >= sampleInterval {
			samples = append(samples, diskSample{takenAt: now, usedBytes: member.DiskUsedBytes})
		}
		f.samples[member.ID] = samples
		if growth := float64(member.DiskUsedBytes - samples[0].usedBytes); growth > 0 {
			freeBytes := max(fullRatio*float64(member.DiskTotalBytes)-float64(member.DiskUsedBytes), 0)
			seconds := freeBytes / growth * now.Sub(samples[0].takenAt).Seconds()
			if secondsUntilFull == nil || seconds < *secondsUntilFull {
				secondsUntilFull = &seconds
			}
		}
	}
	return secondsUntilFull
}
