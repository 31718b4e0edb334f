package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

// minPromotion is the smallest change of a deadline that is worth a message.
const minPromotion = 250 * time.Millisecond

// lease is the shard's record of a claim. It lasts until all its segments are ready.
type lease struct {
	claim.Claim
	holder *worker
	track  *track
	// owner is a viewer who needs the claim. It is nil for a restated claim until a cursor passes it.
	owner *viewer
	// nextIndex is the segment being encoded, since progressedAt. Those before it are being published.
	nextIndex    uint32
	progressedAt time.Duration
	// dueAt is the time by which the segment at nextIndex should be encoded.
	dueAt time.Duration
	// work is the result of computeWork for that segment.
	work    float64
	isHedge bool
}

func (l *lease) isEncoding() bool { return l.nextIndex < l.Segments.End }

// estimateRemainingCost returns the time until held has encoded the segment at index.
func (d *Dispatcher) estimateRemainingCost(held *lease, index uint32) time.Duration {
	elapsed := d.now - held.progressedAt
	var work float64
	for next := held.nextIndex + 1; next <= index; next++ {
		work += computeWork(held.owner, held.Track, step{index: next, isContinuation: true})
	}
	return max(d.costs.scaleWork(held.work, held.track, held.holder)-elapsed, elapsed/8) +
		d.costs.scaleWork(work, held.track, held.holder)
}

func deleteLease(leases []*lease, deleted *lease) []*lease {
	return slices.DeleteFunc(leases, func(held *lease) bool { return held == deleted })
}

func (l *lease) setOwner(owner *viewer) {
	if l.owner != nil {
		l.owner.leases = deleteLease(l.owner.leases, l)
	}
	if l.owner = owner; owner != nil {
		owner.leases = append(owner.leases, l)
	}
}

// uncoverSegments detaches the lease from its segments at and after start.
func (d *Dispatcher) uncoverSegments(held *lease, start uint32) {
	for index := start; index < held.Segments.End; index++ {
		if pending := held.track.pending[index]; pending != nil {
			pending.leases = deleteLease(pending.leases, held)
			held.track.deleteIfUnused(index, pending)
			d.scheduleRescan(held.track.title, d.now)
		}
	}
}

func (d *Dispatcher) addLease(holder *worker, claimed *track, owner *viewer, granted claim.Claim) *lease {
	added := &lease{
		Claim: granted, holder: holder, track: claimed,
		nextIndex: granted.Segments.Start, progressedAt: d.now, dueAt: d.now + granted.Slack + granted.Cost,
		work: computeWork(owner, claimed.id, step{index: granted.Segments.Start, part: granted.Part}),
	}
	if len(holder.leases) == 0 {
		holder.idleSilentTicks = holder.silentTicks
	}
	holder.leases = append(holder.leases, added)
	added.setOwner(owner)
	for index := granted.Segments.Start; index < granted.Segments.End; index++ {
		if !claimed.ready.Contains(index) {
			pending := claimed.ensurePending(index)
			pending.leases = append(pending.leases, added)
		}
	}
	return added
}

func (d *Dispatcher) removeLease(held *lease) {
	d.uncoverSegments(held, held.Segments.Start)
	held.setOwner(nil)
	held.holder.leases = deleteLease(held.holder.leases, held)
	if held.isHedge {
		held.isHedge = false
		d.hedgeCount--
	}
}

func (d *Dispatcher) removeIfComplete(held *lease) {
	if held.track.ready.FindMissing(held.Segments.Start) >= held.Segments.End {
		d.removeLease(held)
	}
}

// shortenLease requeues the unencoded segments of held from end on.
func (d *Dispatcher) shortenLease(held *lease, end uint32) {
	end = min(max(end, held.nextIndex), held.Segments.End)
	d.uncoverSegments(held, end)
	held.Segments.End = end
	d.removeIfComplete(held)
}

// truncateLease tells the holder to stop at end, and requeues the rest.
func (d *Dispatcher) truncateLease(held *lease, end uint32) {
	if end < held.Segments.End {
		assignment := d.editAssignment(held.holder)
		assignment.Truncations = append(assignment.Truncations, claim.Truncation{ID: held.ID, End: end})
		d.shortenLease(held, end)
	}
}

// revokeLease tells the holder to stop at end, and requeues every missing segment of held.
func (d *Dispatcher) revokeLease(held *lease, end uint32) {
	d.truncateLease(held, end)
	d.removeLease(held)
}

