// Package histogram records distributions of durations.
package histogram

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
)

// significantBits bounds the relative error of a quantile by 0.1%. roundedBits is for AddRounded.
const significantBits, roundedBits = 11, 6

// Histogram is a sparse, mergeable distribution of durations. Quantiles are
// rounded up and the maximum is exact. The zero value is empty.
type Histogram struct {
	// Counts is keyed by the inclusive upper bound of each bucket.
	Counts map[time.Duration]int64
	Max    time.Duration
}

// Add records one value.
func (h *Histogram) Add(value time.Duration) {
	droppedBits := max(bits.Len64(uint64(value))-significantBits, 0)
	h.addToBucket(value|(1<<droppedBits-1), 1)
	h.Max = max(h.Max, value)
}

// AddRounded is Add with whole milliseconds and an error of up to 3%, for histograms that nodes exchange every second.
func (h *Histogram) AddRounded(value time.Duration) {
	milliseconds := uint64((value + time.Millisecond - 1).Milliseconds())
	unit := time.Millisecond << max(bits.Len64(milliseconds)-roundedBits, 0)
	h.addToBucket((value + unit - 1).Truncate(unit), 1)
	h.Max = max(h.Max, value)
}

// Merge adds the values of other.
func (h *Histogram) Merge(other Histogram) {
	for bound, count := range other.Counts {
		h.addToBucket(bound, count)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) addToBucket(bound time.Duration, count int64) {
	if h.Counts == nil {
		h.Counts = map[time.Duration]int64{}
	}
	h.Counts[bound] += count
}

// Summarize returns the count, the nearest-rank quantiles and the maximum.
func (h *Histogram) Summarize() client.Distribution {
	bounds := slices.Sorted(maps.Keys(h.Counts))
	var total int64
	for _, count := range h.Counts {
		total += count
	}
	findQuantile := func(perMille int64) float64 {
		remaining := int64(math.Ceil(float64(total*perMille) / 1000))
		for _, bound := range bounds {
			if remaining -= h.Counts[bound]; remaining <= 0 {
				return min(bound, h.Max).Seconds()
			}
		}
		return 0
	}
	return client.Distribution{
		Count: total, P50: findQuantile(500), P99: findQuantile(990), P999: findQuantile(999), Max: h.Max.Seconds(),
	}
}
