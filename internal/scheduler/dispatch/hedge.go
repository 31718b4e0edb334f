package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

const (
	// An encode is overdue after overdueCostRatio times its estimate plus overdueMargin, and a publish after overdueMargin.
	overdueCostRatio = 1.5
	overdueMargin    = 400 * time.Millisecond
	// maxEarlyHedgeTarget is the wait target from which no capacity is spare for hedging an encode that is not yet overdue.
	maxEarlyHedgeTarget = 1200 * time.Millisecond
	// unknownCostTimeout applies before the first sample of a title, when an expensive source is likelier than a slow worker.
	unknownCostTimeout = 5 * time.Second
	// checkedLeasesPerSlot bounds the work of a tick while a slow store makes leases accumulate.
	checkedLeasesPerSlot = 4
	// slotsPerHedge bounds concurrent hedges, which would double the load when the store or the source is slow for all.
	slotsPerHedge = 20
)

// checkWorkers expires the leases of silent workers and hedges the overdue claims of the others.
func (d *Dispatcher) checkWorkers() {
	var silentWorkers []*worker
	var overdueLeases []*lease
	d.slotCount = 0
	for _, node := range d.targets {
		checked := node.value
		if checked.silentTicks++; checked.isSilent() {
			silentWorkers = append(silentWorkers, checked)
			continue
		}
		d.slotCount += len(checked.slots)
		for range min(len(checked.leases), checkedLeasesPerSlot*checked.SlotCount) {
			checked.checkedOffset = (checked.checkedOffset + 1) % len(checked.leases)
			if held := checked.leases[checked.checkedOffset]; d.isOverdue(held) {
				overdueLeases = append(overdueLeases, held)
			}
		}
	}
	for _, silent := range silentWorkers {
		d.expireLeases(silent)
	}
	for _, held := range overdueLeases {
		switch {
		case held.isHedge && len(held.holder.slots) == 0:
			// The holder cannot publish either, and its lease would prevent another hedge until the publish timeout.
			d.revokeLease(held, held.Segments.End)
		case !held.isHedge && d.hedgeCount <= d.slotCount/slotsPerHedge:
			d.hedgeLease(held)
		}
	}
}

// isOverdue reports whether the first missing segment of held is in a must window, and has overrun its estimate.
func (d *Dispatcher) isOverdue(held *lease) bool {
	index := held.track.ready.FindMissing(held.Segments.Start)
	pending := held.track.pending[index]
	if pending == nil || pending.viewerCount == 0 {
		return false
	}
	elapsed, cost := d.now-held.progressedAt, d.costs.scaleWork(held.work, held.track, held.holder)
	switch {
	case index < held.nextIndex:
		return elapsed > overdueMargin
	case held.Part.IsWhole() && elapsed > max(cost, minWaitTarget) && d.now-pending.enteredAt > demand.MustDeadline/2 &&
		!pending.isOverdue(d.now) && d.waitTarget < maxEarlyHedgeTarget:
		return true // Parts can still meet the deadline.
	case !held.track.hasCostSample():
		return elapsed > unknownCostTimeout
	default:
		return float64(elapsed-overdueMargin) > overdueCostRatio*float64(cost)
	}
}

// hedgeLease pushes the work of held on its first missing segment to a second worker, if that
// segment is in a must window, the work has no other lease and it is not within a retry delay.
func (d *Dispatcher) hedgeLease(held *lease) {
	index := held.track.ready.FindMissing(held.Segments.Start)
	pending := held.track.pending[index]
	if pending == nil || pending.viewerCount == 0 || pending.failure.getRetryTime(demand.Must) > d.now ||
		pending.countLeases(held.Part) != 1 || held.Part.IsWhole() && len(pending.leases) > 1 {
		return
	}
	target := d.findTargetExcept(held.holder)
	if target == nil {
		return
	}
	viewers := held.track.title.viewers
	offset := slices.IndexFunc(viewers, func(candidate *viewer) bool {
		return candidate.findTier(index) == demand.Must && (index < held.nextIndex || !d.isBulk(candidate.session))
	})
	if offset < 0 {
		return
	}
	first := &cursor{viewer: viewers[offset], track: held.track, index: index, entersAt: d.now, isHedge: true}
	// A hedge is never more urgent than a new must segment, so it displaces no must work.
	hedge := d.planClaim(target, first, -d.costs.estimateCost(first.viewer, held.track, step{index: index}, nil))
	if !held.Part.IsWhole() {
		hedge.Part, hedge.Cost = held.Part, d.costs.scaleWork(held.work, held.track, target)
	}
	if pushed := d.pushClaim(target, first, hedge); pushed != nil {
		pushed.isHedge = true
		d.scheduleRescan(held.track.title, d.now)
		d.statistics.HedgeCount++
		d.hedgeCount++
	}
}
