// Package ledger decides which sessions get work. Each session has an Account, which is charged
// the sustained work that it adds, and each scheduler knows the Balance of the others.
//
// While the offered load is one that the cluster must or can serve, every session is admitted on
// arrival. Otherwise the ledger is overloaded: newcomers wait until their charge fits into the
// scheduler's share of the free capacity. journal/admission-ledger.md has the measurement behind each rule.
//
// A Ledger is deterministic, has no I/O or clock, and is not safe for concurrent use.
package ledger

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/scheduler/tuning"
	"github.com/dimora/playhead/internal/segment"
)

// Ledger is the backpressure of one scheduler.
type Ledger struct {
	tuning   *tuning.Tuning
	own      Balance
	peers    []Balance
	gateways []*gateway
	// totals covers all schedulers, also those that have failed.
	totals     Totals
	history    history
	conditions Conditions
	// capacity and peakUsedLessAdmitted are the results of history.findPeaks.
	capacity, peakUsedLessAdmitted Load
	peakSlotsLessAdmitted          float64
	// drainedWork is the part of totals.MustWork that a queue which is served at PromisedLoad would have finished.
	drainedWork Load
	// encodedWork is the same in slot seconds, for a queue that all slots serve.
	encodedWork float64
	// overloadTicks rises up to holdTicks while the offered load is too high, and falls otherwise.
	overloadTicks int
	// cooldownTicks counts down from loadPeriod after overloadTicks was at holdTicks.
	cooldownTicks                 int
	isLoadUnknown, isNearCapacity bool
	// isOvercommitted and hasLastingPeak can be true while no session waits.
	isOvercommitted, hasLastingPeak bool
	// hasPreroll means that any Charge has had HasPreroll, so that even settled charges can be too low.
	hasPreroll bool
	// briefTicks counts down from recentPeriod after the admitted sessions were brief.
	briefTicks int
	// unrevokedSlots is own.Totals.Admitted without the admissions that were revoked.
	unrevokedSlots float64
	// excessTicks counts the consecutive ticks at which the admitted sessions alone were an overload.
	excessTicks int
	keptShare   float64
	// outputCredit is the number of bytes that the scheduler may still claim for work that is not urgent.
	outputCredit    float64
	isOutputBlocked bool
	// storeQueueTicks counts down from holdTicks after publishes have queued.
	storeQueueTicks int
	throughput      throughput

	// ticketHolder has had own.Ticket since tick number ticketTick.
	ticketHolder *Account
	ticketTick   int
	// interrupted holds the waiting sessions that have played.
	interrupted timeheap.Heap[*Account]
	// provisional holds the sessions that were admitted while there was no overload, the latest first.
	provisional    timeheap.Heap[*Account]
	clients        map[uint64]*clientEntry
	largestClients timeheap.Heap[*clientEntry]
}

// New returns a ledger without capacity. schedulerID is Balance.SchedulerID.
func New(schedulerID uint64, tuned *tuning.Tuning) *Ledger {
	return &Ledger{
		own: Balance{SchedulerID: schedulerID}, clients: map[uint64]*clientEntry{}, capacity: Load{Store: math.Inf(1)},
		outputCredit: math.Inf(1), tuning: tuned,
	}
}

// RecordMustWork counts work that enters a must window for the first time. seekWork is what it costs beyond the charges.
func (l *Ledger) RecordMustWork(work, seekWork Load) {
	l.addToTotals(Totals{MustWork: work, SeekWork: seekWork})
}

// Conditions is what a scheduler measures of the cluster.
type Conditions struct {
	Capacity Load
	// SegmentCost is the encode time of a typical video segment. Its longest part takes about half of that.
	SegmentCost time.Duration
	// IsLagging means that the queue has no slack left. Short claims and parts then cost more than the charges say.
	IsLagging bool
	// HasQueuedMustWork means that a must segment has waited a third of its deadline for a claim.
	HasQueuedMustWork bool
	// IdleSlotCount excludes background work, which also serves the admitted sessions.
	IdleSlotCount int
	// OverrunSlots is load that the charges omit, as an unfinished encode has shown.
	OverrunSlots float64
}

