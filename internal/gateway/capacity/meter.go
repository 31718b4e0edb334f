// Package capacity tells whether a resource of unknown size has capacity for another viewer, from the operations that a
// gateway has given it. Only Ingress limits operations. See journal/admission-of-originals.md.
package capacity

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/average"
)

const (
	// TickInterval is the resolution of all times.
	TickInterval = 100 * time.Millisecond
	// maxQueueDelay is the wait, beyond the base latency, that the operations of newcomers may cause.
	maxQueueDelay = 500 * time.Millisecond
	// saturationDelay is the mean wait from which a sample can show that the resource worked at its capacity.
	saturationDelay = maxQueueDelay / 2
	// The capacity is the mean rate of about capacitySpan such samples, in the latest run of at least minSaturatedCount.
	capacitySpan, minSaturatedCount = 8, 2
	// A wait of criticalDelay counts as a queue whatever its cause. It is just below the bound of recordEnd.
	criticalDelay = 900 * time.Millisecond
	// A load of surgeFactor times the earlier one explains a sudden wait.
	surgeFactor = 1.3
	// A wait that has lasted for stableCount samples, and is no queue, becomes part of the base latency.
	stableCount = 4
	// Up to maxSteadyRateShare of Meter.promptRate the load has not risen, and below maxReducedRateShare it has fallen.
	maxSteadyRateShare, maxReducedRateShare = 1.1, 0.95
	// Above minRecurrenceShare of a recently measured capacity, every lasting wait is a queue.
	minRecurrenceShare = 0.7
	// A time without ends in which minMissedCount operations would usually end is a pause.
	minMissedCount = 5
	// No operation is open during a pause of the gateway itself. Beyond maxOwnPause, that is taken for idle time.
	maxOwnPause = 2 * time.Second
	// confirmationDelay is the mean wait that shows that a load near the measured capacity is still near the true one.
	confirmationDelay = 75 * time.Millisecond
	// The base latency is the lowest mean of the last one or two basePeriods. A higher one than maxBaseLatency is a queue.
	basePeriod, maxBaseLatency = 30 * time.Second, 2 * time.Second
	// initialWindow operations may be open before any has ended. A newcomer counts as startOperationCount until its own show.
	initialWindow, startOperationCount = 32, 2
	// startTicks is the time for which those count as load, because a response starts only after its remux.
	startTicks = 5
	// A sample has at least minSampleCount operations, and lasts at least minSampleDuration.
	minSampleCount, minSampleDuration = 8, time.Second
	// loadPeriod is the time over which started operations count as the load. It covers a usual GOP.
	loadPeriod = 4 * time.Second
	// The mean of rateCount samples counts too, or each dip of the load would admit further viewers permanently.
	rateCount = 12
	// targetUtilization allows for seeks, and for the error of the measured capacity.
	targetUtilization = 0.85
	// Without further saturation, the assumed capacity grows with the cube of the time, and has doubled after doublingTime.
	// A single saturation can be a temporary loss of capacity, so firstDoublingTime applies until there is a second one.
	doublingTime, firstDoublingTime = time.Minute, 12 * time.Second
	// minKnownUtilization is the lowest reported utilization from which the capacity can be extrapolated.
	minKnownUtilization = 0.5

	tickCount, recentRateCount = int(loadPeriod / TickInterval), int(loadPeriod / minSampleDuration)
)

// State tells whether a newcomer may start.
type State uint8

// The states, best first.
const (
	// Free means that a newcomer may start now.
	Free State = iota
	// Queued means that earlier operations fill the window, as they do for moments in any burst.
	Queued
	// Full means that the load is at the measured capacity.
	Full
)

// tick counts the operations of one TickInterval. openCount covers those that started in it.
type tick struct {
	startedCount, openCount, endedCount int
	// newcomerCount is in operations, which are assumed to last for that tick.
	newcomerCount int
	// expectedCount is in operations that newcomers are about to start.
	expectedCount int
}

