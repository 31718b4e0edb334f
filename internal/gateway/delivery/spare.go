package delivery

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/average"
)

// journal/remux-tiers.md has the measurements behind these values.
const (
	minWindowSize, initialWindowSize = 1, 4
	// Far-ahead fetches may add minAllowedDelay to the base latency, or 1/allowedDelayDivisor of that if it is more.
	minAllowedDelay, allowedDelayDivisor = 100 * time.Millisecond, 4
	// In the time of one fetch, the window grows by at most the share windowGain, and shrinks by at most maxWindowLoss.
	windowGain, maxWindowLoss = 0.25, 0.5
	// A latency is the median of the latest maxSampleCount fetches within sampleLifetime, and needs minSampleCount.
	minSampleCount, maxSampleCount, sampleLifetime = 3, 15, 3 * time.Second
	// The latency of a larger segment is scaled to sampleBytes, so that a higher bit rate does not look like a queue.
	sampleBytes = 4 << 20
	// The base latency is the lowest of the current and the previous basePeriod. At the start of each, a window that causes a
	// delay is divided by drainDivisor. Periods follow the wall clock, so that no gateway takes the queue of another for its base.
	basePeriod, drainDivisor = 10 * time.Second, 4
)

// spareWindow is the number of far-ahead fetches that may be open. As in LEDBAT (RFC 6817), it follows the delay
// that a queue adds to all fetches, wherever that queue is. It is not safe for concurrent use.
type spareWindow struct {
	size                   float64
	updatedAt, periodStart time.Time
	// meanLatency is in seconds.
	meanLatency average.Moving
	// wasLimiting means that fetches have waited for the window since periodStart.
	wasLimiting bool
	// latencies has a filter for each kind of fetch, because a change of their mix is no queue.
	latencies map[fetchKind]*latencyFilter
}

type fetchKind struct{ isUrgent, isRemux bool }

type latencyFilter struct {
	// samples is in the order of endedAt.
	samples []latencySample
	median  time.Duration
	// minMedians holds the lowest median of the previous and of the current basePeriod. Zero is unknown.
	minMedians [2]time.Duration
}

type latencySample struct {
	latency time.Duration
	endedAt time.Time
}

func newSpareWindow() spareWindow {
	return spareWindow{size: initialWindowSize, latencies: map[fetchKind]*latencyFilter{}}
}

// addSample records a fetch that has returned byteCount bytes. isLimiting means that other fetches wait for the window.
func (w *spareWindow) addSample(kind fetchKind, latency time.Duration, byteCount int, isLimiting bool) {
	now := time.Now()
	w.advancePeriod(now)
	w.wasLimiting = w.wasLimiting || isLimiting
	if w.latencies[kind] == nil {
		w.latencies[kind] = &latencyFilter{}
	}
	filter, scaled := w.latencies[kind], time.Duration(float64(latency)/max(float64(byteCount)/sampleBytes, 1))
	filter.addSample(latencySample{scaled, now})
	w.meanLatency.AddSample(max(latency, time.Millisecond).Seconds(), maxSampleCount)
	// The medians lag, so a fetch that was delayed itself does not raise the size.
	change := max(windowGain*(1-w.computeDelayRatio(now)), -maxWindowLoss)
	if change < 0 || isLimiting && filter.computeDelayRatio(scaled) < 1 {
		w.size = max(w.size*(1+change*min(now.Sub(w.updatedAt).Seconds()/w.meanLatency.Mean, 1)), minWindowSize)
	}
	w.updatedAt = now
}

func (w *spareWindow) advancePeriod(now time.Time) {
	periodStart := now.Truncate(basePeriod)
	if periodStart.Equal(w.periodStart) {
		return
	}
	if w.computeDelayRatio(now) > 0.5 {
		w.size = max(w.size/drainDivisor, minWindowSize)
	} else if !w.wasLimiting {
		w.size = max(w.size/drainDivisor, initialWindowSize) // The capacity that it had found may be in use by now.
	}
	for _, filter := range w.latencies {
		if filter.minMedians = [...]time.Duration{filter.minMedians[1], 0}; periodStart.Sub(w.periodStart) != basePeriod {
			filter.minMedians[0] = 0
		}
	}
	w.periodStart, w.wasLimiting = periodStart, false
}

// computeDelayRatio returns the delay over the allowed one, for the kind of fetch for which that is highest.
func (w *spareWindow) computeDelayRatio(now time.Time) (ratio float64) {
	for _, filter := range w.latencies {
		if index := len(filter.samples) - minSampleCount; index >= 0 && now.Sub(filter.samples[index].endedAt) < sampleLifetime {
			ratio = max(ratio, filter.computeDelayRatio(filter.median))
		}
	}
	return ratio
}

func (f *latencyFilter) computeDelayRatio(latency time.Duration) float64 {
	base := selectLowerKnown(selectLowerKnown(f.minMedians[0], f.minMedians[1]), f.median)
	return float64(latency-base) / float64(max(minAllowedDelay, base/allowedDelayDivisor))
}

func (f *latencyFilter) addSample(added latencySample) {
	for len(f.samples) == maxSampleCount || len(f.samples) > 0 && added.endedAt.Sub(f.samples[0].endedAt) >= sampleLifetime {
		f.samples = slices.Delete(f.samples, 0, 1)
	}
	f.samples = append(f.samples, added)
	latencies := make([]time.Duration, 0, maxSampleCount)
	for _, sample := range f.samples {
		latencies = append(latencies, sample.latency)
	}
	slices.Sort(latencies)
	if f.median = latencies[len(latencies)/2]; len(latencies) >= minSampleCount {
		f.minMedians[1] = selectLowerKnown(f.minMedians[1], f.median)
	}
}

// selectLowerKnown returns the lesser of the arguments that are not zero.
func selectLowerKnown(first, second time.Duration) time.Duration {
	if first == 0 || second == 0 {
		return max(first, second)
	}
	return min(first, second)
}