func (d *Dispatcher) applyOutcome(sender *worker, outcome claim.Outcome) {
	offset := slices.IndexFunc(sender.leases, func(held *lease) bool { return held.ID == outcome.ID })
	d.statistics.recordEncodeTime(outcome)
	if offset < 0 {
		return
	}
	switch held, index := sender.leases[offset], outcome.Key.Index; outcome.Kind {
	case claim.Encoded:
		d.advanceLease(held, outcome)
	case claim.Published:
		d.markReady(held.track, index)
	case claim.Released:
		d.shortenLease(held, index)
	case claim.Failed:
		wasSplit := d.abandonSplit(held.track.pending[index])
		d.removeLease(held)
		if !wasSplit {
			d.recordFailure(held, index, outcome.Err)
		}
	}
}

// advanceLease applies an Encoded outcome.
func (d *Dispatcher) advanceLease(held *lease, outcome claim.Outcome) {
	if outcome.IsCostSample {
		if !held.track.hasCostSample() {
			d.scheduleRescan(held.track.title, d.now)
		}
		d.costs.recordCost(held, outcome.BusyTime)
	}
	if !held.Part.IsWhole() {
		d.recordPart(held, outcome.EncodedPart)
		return
	}
	held.nextIndex, held.progressedAt = outcome.Key.Index+1, d.now
	if held.isEncoding() {
		next := held.GetContinuation(held.nextIndex)
		held.Cost, held.dueAt = next.Cost, held.dueAt+next.Interval
		held.work = computeWork(held.owner, held.Track, step{index: held.nextIndex, isContinuation: true})
	}
}

// expediteLease makes held meet the deadline that its segment at index has for the
// viewer of urgent. It splits a run that would reach the segment too late.
func (d *Dispatcher) expediteLease(held *lease, urgent *cursor, index uint32) {
	entersAt := urgent.computeEntry(index)
	if index < held.nextIndex {
		held.dueAt = min(held.dueAt, entersAt)
		return
	}
	dueAt := entersAt
	for next := held.nextIndex + 1; next <= index; next++ {
		dueAt -= held.GetContinuation(next).Cost
	}
	if d.isNewClaimFaster(held, cursor{viewer: urgent.viewer, track: urgent.track, index: index, entersAt: entersAt}) {
		d.truncateLease(held, index)
		return
	}
	if held.owner == nil {
		held.setOwner(urgent.viewer)
	}
	if dueAt < held.dueAt-minPromotion && held.dueAt > d.now {
		held.dueAt = dueAt
		assignment := d.editAssignment(held.holder)
		assignment.Promotions = append(assignment.Promotions, claim.Promotion{ID: held.ID, DueIn: dueAt - d.now})
	}
}

// isNewClaimFaster reports whether held would miss the wait target for the segment of needed, and a new claim would do better.
func (d *Dispatcher) isNewClaimFaster(held *lease, needed cursor) bool {
	timeLeft := max(needed.entersAt-d.now, 0)
	if timeLeft > demand.MustHorizon || !held.Part.IsWhole() {
		return false
	}
	remaining := d.estimateRemainingCost(held, needed.index)
	if needed.index > held.nextIndex {
		return d.isWorthRestart(needed, remaining)
	}
	if remaining-timeLeft <= d.waitTarget || held.IsBlocking && held.holder.CoreCount > 1 {
		return false
	}
	partCost, isSplit := d.planSplit(&needed, d.costs.estimateCost(needed.viewer, needed.track, step{index: needed.index}, nil))
	return isSplit && partCost+overdueMargin < remaining
}

// cancelAbandonedLeases finds a new owner for each claim that previous no longer needs, or cancels it.
func (d *Dispatcher) cancelAbandonedLeases(previous *viewer) {
	for _, held := range slices.Backward(previous.leases) {
		if held.isNeededBy(previous) {
			continue
		}
		held.setOwner(nil)
		if held.nextIndex >= held.Segments.End {
			continue
		}
		viewers := previous.title.viewers
		switch offset := slices.IndexFunc(viewers, held.isNeededBy); {
		case offset >= 0:
			held.setOwner(viewers[offset])
		case previous.isHandedOver:
			d.truncateLease(held, held.nextIndex+1)
		default:
			d.truncateLease(held, held.nextIndex)
		}
	}
}

// isNeededBy reports whether candidate demands the current segment. A background
// window does not keep a foreground claim, which would run ahead of its rank.
func (l *lease) isNeededBy(candidate *viewer) bool {
	return candidate.findTier(l.nextIndex) <= max(l.Tier, demand.Soon) && slices.Contains(candidate.Tracks, l.Track)
}
