package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// An encode is overdue after overdueCostRatio times its estimate plus overdueMargin, and a publish after overdueMargin.
	overdueCostRatio = 1.5
	overdueMargin    = 400 * time.Millisecond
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

func (d *Dispatcher) isOverdue(held *lease) bool {
	switch overrun := d.now - held.progressedAt - overdueMargin; {
	case overrun <= 0:
		return false
	case held.track.ready.NextMissing(held.Segments.Start) < held.nextIndex:
		return true
	case held.track.hasCostSample():
		return float64(overrun) > overdueCostRatio*float64(d.costs.estimateCost(held.track))
	default:
		return overrun > unknownCostTimeout
	}
}

// hedgeLease pushes the first missing segment of held to a second worker, if that
// segment is in a must window, has no other lease and is not within a retry delay.
func (d *Dispatcher) hedgeLease(held *lease) {
	index := held.track.ready.NextMissing(held.Segments.Start)
	pending := held.track.pending[index]
	if pending == nil || pending.viewerCount == 0 || len(pending.leases) > 1 || pending.failure.getRetryTime(demand.Must) > d.now {
		return
	}
	// The best worker other than the holder is the root of the heap or one of its children.
	var target *worker
	for _, node := range d.targets[:min(len(d.targets), 3)] {
		if node.value != held.holder && (target == nil || node.key < target.node.key) {
			target = node.value
		}
	}
	hedge := held.Claim
	hedge.Segments, hedge.Cost = segment.Range{Start: index, End: index + 1}, d.costs.estimateCost(held.track)
	// A hedge is never more urgent than a new must segment, so it displaces no must work.
	hedge.Slack = -hedge.Cost
	if target == nil || !claim.CanPreempt(hedge.Slack, hedge.Cost, target.slots.GetMaxSlack()) {
		return
	}
	d.sendClaim(target, held.track, held.owner, hedge).isHedge = true
	d.recordPush(target, hedge.Slack)
	d.statistics.HedgeCount++
	d.hedgeCount++
}
