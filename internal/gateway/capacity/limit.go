package capacity

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// journal/delay-or-queue.md has the measurements behind these values. Times of type float64 are in seconds.
const (
	historyCount = 12
	// A queue has grown if the latency has risen by minQueueRise, or by half of that near a measured capacity,
	// and the surplus of starts explains minExplainedShare of that.
	minQueueRise, minExplainedShare = 0.25, 0.5
	// A saturated resource ends minBusyShare of its highest rate. A sudden delay lowers the rate below maxDipShare.
	minBusyShare, maxDipShare = 0.93, 0.8
	// A steady rise of minSteadyRise is a queue even if the rates vary too much to explain it.
	minSteadyRise = 0.5
	// Above criticalLatency a queue stops growing, because stalled viewers request less.
	criticalLatency = 2.0
	// A resource that answers minRetriedShare of the operations only after a refusal has a queue of retries.
	minRetriedShare = 0.04
	// Up to maxIdleWait, the resource has no queue.
	maxIdleWait = minQueueRise / 2
	// A rise of minConfirmingRise after more starts than the capacity confirms it, before newcomers have used the margin.
	minConfirmingRise = 0.05
	// idleQueueLength operations wait by chance below the capacity.
	idleQueueLength = 4
	// The base latency is the lowest sample of the last one or two basePeriods.
	basePeriod = 30 * time.Second
	// targetUtilization allows for seeks, and for the error of the measured capacity.
	targetUtilization = 0.85
	// A rate from minNearShare of the capacity on is near it. One above maxRateShare refutes it.
	minNearShare, maxRateShare = 0.8, 1.15
	// Without further saturation, the assumed capacity grows with the cube of the time, and has doubled after doublingTime.
	// A single saturation can be a temporary loss of capacity, so firstDoublingTime applies until there is a second one.
	doublingTime, firstDoublingTime = time.Minute, 12 * time.Second
	// loadLimit.meanRate covers about meanRateSpan samples.
	meanRateSpan = 8
)

// sample describes about one second. Rates are in operations per second, and latency is the mean of those that ended.
type sample struct{ startRate, endRate, retriedRate, latency float64 }

func getEndRate(s sample) float64     { return s.endRate }
func getRetriedRate(s sample) float64 { return s.retriedRate }
func getLatency(s sample) float64     { return s.latency }

// loadLimit derives the load up to which newcomers start from the samples of a resource.
// Only a growing queue sets a limit, because no refusal would shorten any other wait.
type loadLimit struct {
	// isWaitQueue means that every wait is known to be a queue, as that for a link or for the CPU.
	isWaitQueue bool

	// history holds the latest samples, the oldest first.
	history [historyCount]sample
	// meanRate is a lower bound of the load. Otherwise each dip would admit further viewers permanently.
	meanRate float64
	// baseLatencies holds the lowest latency of the previous and of the current basePeriod. Zero is unknown.
	baseLatencies [2]float64
	baseStart     time.Duration
	// capacity is zero unless the resource has been saturated. It was last at its limit at saturatedAt.
	capacity    float64
	saturatedAt time.Duration
	// backlog is the wait that remains of that saturation, if capacity is right.
	backlog float64
	// hasRecurred means that the saturation has followed another at about the same rate.
	hasRecurred bool
}

func (l *loadLimit) getEstimate(now time.Duration) demand.CapacityEstimate {
	return demand.CapacityEstimate{
		Capacity: l.capacity, Age: now - l.saturatedAt, HasRecurred: l.hasRecurred, MeanRate: l.meanRate,
		BaseLatency: time.Duration(l.getBaseLatency() * float64(time.Second)),
	}
}

func (l *loadLimit) setEstimate(now time.Duration, estimate demand.CapacityEstimate) {
	l.capacity, l.saturatedAt = estimate.Capacity, now-estimate.Age
	l.hasRecurred, l.meanRate = estimate.HasRecurred, estimate.MeanRate
	l.setFirstLatency(now, estimate.BaseLatency.Seconds())
}

// joinSaturation takes a saturation that another gateway has just found. Its samples end at other times, and one can miss it.
func (l *loadLimit) joinSaturation(now time.Duration, estimate demand.CapacityEstimate) {
	if estimate.Capacity > 0 && estimate.Age < time.Second && l.computeMaxLoad(now) > estimate.Capacity {
		l.capacity, l.saturatedAt, l.hasRecurred = estimate.Capacity, now-estimate.Age, estimate.HasRecurred
		l.backlog = minQueueRise
	}
}

// setFirstLatency starts the history.
func (l *loadLimit) setFirstLatency(now time.Duration, latency float64) {
	l.baseLatencies, l.baseStart = [...]float64{latency, 0}, now
	for index := range l.history {
		l.history[index] = sample{endRate: l.meanRate, latency: latency}
	}
}

func (l *loadLimit) addSample(now time.Duration, next sample) {
	if next.latency = max(next.latency, time.Microsecond.Seconds()); l.getBaseLatency() == 0 {
		l.setFirstLatency(now, next.latency)
	}
	copy(l.history[:], l.history[1:])
	l.history[historyCount-1] = next
	l.meanRate += (next.endRate - l.meanRate) / meanRateSpan
	if now-l.baseStart >= basePeriod {
		l.baseLatencies, l.baseStart = [...]float64{l.baseLatencies[1], 0}, now
	}
	if l.baseLatencies[1] == 0 || next.latency < l.baseLatencies[1] {
		l.baseLatencies[1] = next.latency
	}
	l.updateCapacity(now, next)
}