// Meter measures one resource. The zero value is ready, and safe for concurrent use.
type Meter struct {
	// IsLink, if set before the first call, makes every saturated sample count, also those of earlier runs.
	// The flows that share a link end together, so a few samples can have 1.8 times its rate.
	IsLink bool

	mutex  sync.Mutex
	origin time.Time
	// ticks is indexed by the number of a tick, modulo tickCount. tickNumber is that of the current one.
	ticks      [tickCount]tick
	tickNumber int

	// latestWeight is that of the latest operation.
	latestWeight int
	// The current sample has had sampleCount operations since sampleStart, with a total of sampleLatency.
	// promptCount of them have waited at most saturationDelay.
	sampleStart, sampleLatency time.Duration
	sampleCount, promptCount   int
	// rates holds the operations per second of the latest samples, the oldest first.
	rates [rateCount]float64
	// latencies holds their mean latencies in seconds.
	latencies [rateCount]float64
	// delays holds the mean waits of the two latest samples, the oldest first.
	delays [2]time.Duration
	// baseLatencies holds the lowest mean of the previous and of the current basePeriod. Zero is unknown.
	baseLatencies [2]time.Duration
	baseStart     time.Duration
	// capacity is in operations per second, or zero if the resource has not been saturated. It was last at its limit at saturatedAt.
	capacity    average.Moving
	saturatedAt time.Duration
	// hasRecurred means that the latest run of saturated samples began within doublingTime of saturatedAt.
	hasRecurred bool
	// saturatedCount is the number of consecutive samples, up to the latest, whose wait exceeds saturationDelay.
	saturatedCount int
	// peakDelay is the longest wait among those samples.
	peakDelay time.Duration
	// hasQueue means that isQueue has held for one of those samples.
	hasQueue bool
	// promptRate is the mean of rates at the latest time when their mean wait was at most half of saturationDelay, or zero.
	promptRate float64
	// delayedAt is the latest time at which saturatedCount was at least minSaturatedCount, or zero.
	delayedAt time.Duration
	// latestEnd is the time at which an operation last ended. Waits before recoveryEnd result from a pause of the resource.
	latestEnd, recoveryEnd time.Duration
	// ownDelay is the argument of SetOwnDelay.
	ownDelay time.Duration
}

// Operation is a result of StartOperation.
type Operation struct {
	startedAt time.Duration
	weight    int
}

// StartOperation counts an operation as open until EndOperation. One that the resource has refused should not be ended.
func (m *Meter) StartOperation() Operation { return m.StartWeightedOperation(1) }

// StartWeightedOperation is StartOperation for one that counts as weight operations.
func (m *Meter) StartWeightedOperation(weight int) Operation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.advanceLocked()
	m.latestWeight = weight
	m.getTick(0).startedCount += weight
	m.getTick(0).openCount += weight
	return Operation{now, weight}
}

// EndOperation ends operation. Only one with isDone counts for the latency and the rate of the resource.
func (m *Meter) EndOperation(operation Operation, isDone bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.advanceLocked()
	if age := m.tickNumber - int(operation.startedAt/TickInterval); age < tickCount {
		m.getTick(age).openCount -= operation.weight
	}
	if isDone {
		m.recordEnd(now, operation.weight, now-operation.startedAt)
	}
}

// SetOwnDelay sets the time for which requests wait for the gateway's CPU or Ingress before they start an operation.
func (m *Meter) SetOwnDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ownDelay = delay
}

// GetLastingDelay returns the lesser mean wait of the two latest samples. It is zero for an idle resource.
func (m *Meter) GetLastingDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.advanceLocked()-m.sampleStart > loadPeriod {
		return 0
	}
	return min(m.delays[0], m.delays[1])
}

// addOperation counts an operation that another node has timed.
func (m *Meter) addOperation(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordEnd(m.advanceLocked(), 1, latency)
}

// wasSaturated reports whether the resource has had a lasting wait within doublingTime.
func (m *Meter) wasSaturated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.delayedAt > 0 && m.advanceLocked()-m.delayedAt < doublingTime
}

