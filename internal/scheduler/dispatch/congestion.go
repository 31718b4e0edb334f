package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

// The capacity of the workers is counted in slots. That of the other roles is unknown,
// so admission follows their queueing delay. The values are chosen in journal/saturation.md.
const (
	// targetDelay is the queueing delay above which the look-ahead horizon shrinks.
	targetDelay = 100 * time.Millisecond
	// congestionDelay is the queueing delay above which no newcomer is admitted.
	congestionDelay = 300 * time.Millisecond
	// rampUpTime is the time after congestion in which the number of sessions can double.
	rampUpTime = 4 * time.Second
	// rampUpSessionCount is added to the number of sessions, so that a ramp-up can start from none.
	rampUpSessionCount = 100
	// maxHorizon is the horizon that limits no work, background work included.
	minHorizon, maxHorizon = time.Second, demand.SoonHorizon
	// horizonGain is the relative growth of the horizon in a tick without queueing delay.
	horizonGain = 0.04

	// A median needs minSampleCount publishes within maxSamplePeriod.
	minSampleCount  = 16
	maxSamplePeriod = time.Second
	// The base latency rises by baseLatencyStep a tick up to maxBaseLatency, so that a slow disk or link does not count as a queue.
	baseLatencyStep = claim.TickInterval / 100
	maxBaseLatency  = time.Second
)

// congestionState holds the limits that follow from the queueing delays of the store, the gateways and this shard.
type congestionState struct {
	publishes delayEstimator
	store     admissionRamp
	// gateways is in the order of connection.
	gateways []*gatewayCongestion
	// horizon is the slack above which work is not handed out.
	horizon time.Duration
}

type gatewayCongestion struct {
	id    GatewayID
	delay time.Duration
	ramp  admissionRamp
	// waiting holds the sessions that wait for ramp, so that they do not block those of other gateways.
	waiting minHeap[*session]
}

// delayEstimator estimates a queueing delay as the excess of the median latency over its recent minimum.
type delayEstimator struct {
	latencies                        []time.Duration
	delay, baseLatency, samplePeriod time.Duration
}

// updateDelay must be called once a tick.
func (e *delayEstimator) updateDelay() time.Duration {
	e.baseLatency, e.samplePeriod = min(e.baseLatency+baseLatencyStep, maxBaseLatency), e.samplePeriod+claim.TickInterval
	switch {
	case len(e.latencies) >= minSampleCount:
		slices.Sort(e.latencies)
		median := e.latencies[len(e.latencies)/2]
		e.baseLatency = min(e.baseLatency, median)
		e.delay = median - e.baseLatency
	case e.samplePeriod >= maxSamplePeriod:
		e.delay = 0
	default:
		return e.delay
	}
	e.latencies, e.samplePeriod = e.latencies[:0], 0
	return e.delay
}

// admissionRamp admits no session during congestion, and then at a rising
// rate, because a queue shows only after the admissions that cause it. The zero value is no limit.
type admissionRamp struct {
	// remainingTime is the time until the limit ends, and credit the number of sessions that it allows now.
	remainingTime time.Duration
	credit        float64
}

func (r *admissionRamp) hasCredit() bool { return r.remainingTime == 0 || r.credit >= 1 }

// updateCredit must be called once a tick. sessionCount is the number of sessions that are served.
func (r *admissionRamp) updateCredit(delay time.Duration, sessionCount int) {
	if delay > congestionDelay {
		r.remainingTime, r.credit = rampUpTime, 0
		return
	}
	r.remainingTime = max(r.remainingTime-claim.TickInterval, 0)
	growthRate := 2 * (rampUpTime - r.remainingTime).Seconds() / (rampUpTime.Seconds() * rampUpTime.Seconds())
	r.credit += float64(sessionCount+rampUpSessionCount) * growthRate * claim.TickInterval.Seconds()
}

// SetGatewayDelay records the queueing delay on the path through a gateway and this shard.
func (d *Dispatcher) SetGatewayDelay(gateway GatewayID, delay time.Duration) {
	if found := d.congestion.findGateway(gateway); found != nil {
		found.delay = delay
	} else {
		d.congestion.gateways = append(d.congestion.gateways, &gatewayCongestion{id: gateway, delay: delay})
	}
}

func (c *congestionState) findGateway(id GatewayID) *gatewayCongestion {
	for _, candidate := range c.gateways {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (c *congestionState) removeGateway(id GatewayID) {
	c.gateways = slices.DeleteFunc(c.gateways, func(candidate *gatewayCongestion) bool { return candidate.id == id })
}

// isBeyondHorizon reports whether work with the given slack is shed.
func (c *congestionState) isBeyondHorizon(slack time.Duration) bool {
	return c.horizon < maxHorizon && slack > c.horizon
}

func (d *Dispatcher) updateCongestion() {
	state := &d.congestion
	// Long encodes have large segments, whose transfer time varies, and their look-ahead is slow to rebuild.
	tolerance := min(time.Duration(d.costs.getUnitCost()), time.Second) / 2
	delay := state.publishes.updateDelay() - tolerance
	if d.slotCount == 0 {
		return // Without encodes, an empty queue is no evidence of capacity.
	}
	sessionCount := len(d.sessions) - d.CountWaitingSessions()
	state.store.updateCredit(delay, sessionCount)
	var gatewayDelays []time.Duration
	for _, gateway := range state.gateways {
		gatewayDelays = append(gatewayDelays, gateway.delay-tolerance)
		gateway.ramp.updateCredit(gateway.delay-tolerance, sessionCount/len(state.gateways))
		for ramp := gateway.ramp; ramp.hasCredit() && len(gateway.waiting) > 0; ramp.credit-- {
			d.admission.waiting.set(gateway.waiting[0], gateway.waiting[0].key)
		}
	}
	if len(gatewayDelays) > 0 {
		delay = max(delay, slices.Min(gatewayDelays))
	}
	growth := 1 + horizonGain*(1-float64(max(delay, 0))/float64(targetDelay))
	if delay > congestionDelay {
		growth = 0
	}
	state.horizon = min(max(time.Duration(growth*float64(state.horizon)), minHorizon), maxHorizon)
}

// isLimiting reports whether a ramp applies to the sessions of a gateway.
func (c *congestionState) isLimiting(id GatewayID) bool {
	gateway := c.findGateway(id)
	return c.store.remainingTime > 0 || gateway != nil && gateway.ramp.remainingTime > 0
}

// takeAdmissionCredit reports whether the gateway of first has room for it. If not, first moves to that gateway's queue.
func (c *congestionState) takeAdmissionCredit(first *session) bool {
	if gateway := c.findGateway(first.key.gateway); gateway != nil {
		if !gateway.ramp.hasCredit() {
			gateway.waiting.set(&first.waitingNode, first.waitingNode.key)
			return false
		}
		gateway.ramp.credit--
	}
	c.store.credit--
	return true
}

// GetHorizon returns the slack above which work is shed because of congestion.
func (d *Dispatcher) GetHorizon() time.Duration { return d.congestion.horizon }

// GetQueueingDelays returns the queueing delay of publishes, and the longest one of any gateway.
func (d *Dispatcher) GetQueueingDelays() (storeDelay, gatewayDelay time.Duration) {
	for _, gateway := range d.congestion.gateways {
		gatewayDelay = max(gatewayDelay, gateway.delay)
	}
	return d.congestion.publishes.delay, gatewayDelay
}

func (c *congestionState) recordOutcome(outcome claim.Outcome) {
	if outcome.Kind == claim.Published {
		c.publishes.latencies = append(c.publishes.latencies, outcome.PublishTime)
	}
}