func (l *loadLimit) updateCapacity(now time.Duration, latest sample) {
	rate, wait := l.computeRate(2), latest.latency-l.getBaseLatency()
	isNear := l.capacity > 0 && now-l.saturatedAt < doublingTime && rate > minNearShare*l.capacity
	switch {
	case l.isSaturated(isNear):
		l.hasRecurred = isNear && (l.hasRecurred || l.backlog <= maxIdleWait)
		l.capacity, l.saturatedAt, l.backlog = max(rate, 1), now, wait
	case l.capacity == 0:
	case isNear && l.backlog <= maxIdleWait && l.isCapacityConfirmed(now):
		l.saturatedAt, l.hasRecurred = now, true
	case l.backlog > maxIdleWait:
		// Operations that share a resource end late while its queue grows, so its full rate shows only in the drain.
		// The flows of a link also end together, which would overstate it.
		if !l.isWaitQueue {
			l.capacity = max(l.capacity, l.computeRate(3))
		}
		l.saturatedAt, l.backlog = now, min(l.backlog+latest.startRate/l.capacity-1, wait)
	case l.computeRate(3) > maxRateShare*l.capacity && wait < minSteadyRise && (!l.isWaitQueue || l.computeRate(8) > l.capacity):
		if wait > minConfirmingRise { // The first queue was too short to show the full rate.
			l.capacity = l.computeRate(3)
		} else {
			l.capacity, l.hasRecurred = 0, false
		}
	case isNear && wait > maxIdleWait && (l.hasRecurred || l.isWaitQueue):
		l.saturatedAt = now
	}
}

// isSaturated reports whether the history shows a queue. isNear means that the rate is near a recently measured capacity.
func (l *loadLimit) isSaturated(isNear bool) bool {
	minRise := minQueueRise
	if isNear {
		minRise /= 2
	}
	return l.hasQueueGrown(minRise) || l.hasRisenSteadily() || l.getLastingLatency() > criticalLatency ||
		l.isWaitQueue && l.getLastingLatency()-l.getBaseLatency() > minQueueRise ||
		computeMean(l.history[historyCount-2:], getRetriedRate) > minRetriedShare*l.computeRate(2)
}

// isCapacityConfirmed reports whether a burst has ended a time without a wait, while the limit still holds the load
// near the capacity. The variation of a lasting delay confirms nothing.
func (l *loadLimit) isCapacityConfirmed(now time.Duration) bool {
	previous, latest := l.history[historyCount-2], l.history[historyCount-1]
	wasIdle := previous.latency-l.getBaseLatency() < minConfirmingRise+idleQueueLength/l.capacity
	return wasIdle && latest.latency-previous.latency > minConfirmingRise &&
		max(previous.startRate, latest.startRate) > l.capacity && max(latest.endRate, l.computeMaxLoad(now)) < maxRateShare*l.capacity
}

// hasQueueGrown reports whether the latency has risen by minRise because more operations started than the resource has ever
// ended in the history. A delay fails that test: it lowers the ends for a moment, and then they follow the starts.
func (l *loadLimit) hasQueueGrown(minRise float64) bool {
	maxRate := 1.0
	for index := range historyCount - 1 {
		maxRate = max(maxRate, computeMean(l.history[index:index+2], getEndRate))
	}
	// backlog is the wait that a server with maxRate would have built since the sample at firstIndex.
	backlog, firstIndex := 0.0, 0
	for index, counted := range l.history {
		if index > 0 && counted.endRate < maxDipShare*l.history[index-1].endRate {
			backlog, firstIndex = 0, min(index+1, historyCount-1) // The delayed operations end in the next sample.
		} else if backlog = max(backlog+counted.startRate/maxRate-1, 0); backlog == 0 {
			firstIndex = index
		}
	}
	// Latencies follow the starts by a sample, so the one at firstIndex can still be that of an earlier queue.
	firstLatency := min(l.history[firstIndex].latency, l.history[min(firstIndex+1, historyCount-1)].latency)
	rise := l.history[historyCount-1].latency - firstLatency
	return rise > minRise && backlog > minExplainedShare*rise && min(l.computeRate(1), l.computeRate(2)) >= minBusyShare*maxRate
}

// hasRisenSteadily reports whether the latency has risen between all quarters of the history. A step does so at most twice.
func (l *loadLimit) hasRisenSteadily() bool {
	var means []float64
	for quarter := range slices.Chunk(l.history[:], historyCount/4) {
		means = append(means, computeMean(quarter, getLatency))
	}
	rise := means[3] - means[0]
	return rise > minSteadyRise && min(means[1]-means[0], means[2]-means[1], means[3]-means[2]) > rise/5
}

// computeMaxLoad returns the operations per second up to which newcomers start, or +Inf.
func (l *loadLimit) computeMaxLoad(now time.Duration) float64 {
	if l.capacity == 0 {
		return math.Inf(1)
	}
	period := firstDoublingTime
	if l.hasRecurred {
		period = doublingTime
	}
	age := (now - l.saturatedAt).Seconds() / period.Seconds()
	return targetUtilization * l.capacity * (1 + age*age*age)
}

// computeRate returns the mean end rate of the latest sampleCount samples.
func (l *loadLimit) computeRate(sampleCount int) float64 {
	return computeMean(l.history[historyCount-sampleCount:], getEndRate)
}

// getLastingLatency returns the lesser of the two latest. One alone can be that of a pause.
func (l *loadLimit) getLastingLatency() float64 {
	return min(l.history[historyCount-2].latency, l.history[historyCount-1].latency)
}

// getBaseLatency returns zero before the first sample.
func (l *loadLimit) getBaseLatency() float64 {
	if slices.Contains(l.baseLatencies[:], 0) {
		return slices.Max(l.baseLatencies[:])
	}
	return slices.Min(l.baseLatencies[:])
}

func computeMean(samples []sample, getValue func(sample) float64) (mean float64) {
	for _, counted := range samples {
		mean += getValue(counted) / float64(len(samples))
	}
	return mean
}