func (m *Meter) recordEnd(now time.Duration, weight int, latency time.Duration) {
	m.getTick(0).endedCount += weight
	m.detectPause(now, weight, latency)
	// The bound keeps a few very slow operations, as of one title or worker, from looking like a queue of all.
	m.sampleLatency += time.Duration(weight) * min(latency+m.ownDelay, 2*m.getMaxLatency())
	if latency+m.ownDelay <= m.getBaseLatency()+saturationDelay {
		m.promptCount += weight
	}
	if m.sampleCount += weight; m.sampleCount >= minSampleCount && now-m.sampleStart >= minSampleDuration {
		m.endSample(now)
	}
}

// detectPause follows the end of an operation. A saturated resource keeps ending operations, whereas a paused one ends none.
// The rate at which it then catches up follows the demand, and says nothing about its capacity.
func (m *Meter) detectPause(now time.Duration, weight int, latency time.Duration) {
	gap := min(now-m.latestEnd, max(latency, maxOwnPause))
	missedCount := gap.Seconds() * computeMean(m.getRecentRates()) / float64(weight)
	if m.latestEnd = now; gap > maxQueueDelay && missedCount >= minMissedCount && m.saturatedCount == 0 {
		m.recoveryEnd = now + gap + minSaturatedCount*minSampleDuration
	}
}

func (m *Meter) endSample(now time.Duration) {
	latency, rate := m.sampleLatency/time.Duration(m.sampleCount), float64(m.sampleCount)/(now-m.sampleStart).Seconds()
	// A queue delays most operations. A paused or unreachable part of the resource delays only its own.
	areMostDelayed := m.IsLink || 2*m.promptCount < m.sampleCount || m.saturatedCount >= minSaturatedCount
	m.sampleStart, m.sampleLatency, m.sampleCount, m.promptCount = now, 0, 0, 0
	copy(m.rates[:], m.rates[1:])
	copy(m.latencies[:], m.latencies[1:])
	m.rates[rateCount-1], m.latencies[rateCount-1] = rate, latency.Seconds()
	if now-m.baseStart >= basePeriod {
		m.baseLatencies, m.baseStart = [...]time.Duration{m.baseLatencies[1], 0}, now
	}
	if m.baseLatencies[1] == 0 || latency < m.baseLatencies[1] {
		m.baseLatencies[1] = max(latency, 1)
	}
	if max(latency.Seconds(), computeMean(m.latencies[:])) <= (m.getBaseLatency() + saturationDelay/2).Seconds() {
		m.promptRate = computeMean(m.rates[:])
	}
	if m.delays = [...]time.Duration{m.delays[1], latency - m.getBaseLatency()}; now >= m.recoveryEnd && areMostDelayed {
		m.updateCapacity(now, m.delays[1])
	} else {
		m.updateCapacity(now, 0)
	}
}

// updateCapacity follows a sample whose operations have waited for delay. One saturated sample can be a pause of the resource.
func (m *Meter) updateCapacity(now, delay time.Duration) {
	if m.saturatedCount++; delay <= saturationDelay {
		m.saturatedCount, m.peakDelay, m.hasQueue = 0, 0, false
	}
	switch rate := m.rates[rateCount-1]; {
	case m.saturatedCount >= minSaturatedCount:
		m.delayedAt = now
		m.addDelayedSample(now, delay)
	case m.capacity.Mean == 0:
	// A fault can leave a slightly higher latency, which would confirm the limit of its stall for as long as it lasts.
	case (m.hasRecurred || m.IsLink) && delay > confirmationDelay && rate > targetUtilization*m.capacity.Mean:
		m.saturatedAt = now
	case m.IsLink:
		m.capacity.Mean = max(m.capacity.Mean, computeMean(m.getRecentRates()))
	case computeMean(m.getRecentRates()) > m.capacity.Mean: // The loss of capacity was temporary.
		m.capacity = average.Moving{}
	}
	m.peakDelay = max(m.peakDelay, delay)
}

