// Package capacity tells whether a resource of unknown size has capacity for another viewer, from the operations that the
// gateways have given it. Only Ingress limits operations. See journal/admission-of-originals.md.
package capacity

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

const (
	// TickInterval is the resolution of all times.
	TickInterval = 100 * time.Millisecond
	// maxQueueDelay is the wait, beyond the base latency, that a burst of newcomers may cause.
	maxQueueDelay = 400 * time.Millisecond
	// maxOwnDelay is the argument of SetOwnDelay above which no newcomer starts.
	maxOwnDelay = 150 * time.Millisecond
	// maxLatency bounds each latency, so that a few very slow operations, as of one title or worker, do not outweigh the others.
	maxLatency = 3 * time.Second
	// During a longer wait, operations may start at maxPaceShare of the rate at which they end, plus its standard deviation.
	maxPaceShare = 1.1
	// Before any operation has ended, initialWindow may be open on all gateways together, but minWindow on each.
	initialWindow, minWindow = 32, 8
	// A newcomer counts as startOperationCount operations until its own show.
	startOperationCount = 2
	// startTicks is the time for which those count as load, because a response starts only after its remux.
	startTicks = 5
	// A sample has at least minSampleCount operations, and lasts at least sampleTicks.
	minSampleCount, sampleTicks = 8, int(time.Second / TickInterval)
	// loadPeriod is the time over which started operations count as the load. It covers a usual GOP.
	loadPeriod = 4 * time.Second
	// After peerTimeout without SetPeers, each of the other gateways is assumed to have the usage of this one.
	peerTimeout = time.Second
	// A few viewers fit on any resource. Up to minLoad, its saturation has another cause, such as a scan.
	minLoad = 2
	// minKnownUtilization is the lowest reported utilization from which the capacity can be extrapolated.
	minKnownUtilization = 0.5

	loadTicks = int(loadPeriod / TickInterval)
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
	startedCount, openCount, endedCount, retriedCount, abandonedCount int
	latencySum                                                        time.Duration
	// newcomerCount is in operations, which are assumed to last for that tick.
	newcomerCount int
	// expectedCount is in operations that newcomers are about to start.
	expectedCount int
}

// Meter measures one resource. The zero value is ready, and safe for concurrent use.
type Meter struct {
	// IsLink, if set before the first call, means that every wait of an operation is a queue.
	IsLink bool

	mutex  sync.Mutex
	origin time.Time
	// ticks is indexed by the number of a tick, modulo loadTicks. tickNumber is that of the current one.
	ticks      [loadTicks]tick
	tickNumber int
	// latestWeight is that of the latest operation.
	latestWeight int
	// peers is the argument of SetPeers at peersSetAt.
	peers      demand.Usage
	peersSetAt time.Duration
	// pending is the sum of the usage of all gateways in pendingSeconds, which has too few operations for a sample.
	pending        demand.Usage
	pendingSeconds float64
	// limit applies to the load of all gateways. ownLimit applies to this one's, and follows ownDelay.
	limit, ownLimit loadLimit
	ownDelay        time.Duration
}

// Operation is a result of StartOperation.
type Operation struct {
	startedAt time.Duration
	weight    int
}

// StartOperation counts an operation as open until EndOperation.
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
	if age := m.tickNumber - int(operation.startedAt/TickInterval); age < loadTicks {
		m.getTick(age).openCount -= operation.weight
	}
	if !isDone {
		m.getTick(0).abandonedCount += operation.weight
		return
	}
	m.recordEnd(now, operation.weight, now-operation.startedAt)
}

// addOperation counts an operation that has just ended, and that was not expected to.
func (m *Meter) addOperation(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordEnd(m.advanceLocked(), 1, latency)
	m.getTick(0).startedCount++
}