// Tick must be called every claim.TickInterval.
func (l *Ledger) Tick(conditions Conditions) {
	l.conditions, l.own.IsLagging = conditions, conditions.IsLagging || l.isOutputBlocked
	sums, capacity := l.sumSchedulers(), conditions.Capacity
	if capacity[Workers] == 0 && !l.HasHadCapacity() {
		return // Sessions that arrive before the first worker are no overload.
	}
	l.history.addSample(sample{
		totals: l.totals, used: sums.Charged.Add(sums.Reserved), capacity: capacity, ownAdmitted: l.own.Totals.Admitted,
		measuredSlots: capacity[Workers] - float64(conditions.IdleSlotCount),
		turnovers:     [...]turnover{{l.own.Charged[Workers], l.unrevokedSlots}, l.measureClusterTurnover(sums)},
	})
	l.capacity, l.peakUsedLessAdmitted = l.history.findPeaks()
	l.peakSlotsLessAdmitted = l.history.findMeasuredPeak()
	l.detectBriefSessions()
	l.isNearCapacity = sums.Charged[Workers] > l.tuning.PromisedLoad*l.capacity[Workers]
	l.hasLastingPeak = l.isNearCapacity &&
		l.history.computeRates(l.totals, loadPeriod).MustWork[Workers] > l.tuning.PromisedLoad*l.capacity[Workers]
	l.isLoadUnknown = l.isLoadUnknown && l.history.sampleCount < 2*holdTicks
	for resource, drained := range l.drainedWork.Add(l.capacity.Scale(l.tuning.PromisedLoad * claim.TickInterval.Seconds())) {
		l.drainedWork[resource] = min(drained, l.totals.MustWork[resource])
	}
	l.encodedWork = min(l.encodedWork+l.capacity[Workers]*claim.TickInterval.Seconds(), l.sumEnteredWork())
	l.tickGateways()
	isOverloaded := l.isLoadUnknown || !l.canServeAll(sums)
	if isOverloaded {
		l.revokeProvisionalAdmissions()
	}
	// A few seeks can exceed the capacity of a small cluster, whose sessions still fit.
	charged := l.sumSchedulers().Charged
	l.isOvercommitted = isOverloaded && !l.isWithinCapacity(charged) && !charged.isWithin(l.capacity.Scale(l.tuning.PromisedLoad))
	if isOverloaded && l.sumSchedulers().WaitingCount > 0 {
		l.overloadTicks = min(l.overloadTicks+1, holdTicks)
	} else {
		l.overloadTicks = max(l.overloadTicks-1, 0)
	}
	if l.cooldownTicks = max(l.cooldownTicks-1, 0); l.overloadTicks == holdTicks {
		l.cooldownTicks = int(loadPeriod / claim.TickInterval)
	}
	l.suspendExcess(sums.Charged)
	l.admitWaitingAccounts()
}

// IsNearCapacity reports whether the admitted sessions needed more slots than P4 covers at the last Tick.
func (l *Ledger) IsNearCapacity() bool { return l.isNearCapacity }

// IsOvercommitted reports whether the admitted sessions exceeded a capacity at the last Tick, except in a peak that P4 covers.
func (l *Ledger) IsOvercommitted() bool { return l.isOvercommitted }

// HasHadCapacity reports whether any Tick has had a slot.
func (l *Ledger) HasHadCapacity() bool { return l.history.sampleCount > 0 }

// canServeAll reports whether all sessions of sums can play: either their load fits,
// or the must work so far is within the conditions of P4, and so may be a short peak.
func (l *Ledger) canServeAll(sums Sums) bool {
	offered := sums.Charged.Add(sums.Waiting)
	maxError := min(l.estimateError(), offered[Workers]/2)
	possible := offered.Add(Load{Workers: min(sums.Reserved[Workers]+sums.WaitingReserve[Workers], maxError)})
	if l.hasPreroll {
		// A pause must not end the overload of a small cluster, which the paused session would then exceed.
		if l.overloadTicks > 0 || l.cooldownTicks > 0 {
			maxError += min(sums.Reserved[Workers], l.estimateError())
		}
		possible = offered.Add(Load{Workers: maxError})
	}
	if l.isPromised(sums) {
		maxError, possible = 0, offered
	}
	// The must work of the last loadPeriod omits the sessions that have waited.
	if l.cooldownTicks > 0 {
		return l.isWithinCapacity(possible.Add(Load{Workers: (1 - l.tuning.TargetUtilization) * l.capacity[Workers]}))
	}
	if l.isWithinCapacity(possible) {
		return true
	}
	firstWindows := sums.Waiting.Scale((demand.MustHorizon + segment.Duration).Seconds())
	mustLoad := l.history.computeRates(l.totals, loadPeriod).MustWork.Add(firstWindows.Scale(1 / loadPeriod.Seconds()))
	return l.isWithinCapacity(Load{Store: offered[Store]}) &&
		offered.Add(Load{Workers: maxError}).isWithin(l.capacity.Scale(l.tuning.MaxPeakLoad)) &&
		l.isBacklogInTime(firstWindows) && mustLoad.isWithin(l.capacity.Scale(l.tuning.PromisedLoad))
}