// addDelayedSample follows a lasting wait, which is either a queue or a higher latency that no refusal would lower.
// See journal/delay-or-queue.md.
func (m *Meter) addDelayedSample(now, delay time.Duration) {
	var startedCount int
	for _, counted := range m.ticks {
		startedCount += counted.startedCount
	}
	load := float64(startedCount) / loadPeriod.Seconds()
	isRecurrence := m.capacity.Mean > 0 && now-m.saturatedAt <= doublingTime && load > minRecurrenceShare*m.capacity.Mean
	switch {
	case !m.hasQueue && (isRecurrence || m.isQueue(load, delay)):
		if m.hasQueue = true; isRecurrence {
			m.promptRate = 0 // Admission keeps a saturated resource near its capacity, where a queue can stay constant.
		}
		m.addSaturatedSample(now, delay, true)
	case m.isStable(delay):
		base := time.Duration(computeMean(m.latencies[rateCount-stableCount:]) * float64(time.Second))
		m.baseLatencies, m.baseStart = [...]time.Duration{base, base}, now
		m.capacity, m.saturatedCount, m.hasQueue = average.Moving{}, 0, false
	case m.hasQueue:
		m.addSaturatedSample(now, delay, false)
	}
}

// isQueue reports whether delay threatens the viewers' deadlines, follows a surge of load, or keeps growing.
func (m *Meter) isQueue(load float64, delay time.Duration) bool {
	isCritical := min(m.delays[0], delay) >= criticalDelay || m.getBaseLatency()+delay > maxBaseLatency
	isSurge := load > surgeFactor*computeMean(m.rates[:rateCount-recentRateCount])
	hasGrown := isGrowing(m.latencies[:], 1) || isGrowing(m.latencies[:], rateCount/4)
	return m.IsLink || m.ownDelay > confirmationDelay || isCritical || isSurge ||
		hasGrown && (delay > maxQueueDelay || load > maxSteadyRateShare*m.promptRate)
}

// isStable reports whether delay is constant, at a rate that has had no wait before. After hasQueue it needs more evidence.
func (m *Meter) isStable(delay time.Duration) bool {
	count, maxRise, isRateKnown := stableCount, delay.Seconds()/16, computeMean(m.rates[:]) < maxSteadyRateShare*m.promptRate
	if m.hasQueue {
		count, maxRise = 2*stableCount, delay.Seconds()/10
		isRateKnown = computeMean(m.rates[rateCount-count:]) < maxReducedRateShare*m.promptRate
	}
	recent := m.latencies[rateCount-count:]
	rise := computeMean(recent[count/2:]) - computeMean(recent[:count/2])
	return m.saturatedCount >= count && isRateKnown && rise < maxRise && rise > -delay.Seconds()/4 &&
		delay < criticalDelay && !m.IsLink && m.ownDelay <= confirmationDelay
}

// isGrowing reports whether the mean of span latencies has risen three times, to above all earlier latencies.
// A step raises it at most twice.
func isGrowing(latencies []float64, span int) bool {
	var means [4]float64
	start := len(latencies) - len(means)*span
	for index := range means {
		means[index] = computeMean(latencies[start+index*span:][:span])
	}
	rise := means[3] - means[0]
	return means[3]-slices.Max(latencies[:start+span]) > saturationDelay.Seconds()/2 &&
		means[1]-means[0] > rise/10 && means[2]-means[1] > rise/10 && means[3]-means[2] > rise/5
}

func (m *Meter) addSaturatedSample(now, delay time.Duration, isFirst bool) {
	if isFirst {
		m.hasRecurred = m.capacity.Mean > 0 && now-m.saturatedAt <= doublingTime
	}
	// A queue can grow because the resource has stalled, so only the samples from its peak on show the capacity.
	isPeak := delay > m.peakDelay && !m.IsLink
	if isPeak || isFirst && (!m.IsLink || !m.hasRecurred) {
		m.capacity = average.Moving{}
	}
	if isFirst && !isPeak {
		m.capacity.AddSample(m.rates[rateCount-2], capacitySpan)
	}
	m.capacity.AddSample(m.rates[rateCount-1], capacitySpan)
	m.saturatedAt = now
}

