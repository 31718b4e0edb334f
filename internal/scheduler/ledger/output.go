package ledger

import (
	"math"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

// AccrueOutputCredit must be called once a tick. It gives the scheduler the bytes that its
// sessions are charged, and an equal part of the rest of storeRate, which can be +Inf.
func (l *Ledger) AccrueOutputCredit(storeRate float64, isStoreQueueing bool) {
	if l.storeQueueTicks = max(l.storeQueueTicks-1, 0); isStoreQueueing {
		l.storeQueueTicks = holdTicks
	}
	if math.IsInf(storeRate, 1) {
		l.outputCredit, l.isOutputBlocked = storeRate, false
		return
	}
	sums, rate := l.sumSchedulers(), storeRate
	if spare := rate - sums.Charged[Store]; spare >= 0 {
		rate = l.own.Charged[Store] + spare/float64(len(l.peers)+1)
	} else {
		rate *= l.own.Charged[Store] / sums.Charged[Store]
	}
	tickBytes := rate * claim.TickInterval.Seconds()
	l.outputCredit = max(min(l.outputCredit+tickBytes, tickBytes*float64(relayTicks)), -rate*demand.MustDeadline.Seconds())
	l.isOutputBlocked = isStoreQueueing && l.outputCredit < -rate*1.5
}

// RecordOutput counts the bytes that a claim will publish. byteCount is negative for those that it no longer will.
func (l *Ledger) RecordOutput(byteCount float64) {
	l.outputCredit -= byteCount
	l.throughput.claimedBytes += byteCount
}

// HasOutputCredit reports whether the cluster can take the output of work that is not urgent.
func (l *Ledger) HasOutputCredit() bool { return l.outputCredit >= 0 }

// IsOutputBlocked reports whether urgent work waits too. It then stays in order, and can be cancelled.
func (l *Ledger) IsOutputBlocked() bool { return l.isOutputBlocked }

// IsStoreSaturated reports whether publishes have queued within holdTicks.
func (l *Ledger) IsStoreSaturated() bool { return l.storeQueueTicks > 0 }
