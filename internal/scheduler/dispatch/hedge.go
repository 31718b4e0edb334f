package dispatch

import (
	"slices"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// checkedLeasesPerSlot bounds the work of a tick while a slow store makes leases accumulate.
const checkedLeasesPerSlot = 4

// checkWorkers expires the leases of silent workers and hedges the overdue claims of the others.
func (t *leaseTable) checkWorkers() {
	var silentWorkers []*worker
	var overdueLeases []*lease
	t.slotCount, t.reachedSlotCount, t.mustSlotCount, t.probeCount, t.stalledProbeCount, t.remuxSlots = 0, 0, 0, 0, 0, 0
	for _, node := range t.pool.targets {
		checked := node.Value
		if checked.silentTicks++; checked.isSilent() {
			silentWorkers = append(silentWorkers, checked)
			continue
		}
		t.slotCount += len(checked.slots)
		t.reachedSlotCount += checked.SlotCount
		t.mustSlotCount += checked.slots.CountUnpreemptible()
		t.remuxSlots += checked.remuxShare * float64(len(checked.slots))
		for range min(len(checked.leases), checkedLeasesPerSlot*checked.SlotCount) {
			checked.checkedOffset = (checked.checkedOffset + 1) % len(checked.leases)
			held := checked.leases[checked.checkedOffset]
			if held.isHeld || held.isPass() {
				continue
			}
			if held.Track == segment.TrackManifest && held.Tier == demand.Must {
				if t.probeCount++; held.isStalled {
					t.stalledProbeCount++
				}
			}
			t.costs.recordOverrun(t.now, held)
			if t.isOverdue(held) {
				overdueLeases = append(overdueLeases, held)
				held.markOverdue()
			}
		}
	}
	t.pool.silentCount = len(silentWorkers)
	for _, silent := range silentWorkers {
		t.expireLeases(silent)
	}
	for _, held := range overdueLeases {
		t.handleOverdueLease(held)
	}
}

func (t *leaseTable) handleOverdueLease(held *lease) {
	switch {
	case held.isHedge && len(held.holder.slots) == 0:
		// The holder cannot publish either, and its lease would prevent another hedge until the publish timeout.
		t.revokeLease(held, held.Segments.End)
	case held.isHedge && held.nextIndex == held.Segments.Start &&
		(held.isStalled || t.now-held.progressedAt > demand.MustDeadline/2):
		t.recordStalledHedge(held)
	case !held.isHedge && t.hasHedgeBudget(held.track.title):
		t.hedgeLease(held)
	}
}

// recordStalledHedge revokes hedge if its holder reports a stalled read, and a new hedge would go to a better worker.
func (t *leaseTable) recordStalledHedge(hedge *lease) {
	hedge.track.title.stalledUntil = t.now + t.tuning.FaultRetention
	pending := hedge.track.pending[hedge.Segments.Start]
	if (hedge.isStalled || hedge.holder.sourceStall != "") && t.pool.selectReadingTarget(hedge.holder, pending) != hedge.holder {
		t.revokeLease(hedge, 0)
	}
}

// hasHedgeBudget gives the stalled titles one budget and the others another, because a hedge of a stalled title does not end.
func (t *leaseTable) hasHedgeBudget(hedged *title) bool {
	count := 0
	for _, hedge := range t.hedges {
		if (hedge.track.title.stalledUntil > t.now) == (hedged.stalledUntil > t.now) {
			count++
		}
	}
	return count <= t.slotCount/t.tuning.SlotsPerHedge
}

// isOverdue reports whether the first missing segment of held is in a must window, and has overrun its estimate.
func (t *leaseTable) isOverdue(held *lease) bool {
	index := held.track.ready.FindMissing(held.Segments.Start)
	pending := held.track.pending[index]
	if pending == nil || pending.viewerCount == 0 {
		return false
	}
	elapsed, cost := t.now-held.progressedAt, t.costs.estimateStepCost(held, held.holder)
	switch {
	case index < held.nextIndex:
		// A saturated store would serve a hedge no sooner, unless the first publish is deferrable.
		return elapsed > t.tuning.OverdueMargin && (!t.ledger.IsStoreSaturated() || held.Tier == demand.Background)
	case held.isStalled && elapsed > 2*t.costs.getReadTime(held.Track, false):
		return true
	case !held.track.hasCostSample():
		// An expensive source is likelier than a slow worker, but a stalled one must not cost the deadline.
		return elapsed > max(2*cost+t.tuning.OverdueMargin, demand.MustDeadline/2)
	default:
		return float64(elapsed-t.tuning.OverdueMargin) > t.tuning.OverdueCostRatio*float64(cost)
	}
}

// hedgeLease pushes the work of held on its first missing segment to a second worker, if that
// segment is in a must window, the work has no other lease and it is not within a retry delay.
func (t *leaseTable) hedgeLease(held *lease) {
	index := held.track.ready.FindMissing(held.Segments.Start)
	pending := held.track.pending[index]
	if pending == nil || pending.viewerCount == 0 || pending.failure.getRetryTime(demand.Must) > t.now ||
		pending.countLeases(held.Part) != 1 || held.Part.IsWhole() && len(pending.leases) > 1 {
		return
	}
	target := t.selectHedgeTarget(held, pending)
	if target == nil {
		return
	}
	viewers := held.track.title.viewers
	offset := slices.IndexFunc(viewers, func(candidate *viewer) bool {
		return candidate.findTier(index) == demand.Must && (index < held.nextIndex || !candidate.session.isBulk())
	})
	if offset < 0 {
		return
	}
	first := &cursor{viewer: viewers[offset], track: held.track, index: index, entersAt: t.now, isHedge: true}
	// A hedge is never more urgent than a new must segment, so it displaces no must work.
	hedge := t.planner.planClaim(target, first, -t.costs.estimateCost(first.viewer, held.track, step{index: index}, nil))
	if !held.Part.IsWhole() {
		hedge.Part, hedge.Cost = held.Part, t.costs.estimateStepCost(held, target)
	}
	if pushed := t.pushClaim(target, first, hedge); pushed != nil {
		t.addHedge(pushed)
	}
}

func (t *leaseTable) addHedge(added *lease) {
	added.isHedge, t.hedges = true, append(t.hedges, added)
	t.titles.scheduleRescan(added.track.title, t.now)
	t.statistics.HedgeCount++
}

// selectHedgeTarget returns the worker for a hedge of held, or nil. The only worker whose probe was incomplete
// would fail again until ConfirmationTimeout.
func (t *leaseTable) selectHedgeTarget(held *lease, pending *pendingSegment) *worker {
	target := t.pool.findTargetExcept(held.holder)
	if target == nil {
		return nil
	}
	target = t.pool.selectReadingTarget(target, pending)
	if failed := pending.failure; failed != nil && failed.incompleteProbers != nil && t.needsConfirmation(target, failed) {
		return t.pool.findTargetExcept(held.holder, target)
	}
	return target
}