func (m *Meter) getRecentRates() []float64 { return m.rates[rateCount-recentRateCount:] }

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func (m *Meter) getBaseLatency() time.Duration {
	base := maxBaseLatency
	for _, latency := range m.baseLatencies {
		if latency > 0 {
			base = min(base, latency)
		}
	}
	return base
}

// getMaxLatency allows a slow resource half of its base latency, because its open operations vary by more than maxQueueDelay.
func (m *Meter) getMaxLatency() time.Duration {
	base := m.getBaseLatency()
	return base + max(maxQueueDelay, base/2)
}

// getTick returns the tick that is age ticks before the current one.
func (m *Meter) getTick(age int) *tick { return &m.ticks[(m.tickNumber-age+tickCount)%tickCount] }

// advanceLocked returns the time since origin, and makes its tick the current one.
func (m *Meter) advanceLocked() time.Duration {
	if m.origin.IsZero() {
		m.origin = time.Now().Add(-minSampleDuration) // The first sample then ends before a burst has built a queue.
	}
	now := time.Since(m.origin)
	for m.tickNumber = max(m.tickNumber, int(now/TickInterval)-tickCount); m.tickNumber < int(now/TickInterval); {
		m.tickNumber++
		*m.getTick(0) = tick{}
	}
	return now
}

// GetState returns the state for a newcomer. utilization is what the owner of the resource has counted, or zero.
func (m *Meter) GetState(utilization float64) State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeStateLocked(utilization)
}

// AdmitNewcomer is GetState, and counts the first operations of a newcomer if the result is Free.
func (m *Meter) AdmitNewcomer(utilization float64) State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.computeStateLocked(utilization)
	if state == Free {
		m.getTick(0).newcomerCount += startOperationCount
		m.getTick(0).expectedCount += startOperationCount
	}
	return state
}

// ExpectNewcomer counts the first operations of a newcomer as load. Unlike AdmitNewcomer, it does not pace a burst.
func (m *Meter) ExpectNewcomer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked()
	m.getTick(0).expectedCount += startOperationCount * m.latestWeight
}

func (m *Meter) computeStateLocked(utilization float64) State {
	now, windowTicks := m.advanceLocked(), int(m.getMaxLatency()/TickInterval)
	openCount := m.getTick(0).newcomerCount
	var startedCount, endedCount, newcomerCount int
	for age := range tickCount {
		counted := m.getTick(age)
		if startedCount += counted.startedCount; age <= 2*windowTicks {
			openCount += counted.openCount
		}
		if age < startTicks {
			startedCount += counted.expectedCount
		}
		if age > 0 && age <= windowTicks {
			endedCount, newcomerCount = endedCount+counted.endedCount, newcomerCount+counted.newcomerCount
		}
	}
	load := max(float64(startedCount)/loadPeriod.Seconds(), computeMean(m.rates[:]))
	isExhausted := utilization >= 1 || m.hasQueue || load > m.computeMaxRate(now, utilization)
	switch {
	// A few viewers fit on any resource, so its load then has another cause, such as a scan.
	case isExhausted && startedCount > minSampleCount:
		return Full
	case m.ownDelay > confirmationDelay && startedCount > minSampleCount:
		return Queued
	// By Little's law, no more operations are open than end within their latency. Newcomers may need none of their own.
	case openCount >= max(endedCount, newcomerCount, initialWindow):
		return Queued
	default:
		return Free
	}
}

// computeMaxRate returns the operations per second up to which newcomers start, or +Inf.
func (m *Meter) computeMaxRate(now time.Duration, utilization float64) float64 {
	maxRate, period := math.Inf(1), firstDoublingTime
	if m.hasRecurred {
		period = doublingTime
	}
	if age := (now - m.saturatedAt).Seconds() / period.Seconds(); m.capacity.Mean > 0 {
		maxRate = targetUtilization * m.capacity.Mean * (1 + age*age*age)
	}
	if utilization > minKnownUtilization {
		maxRate = min(maxRate, max(computeMean(m.getRecentRates()), initialWindow/loadPeriod.Seconds())/utilization)
	}
	return maxRate
}