func (m *Meter) recordEnd(now time.Duration, weight int, latency time.Duration) {
	latency = min(latency, maxLatency)
	m.getTick(0).endedCount += weight
	m.getTick(0).latencySum += time.Duration(weight) * latency
	if m.limit.getBaseLatency() == 0 { // A burst builds a queue before the first sample ends.
		m.limit.setFirstLatency(now, latency.Seconds())
	}
}

// addRetry records that an operation which has just ended was refused at first.
func (m *Meter) addRetry() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked()
	m.getTick(0).retriedCount++
}

// SetOwnDelay sets the time for which requests wait for the gateway's CPU or Ingress before they start an operation.
func (m *Meter) SetOwnDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked()
	m.ownDelay = delay
}

// GetUsage returns what this gateway contributes to SetPeers of the others that share the resource.
func (m *Meter) GetUsage() (demand.Usage, demand.CapacityEstimate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.advanceLocked()
	return m.computeUsage(), m.limit.getEstimate(now)
}

// SetPeers sets the total usage of the other gateways. A meter without any sample also takes estimate, because it
// would otherwise admit newcomers to a full resource until that has a queue again.
func (m *Meter) SetPeers(peers demand.Usage, estimate demand.CapacityEstimate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.peers, m.peersSetAt = peers, m.advanceLocked(); m.limit.getBaseLatency() == 0 {
		m.limit.setEstimate(m.peersSetAt, estimate)
	} else {
		m.limit.joinSaturation(m.peersSetAt, estimate)
	}
}

// GetLastingDelay returns the lesser mean wait of the two latest samples. It is zero for an idle resource.
func (m *Meter) GetLastingDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.advanceLocked(); m.pendingSeconds >= loadPeriod.Seconds() {
		return 0
	}
	return time.Duration((m.limit.getLastingLatency() - m.limit.getBaseLatency()) * float64(time.Second))
}

// getTick returns the tick that is age ticks before the current one.
func (m *Meter) getTick(age int) *tick { return &m.ticks[(m.tickNumber-age+loadTicks)%loadTicks] }

// advanceLocked returns the time since origin, and makes its tick the current one.
func (m *Meter) advanceLocked() time.Duration {
	if m.origin.IsZero() {
		m.origin, m.limit.isWaitQueue, m.ownLimit.isWaitQueue = time.Now(), m.IsLink, true
	}
	now := time.Since(m.origin)
	for m.tickNumber = max(m.tickNumber, int(now/TickInterval)-2*loadTicks); m.tickNumber < int(now/TickInterval); {
		m.tickNumber++
		if *m.getTick(0) = (tick{}); m.tickNumber%sampleTicks == 0 {
			m.endSecond(time.Duration(m.tickNumber) * TickInterval)
		}
	}
	return now
}

func (m *Meter) endSecond(now time.Duration) {
	own := m.computeUsage()
	m.ownLimit.addSample(now, sample{startRate: own.StartRate, endRate: own.EndRate, latency: m.ownDelay.Seconds()})
	m.pending, m.pendingSeconds = m.pending.AddScaled(m.addPeers(now, own), 1), m.pendingSeconds+1
	if m.pending.EndRate >= minSampleCount {
		mean := demand.Usage{}.AddScaled(m.pending, 1/m.pendingSeconds)
		m.limit.addSample(now, sample{mean.StartRate, mean.EndRate, mean.RetriedRate, mean.LatencySum / mean.EndRate})
		m.pending, m.pendingSeconds = demand.Usage{}, 0
	}
}

func (m *Meter) computeUsage() demand.Usage {
	usage := demand.Usage{GatewayCount: 1}
	for age := range loadTicks {
		counted := m.getTick(age)
		if usage.Load += float64(counted.startedCount) / loadPeriod.Seconds(); age > 0 && age <= sampleTicks {
			usage.StartRate += float64(counted.startedCount - counted.abandonedCount)
			usage.EndRate += float64(counted.endedCount)
			usage.RetriedRate += float64(counted.retriedCount)
			usage.LatencySum += counted.latencySum.Seconds()
		}
	}
	return usage
}

