package ledger

import (
	"slices"
	"time"

	"github.com/dimora/playhead/client"
)

// GetSums returns the sums of this scheduler's accounts.
func (l *Ledger) GetSums() Sums { return l.own.Sums }

// SumChargedSlots returns the slots that the admitted sessions of all schedulers need.
func (l *Ledger) SumChargedSlots() float64 { return l.sumSchedulers().Charged[Workers] }

// FindLimit returns client.Status.AdmissionLimit.
func (l *Ledger) FindLimit() string {
	used := l.sumUsed()
	switch {
	case l.own.WaitingCount == 0:
		return ""
	case len(l.interrupted) == 0 &&
		!slices.ContainsFunc(l.gateways, func(listed *gateway) bool { return len(listed.waiting) > 0 && listed.hasCredit() }):
		return client.LimitGateways
	case l.IsStoreSaturated() || used[Store]/l.capacity[Store] > used[Workers]/l.capacity[Workers]:
		return client.LimitStore
	default:
		return client.LimitWorkers
	}
}

// ComputeBacklog returns the time in which all workers would encode the must work that has exceeded their capacity.
func (l *Ledger) ComputeBacklog() time.Duration {
	return time.Duration((l.sumEnteredWork() - l.encodedWork) / max(l.capacity[Workers], 1) * float64(time.Second))
}

// CountSchedulers returns the number of known schedulers, this one included.
func (l *Ledger) CountSchedulers() int { return len(l.peers) + 1 }

// RecordUncalibratedWork counts must work whose cost is a guess. It affects ComputeBacklog, but no admission.
func (l *Ledger) RecordUncalibratedWork(slotSeconds float64) {
	l.addToTotals(Totals{UncalibratedWork: slotSeconds})
}

func (l *Ledger) sumEnteredWork() float64 {
	return l.totals.MustWork[Workers] + l.totals.UncalibratedWork
}

// IsOverloaded reports whether sessions wait for capacity or have within loadPeriod, on any scheduler, or HasLastingPeak is true.
func (l *Ledger) IsOverloaded() bool {
	return l.overloadTicks > 0 || l.cooldownTicks > 0 || l.hasLastingPeak
}

// HasLastingPeak reports whether IsNearCapacity is true, and the must work of the last loadPeriod also exceeds what P4 covers.
func (l *Ledger) HasLastingPeak() bool { return l.hasLastingPeak }
