package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/demand"
)

func (l *Ledger) admitWaitingAccounts() {
	for len(l.interrupted) > 0 && (l.overloadTicks == 0 || l.isWithinCapacity(l.sumSchedulers().Charged)) {
		l.admitAccount(l.interrupted[0].Value)
	}
	for {
		free := l.ComputeFreeCapacity()
		next, isEligible := l.findNextAccount(free)
		l.updateTicket(next, isEligible)
		switch {
		case next == nil:
			return
		case l.overloadTicks == 0 || isEligible && l.isWithinShare(next, free):
			l.admitAccount(next)
		case next.charge.sumLoads().isWithin(free) || !l.displaceFor(next):
			return
		}
	}
}

// findNextAccount returns the first waiting account that fits into free or may block the queue, or else the first of all.
func (l *Ledger) findNextAccount(free Load) (next *Account, isEligible bool) {
	limit := free.Max(l.capacity.Scale(l.tuning.MaxBlockingShare))
	canBeNext := func(candidate *Account) bool { return candidate.charge.sumLoads().isWithin(limit) }
	first := l.findFirstAccount(1, func(*Account) bool { return true })
	if first == nil || canBeNext(first) || l.isIdle() {
		return first, first != nil
	}
	if next = l.findFirstAccount(math.MaxInt, canBeNext); next == nil {
		return first, false
	}
	return next, true
}

// findFirstAccount searches the first nodeCount nodes of the queue of each gateway that has credit.
func (l *Ledger) findFirstAccount(nodeCount int, isMatch func(*Account) bool) (first *Account) {
	for _, listed := range l.gateways {
		for _, node := range listed.waiting[:min(len(listed.waiting), nodeCount)] {
			if listed.hasCredit() && (first == nil || node.Key < first.node.Key) && isMatch(node.Value) {
				first = node.Value
			}
		}
	}
	return first
}

// isIdle reports whether a session is admitted even if it exceeds the whole capacity.
func (l *Ledger) isIdle() bool {
	return !l.isLoadUnknown && l.capacity[Workers] > 0 && l.findPeakUse().isWithin(l.capacity.Scale(1-l.tuning.TargetUtilization))
}

// isWithinShare divides free among the schedulers in proportion to their waiting sessions. It assumes that the others
// have used their shares as this one has within relayTicks. The scheduler whose turn it is may round its share up.
func (l *Ledger) isWithinShare(next *Account, free Load) bool {
	needed := next.charge.sumLoads()
	unrelayed := l.own.Totals.Admitted.subtract(l.history.getSample(relayTicks).ownAdmitted).Max(Load{})
	hasTurn := l.hasTurn()
	if !hasTurn {
		unrelayed = unrelayed.Add(needed)
	}
	othersPerOwn := float64(l.sumSchedulers().WaitingCount)/float64(l.own.WaitingCount) - 1
	return needed.Add(unrelayed.Scale(othersPerOwn)).isWithin(free) || hasTurn && l.isIdle()
}

// updateTicket numbers the first waiting sessions of all schedulers as in Lamport's bakery algorithm. With
// waiting times instead, two schedulers could each find its own longer than the other's delayed report.
func (l *Ledger) updateTicket(next *Account, isEligible bool) {
	if !isEligible {
		l.ticketHolder, l.own.Ticket = nil, 0
		return
	}
	if l.ticketHolder == nil || l.ticketHolder.state == demand.Admitted {
		l.own.Ticket, l.ticketTick = 1, l.history.sampleCount
		for index := range l.peers {
			l.own.Ticket = max(l.own.Ticket, l.peers[index].Ticket+1)
		}
	}
	l.ticketHolder, l.own.ClientDelay = next, l.computeClientDelay(next)
}

func (l *Ledger) hasTurn() bool {
	return !slices.ContainsFunc(l.peers, func(peer Balance) bool {
		order := cmp.Or(
			cmp.Compare(peer.ClientDelay, l.own.ClientDelay), cmp.Compare(peer.Ticket, l.own.Ticket),
			cmp.Compare(peer.SchedulerID, l.own.SchedulerID))
		return l.history.sampleCount-l.ticketTick < relayTicks || peer.Ticket != 0 && order < 0
	})
}