// addPeers returns the usage of all gateways.
func (m *Meter) addPeers(now time.Duration, own demand.Usage) demand.Usage {
	if now-m.peersSetAt > peerTimeout {
		return own.AddScaled(own, m.peers.GatewayCount)
	}
	return own.AddScaled(m.peers, 1)
}

// GetState returns the state for a newcomer. utilization is what the owner of the resource has counted, or zero.
func (m *Meter) GetState(utilization float64) State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeStateLocked(utilization)
}

// IsGatewayLimiting reports whether newcomers wait because of SetOwnDelay, which other gateways do not share.
func (m *Meter) IsGatewayLimiting() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeOwnState(m.advanceLocked()) != Free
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
	now := m.advanceLocked()
	total := m.addPeers(now, m.computeUsage())
	expectedCount := total.GatewayCount * m.countExpected() // The other gateways may be admitting as many newcomers.
	total.Load, total.StartRate = total.Load+expectedCount/loadPeriod.Seconds(), total.StartRate+expectedCount
	maxLoad, rate := m.limit.computeMaxLoad(now), max(m.limit.computeRate(3), m.limit.meanRate)
	if utilization > minKnownUtilization {
		maxLoad = min(maxLoad, max(rate, initialWindow/loadPeriod.Seconds())/utilization)
	}
	if total.Load > minLoad && (utilization >= 1 || max(total.Load, m.limit.meanRate) > maxLoad) {
		return Full
	} else if state := m.computeOwnState(now); state != Free {
		return state
	} else if total.Load > minLoad && total.StartRate > m.limit.computeMaxLoad(now)/targetUtilization {
		return Queued // The load shows a burst only over loadPeriod.
	}
	// If a wait is a queue, this pace makes it grow, which sets a limit. Any other wait delays no steady arrivals.
	if m.hasWindow() || !m.IsLink && !m.isStalled() && total.StartRate < maxPaceShare*rate+math.Sqrt(rate) {
		return Free
	}
	return Queued
}

func (m *Meter) computeOwnState(now time.Duration) State {
	switch load := m.computeUsage().Load + m.countExpected()/loadPeriod.Seconds(); {
	case load <= minLoad:
		return Free
	case max(load, m.ownLimit.meanRate) > m.ownLimit.computeMaxLoad(now):
		return Full
	case m.ownDelay > maxOwnDelay:
		return Queued
	default:
		return Free
	}
}

// countExpected returns the operations that recent newcomers are about to start.
func (m *Meter) countExpected() (count float64) {
	for age := range startTicks {
		count += float64(m.getTick(age).expectedCount)
	}
	return count
}

// hasWindow reports whether the open operations end within maxQueueDelay beyond the base latency, by Little's law.
func (m *Meter) hasWindow() bool {
	// The open operations of a slow resource vary by more than maxQueueDelay.
	base := min(cmp.Or(m.limit.getBaseLatency(), criticalLatency), criticalLatency)
	windowTicks := int((base + max(maxQueueDelay.Seconds(), base/2)) / TickInterval.Seconds())
	openCount := m.getTick(0).newcomerCount
	var endedCount, newcomerCount int
	for age := range min(2*windowTicks+1, loadTicks) {
		counted := m.getTick(age)
		if openCount += counted.openCount; age > 0 && age <= windowTicks {
			endedCount, newcomerCount = endedCount+counted.endedCount, newcomerCount+counted.newcomerCount
		}
	}
	// Newcomers may need no operations of their own.
	return openCount < max(endedCount, newcomerCount, initialWindow/(1+int(m.peers.GatewayCount)), minWindow)
}

// isStalled reports whether the open operations need more than criticalLatency. A paused resource gives no sample.
func (m *Meter) isStalled() bool {
	var openCount, endedCount int
	for _, counted := range &m.ticks {
		openCount, endedCount = openCount+counted.openCount, endedCount+counted.endedCount
	}
	return float64(openCount) > criticalLatency*float64(endedCount)/loadPeriod.Seconds()
}
