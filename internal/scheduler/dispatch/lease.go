package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// leaseTable sends claims and follows them to their end. Each lease is listed by its worker, its owner and its segments.
type leaseTable struct {
	*environment
	titles      *titleTable
	pool        *workerPool
	planner     *claimPlanner
	nextClaimID claim.ID
	// hedges lists the leases that are hedges.
	hedges  []*lease
	retries []retry
	// threadedStepCount counts the video steps since the last single-threaded one.
	threadedStepCount int
}

// lease is the scheduler's record of a claim. It lasts until all its segments are ready.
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
	// isStalled means that the holder's last report lists the claim in StalledClaims.
	isStalled bool
	// isHeld means that it lists the claim in HeldClaims, as it has since heldAt.
	isHeld bool
	heldAt time.Duration
	// hasUrgentPublish means that a viewer soon needs a segment before nextIndex.
	hasUrgentPublish bool
	// costRatio is the time that the encoded parts took, over the estimate for the first.
	costRatio float64
	// titleFactor is the title's cost factor before the claim's first sample, or zero.
	titleFactor float64
	// partOffset is the number of parts that the holder has encoded before Part.
	partOffset int
	// threadCount is the result of countRunThreads.
	threadCount int
}

func (l *lease) isEncoding() bool { return l.nextIndex < l.Segments.End }

