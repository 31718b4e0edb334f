package ledger

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/claim"
)

// throughput is the scheduler's own capacity, in the unit of the charges for the Store. It is known only while the
// scheduler is saturated. A delay would show a shortage too late, because look-ahead hides it for up to a minute.
type throughput struct {
	isSaturated bool
	// claimedBytes counts the output since the last tick.
	claimedBytes   float64
	bytesPerSecond average.Moving
	// admissionRate, in sessions per second, applies for limitTicks more ticks.
	admissionRate float64
	limitTicks    int
	// excessTicks counts the consecutive ticks at which the admitted sessions needed more, and had no look-ahead left.
	excessTicks int
}

// MeasureThroughput must be called once a tick, elapsed after the last call. startBytes is the output of a session's first claim.
func (l *Ledger) MeasureThroughput(elapsed time.Duration, isSaturated bool, startBytes float64) {
	t, seconds := &l.throughput, max(elapsed, claim.TickInterval/10).Seconds()
	t.bytesPerSecond.AddExponentialSample(t.claimedBytes/seconds, max(1/seconds, 1))
	t.claimedBytes, t.isSaturated = 0, isSaturated
	spareRate := t.bytesPerSecond.Mean - l.own.Charged[Store]
	if isSaturated {
		t.admissionRate, t.limitTicks = max(spareRate, 0)/max(startBytes, 1), holdTicks
	} else if t.limitTicks > 0 {
		// The rate doubles in 0.4 s. Without any limit, one tick without a queue would admit all waiting sessions.
		t.admissionRate += max(2*t.admissionRate*claim.TickInterval.Seconds(), 1)
		t.limitTicks--
	}
	if t.excessTicks++; !isSaturated || spareRate >= 0 || !l.own.IsLagging {
		t.excessTicks = 0
	} else if t.excessTicks%holdTicks == 0 {
		l.suspendAbove(l.own.Charged.Scale(max(t.bytesPerSecond.Mean/l.own.Charged[Store], l.tuning.MinKeptShare)))
	}
}

// IsSchedulerSaturated returns the last isSaturated of MeasureThroughput.
func (l *Ledger) IsSchedulerSaturated() bool { return l.throughput.isSaturated }

// computeGatewayRate returns the sessions per second that the scheduler can admit through each gateway, or +Inf.
func (l *Ledger) computeGatewayRate() float64 {
	if l.throughput.limitTicks == 0 {
		return math.Inf(1)
	}
	return l.throughput.admissionRate / float64(max(len(l.gateways), 1))
}