// isPromised reports whether P4 covers the load of sums. An allowance for errors would make it an overload on a small cluster.
func (l *Ledger) isPromised(sums Sums) bool {
	offered := sums.Charged.Add(sums.Waiting).Add(Load{Workers: l.conditions.OverrunSlots})
	if l.IsOverloaded() {
		if l.isAnySchedulerLagging() {
			return false
		}
		offered = offered.Add(sums.Reserved)
	}
	return offered.isWithin(l.capacity.Scale(l.tuning.PromisedLoad)) && l.isBacklogInTime(Load{})
}

// isBacklogInTime reports whether the recent must work and addedWork are no burst overload.
func (l *Ledger) isBacklogInTime(addedWork Load) bool {
	backlog := l.totals.MustWork.subtract(l.drainedWork).Add(addedWork)
	return backlog.isWithin(l.capacity.Scale((demand.MustDeadline - l.conditions.SegmentCost/2).Seconds()))
}

func (l *Ledger) estimateError() (slots float64) {
	return l.tuning.ErrorSessionCount * float64(l.conditions.SegmentCost) / float64(segment.Duration)
}

func (l *Ledger) isWithinCapacity(sustained Load) bool {
	return l.capacity[Workers] > 0 && sustained.Add(l.computeSeekLoad()).isWithin(l.capacity)
}

// computeSeekLoad takes the lower of two means, so that it counts a burst of arrivals neither in full nor after its end.
func (l *Ledger) computeSeekLoad() Load {
	load, recent := l.history.computeRates(l.totals, loadPeriod).SeekWork, l.history.computeRates(l.totals, recentPeriod).SeekWork
	for resource := range load {
		load[resource] = min(load[resource], recent[resource])
	}
	return load
}

// ComputeFreeCapacity returns what all schedulers together can give out under overload.
func (l *Ledger) ComputeFreeCapacity() Load {
	if l.briefTicks > 0 && !l.isLoadUnknown {
		return l.computeCapacityForBriefSessions()
	}
	hasIdleSlots := float64(l.conditions.IdleSlotCount) > (1-l.tuning.TargetUtilization)*l.capacity[Workers]
	if l.isLoadUnknown || l.isAnySchedulerLagging() && !hasIdleSlots {
		return Load{}
	}
	return l.computeLimit().subtract(l.findPeakUse())
}

// findPeakUse returns the highest recent use, with the admissions since then. Measured slot use overrules a higher estimate.
func (l *Ledger) findPeakUse() Load {
	used := l.sumUsed().Max(l.peakUsedLessAdmitted.Add(l.totals.Admitted))
	used[Workers] = min(used[Workers], l.peakSlotsLessAdmitted+l.totals.Admitted[Workers])
	return used
}

func (l *Ledger) sumUsed() Load {
	sums := l.sumSchedulers()
	return sums.Charged.Add(sums.Reserved)
}

// computeLimit returns the capacity for sustained charges under overload.
func (l *Ledger) computeLimit() Load {
	limit := l.capacity.Scale(l.tuning.TargetUtilization).subtract(l.computeSeekLoad())
	limit[Workers] = min(limit[Workers], l.capacity[Workers]-min(l.estimateError(), l.tuning.MaxErrorShare*l.capacity[Workers]))
	return limit
}

// admitOnArrival reports whether it has admitted a free account.
func (l *Ledger) admitOnArrival(account *Account) bool {
	sums := l.sumSchedulers()
	sums.add(account.charge.getSums(demand.Free), -1)
	sums.add(account.charge.getSums(demand.Waiting), 1)
	isAdmitted := account.isInterrupted() && l.isWithinCapacity(sums.Charged) ||
		l.overloadTicks == 0 && l.canServeAll(sums) && l.ensureGateway(account.charge.Gateway).hasCredit()
	if isAdmitted {
		l.admitAccount(account)
	}
	return isAdmitted
}

func (l *Ledger) admitAccount(account *Account) {
	l.setState(account, demand.Admitted)
	l.addToTotals(Totals{Admitted: account.charge.Load})
	l.unrevokedSlots += account.charge.Load[Workers]
	if !account.isInterrupted() {
		l.ensureGateway(account.charge.Gateway).credit--
	}
	if l.overloadTicks == 0 {
		l.provisional.Set(&account.node, -account.arrivedAt)
	}
}