// estimateRemainingCost returns the time until held has encoded the segment at index.
func (t *leaseTable) estimateRemainingCost(held *lease, index uint32) time.Duration {
	elapsed := t.now - held.progressedAt
	var work float64
	for next := held.nextIndex + 1; next <= index; next++ {
		work += computeWork(held.owner, held.Track, step{index: next, isContinuation: true})
	}
	return max(applyThreads(held.threadCount, t.costs.estimateStepCost(held, held.holder))-elapsed, elapsed/8) +
		applyThreads(held.threadCount, t.costs.scaleWork(work, held.track, held.holder))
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
func (t *leaseTable) uncoverSegments(held *lease, start uint32) {
	for index := start; index < held.Segments.End; index++ {
		if pending := held.track.pending[index]; pending != nil {
			pending.leases = deleteLease(pending.leases, held)
			held.track.deleteIfUnused(index, pending)
			t.titles.scheduleRescan(held.track.title, t.now)
		}
	}
}

func (t *leaseTable) addLease(holder *worker, claimed *track, owner *viewer, granted claim.Claim) *lease {
	added := &lease{
		Claim: granted, holder: holder, track: claimed, threadCount: t.pool.countRunThreads(holder, owner, &granted),
		nextIndex: granted.Segments.Start, progressedAt: t.now, dueAt: t.now + granted.Slack + granted.Cost,
		work: computeWork(owner, claimed.id, step{index: granted.Segments.Start, part: granted.Part}),
	}
	if len(holder.leases) == 0 {
		holder.idleSilentTicks = holder.silentTicks
	}
	holder.leases = append(holder.leases, added)
	added.setOwner(owner)
	t.recordOutput(added, granted.Segments.Len())
	for index := granted.Segments.Start; index < granted.Segments.End; index++ {
		if !claimed.ready.Contains(index) {
			pending := claimed.ensurePending(index)
			pending.leases = append(pending.leases, added)
		}
	}
	return added
}

// setHeld excludes a wait for a scan from the time of the current step.
func (l *lease) setHeld(now time.Duration, isHeld bool) {
	if l.isHeld {
		l.progressedAt += now - l.heldAt
	}
	l.isHeld, l.heldAt = isHeld, now
}

func (t *leaseTable) recordOutput(held *lease, segmentCount int) {
	if held.Part.IsWhole() {
		t.ledger.RecordOutput(float64(segmentCount) * t.costs.estimateSize(held.Track))
	}
}

func (t *leaseTable) removeLease(held *lease) {
	t.uncoverSegments(held, held.Segments.Start)
	held.setOwner(nil)
	t.hasScanChanges = t.hasScanChanges || held.track.scan != nil
	held.holder.leases = deleteLease(held.holder.leases, held)
	if held.isHedge {
		held.isHedge = false
		t.hedges = deleteLease(t.hedges, held)
	}
}

func (t *leaseTable) removeIfComplete(held *lease) {
	if held.track.ready.FindMissing(held.Segments.Start) >= held.Segments.End {
		t.removeLease(held)
	}
}

// shortenLease requeues the unencoded segments of held from end on.
func (t *leaseTable) shortenLease(held *lease, end uint32) {
	end = min(max(end, held.nextIndex), held.Segments.End)
	t.uncoverSegments(held, end)
	t.recordOutput(held, -int(held.Segments.End-end))
	held.Segments.End = end
	t.removeIfComplete(held)
}

// truncateLease tells the holder to stop at end, and requeues the rest.
func (t *leaseTable) truncateLease(held *lease, end uint32) {
	if end < held.Segments.End {
		assignment := t.pool.editAssignment(held.holder)
		assignment.Truncations = append(assignment.Truncations, claim.Truncation{ID: held.ID, End: end})
		t.shortenLease(held, end)
	}
}

// revokeLease tells the holder to stop at end, and requeues every missing segment of held.
func (t *leaseTable) revokeLease(held *lease, end uint32) {
	t.truncateLease(held, end)
	t.removeLease(held)
}

func (t *leaseTable) applyOutcome(sender *worker, outcome claim.Outcome) {
	offset := slices.IndexFunc(sender.leases, func(held *lease) bool { return held.ID == outcome.ID })
	t.statistics.recordEncodeTime(outcome)
	if outcome.Kind == claim.Encoded {
		sender.hasOverdueEncode = false // The store's ready event can have ended the lease already.
		sender.faults.recordSuccess()
	}
	if reported := t.titles.byVersion[outcome.Key.Title]; reported != nil {
		t.damages.applyOutcome(t.now, reported.ID, outcome)
	}
	if offset < 0 {
		return
	}
	switch held, index := sender.leases[offset], outcome.Key.Index; outcome.Kind {
	case claim.Encoded:
		t.advanceLease(held, outcome)
	case claim.Published:
		t.markReady(held.track, index)
	case claim.Released:
		if held.Tier == demand.Must && !held.isPass() && t.now-held.progressedAt > 2*t.tuning.OverdueMargin {
			held.markOverdue() // A worker defers the claims of a title whose reads have stalled.
		}
		t.shortenLease(held, index)
	case claim.Failed:
		if outcome.MissingPart != nil {
			t.recordMissingPart(held, *outcome.MissingPart)
			return
		}
		wasSplit := t.abandonSplit(held.track.pending[index])
		t.removeLease(held)
		if !wasSplit {
			t.recordFailure(held, index, outcome.Err)
		}
	}
}

// advanceLease applies an Encoded outcome.
func (t *leaseTable) advanceLease(held *lease, outcome claim.Outcome) {
	if held.partOffset == 0 && t.selectCostSample(held, outcome) {
		t.costs.recordCost(held, outcome.BusyTime, outcome.ReadTime)
	}
	if !held.Part.IsWhole() {
		held.costRatio += float64(outcome.BusyTime+outcome.ReadTime) / float64(max(held.Cost, 1))
		t.recordPart(held)
		return
	}
	held.nextIndex, held.progressedAt = outcome.Key.Index+1, t.now
	if held.isEncoding() {
		next := held.GetContinuation(held.nextIndex)
		held.Cost, held.dueAt = next.Cost, held.dueAt+next.Interval
		held.work = computeWork(held.owner, held.Track, step{index: held.nextIndex, isContinuation: true})
		// The interval follows the rate of the claim's first viewer, and a faster one may be waiting.
		if pending := held.track.pending[held.nextIndex]; pending != nil && pending.viewerCount > 0 && held.dueAt > t.now {
			t.titles.scheduleRescan(held.track.title, t.now)
		}
	}
}

// selectCostSample reports whether the cost model learns from an Encoded outcome. Workers with more cores than slots use
// threads for all must work, and a lagging queue has no other. Admission then needs the slot time of those steps.
func (t *leaseTable) selectCostSample(held *lease, outcome claim.Outcome) bool {
	if held.Track.Kind() != segment.KindVideo || outcome.BusyTime == 0 {
		return outcome.IsCostSample && !held.isPass() && !held.Track.IsScan() // They share the cost profile of probes.
	}
	if t.threadedStepCount++; outcome.IsCostSample {
		t.threadedStepCount = 0
		return true
	}
	return t.threadedStepCount > titleSpan && t.planner.isLagging() || !t.isCalibrated() && t.ledger.HasLoadedPeers()
}

// expediteLease makes held meet the deadline that its segment at index has for the
// viewer of urgent. It splits a run that would reach the segment too late.
func (t *leaseTable) expediteLease(held *lease, urgent *cursor, index uint32) {
	entersAt := urgent.computeEntry(index)
	if index < held.nextIndex {
		held.hasUrgentPublish = held.hasUrgentPublish || entersAt-held.Cost-t.now < t.tuning.UrgentSlack
		return
	}
	dueAt := entersAt
	for next := held.nextIndex + 1; next <= index; next++ {
		dueAt -= held.GetContinuation(next).Cost
	}
	if t.isNewClaimFaster(held, cursor{viewer: urgent.viewer, track: urgent.track, index: index, entersAt: entersAt}) {
		t.truncateLease(held, index)
		return
	}
	if held.owner == nil {
		held.setOwner(urgent.viewer)
	}
	if dueAt < held.dueAt-t.tuning.MinPromotion && held.dueAt > t.now {
		held.dueAt = dueAt
		assignment := t.pool.editAssignment(held.holder)
		assignment.Promotions = append(assignment.Promotions, claim.Promotion{ID: held.ID, DueIn: dueAt - t.now})
	}
}

// isNewClaimFaster reports whether held would miss the wait target for the segment of needed, and a new claim would do better.
func (t *leaseTable) isNewClaimFaster(held *lease, needed cursor) bool {
	if needed.entersAt-t.now > demand.MustHorizon || !held.Part.IsWhole() || held.isHeld {
		return false
	}
	if needed.index > held.nextIndex {
		remaining := t.estimateRemainingCost(held, needed.index)
		if held.Tier != demand.Must {
			remaining += min(t.now-held.progressedAt, held.Cost) // It may have been suspended all that time.
		}
		return t.planner.isWorthRestart(needed, remaining)
	}
	if held.Tier == demand.Must || held.dueAt <= t.now || needed.entersAt > t.now {
		return false
	}
	// While slots are spare, requests that overtake the demand of their seek start its segments at once, as look-ahead work.
	isPremature := held.nextIndex == held.Segments.Start && t.now-held.progressedAt < t.tuning.OverdueMargin &&
		t.pool.targets[0].Value.slots.GetMaxSlack() > claim.MaxForegroundSlack &&
		t.planner.isWorthRestart(needed, t.estimateRemainingCost(held, needed.index))
	// In a burst, a look-ahead claim that has not been promoted is suspended, with unknown progress.
	isSuspended := t.planner.isBurst() && needed.entersAt < t.now && held.Cost > t.planner.buildPenalty(&needed).timelyCost
	return (isPremature || isSuspended) && t.planner.planPartition(&needed, nil, 1).count > 1
}

// cancelAbandonedLeases finds a new owner for each claim that previous no longer needs, or cancels it.
func (t *leaseTable) cancelAbandonedLeases(previous *viewer) {
	for _, held := range slices.Backward(previous.leases) {
		if held.isNeededBy(previous) {
			continue
		}
		held.setOwner(nil)
		// A pass continues until its title expires, because a new one would start from the first byte.
		if held.nextIndex >= held.Segments.End || held.isPass() {
			continue
		}
		viewers := previous.title.viewers
		switch offset := slices.IndexFunc(viewers, held.isNeededBy); {
		case offset >= 0:
			held.setOwner(viewers[offset])
		case previous.isHandedOver:
			t.truncateLease(held, held.nextIndex+1)
		default:
			t.truncateLease(held, held.nextIndex)
		}
	}
}

// isNeededBy reports whether candidate demands the current segment or the next: a player can have received the current one before
// its worker reports it. A background window does not keep a foreground claim, which would run ahead of its rank.
func (l *lease) isNeededBy(candidate *viewer) bool {
	index := l.nextIndex
	if l.isEncoding() {
		index = min(l.track.ready.FindMissing(index), l.Segments.End-1)
	}
	tier := candidate.findTier(index)
	if index+1 < l.Segments.End {
		tier = min(tier, candidate.findTier(index+1))
	}
	return tier <= max(l.Tier, demand.Soon) && slices.Contains(candidate.Tracks, l.Track) && !candidate.session.isWaiting()
}
