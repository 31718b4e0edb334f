package ledger

import "github.com/dimora/playhead/internal/claim"

// The margins of an overload assume that a session stays. For brief sessions they admit fewer than the workers can
// serve, so a queue would last at any load above that rate. journal/bugs/brief-viewers-sustain-overload.md has the measurements.

func (l *Ledger) detectBriefSessions() {
	// Fewer sessions can all end by chance.
	minSlots := l.tuning.ErrorSessionCount * l.estimateError()
	l.briefTicks = max(l.briefTicks-1, 0)
	if l.history.hasFullTurnover(recentPeriod, minSlots) || l.history.hasFullTurnover(loadPeriod, minSlots) {
		l.briefTicks = int(recentPeriod / claim.TickInterval)
	}
}

// measureClusterTurnover lets a scheduler without admissions see that sessions are brief. The look-ahead of the others' would
// otherwise starve it. It counts admissions only under a lasting overload, when no scheduler revokes any.
func (l *Ledger) measureClusterTurnover(sums Sums) turnover {
	previous := l.history.getSample(0)
	measured := turnover{chargedSlots: sums.Charged[Workers], admittedSlots: previous.turnovers[1].admittedSlots}
	if l.overloadTicks == holdTicks {
		measured.admittedSlots += l.totals.Admitted[Workers] - previous.totals.Admitted[Workers]
	}
	return measured
}

// computeCapacityForBriefSessions has no margins, because departures soon correct an excess. The backlog paces the
// admissions: most of such a session's work is its first must window, and its look-ahead can lag without a stall.
func (l *Ledger) computeCapacityForBriefSessions() Load {
	if l.ComputeBacklog() > l.tuning.MaxBriefBacklog || l.conditions.HasQueuedMustWork {
		return Load{}
	}
	return l.capacity.Scale(l.tuning.TargetUtilization).subtract(l.sumSchedulers().Charged)
}
