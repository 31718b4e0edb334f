package dispatch

import (
	"slices"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

// pushClaim returns nil, and sends nothing, unless planned can take a slot of target.
func (t *leaseTable) pushClaim(target *worker, first *cursor, planned claim.Claim) *lease {
	if !planned.IsInputBound && !claim.CanPreempt(planned.Slack, planned.Cost, target.slots.GetMaxSlack()) {
		return nil
	}
	pushed := t.sendClaim(target, first, planned)
	if pushed.isEncoding() && !planned.IsInputBound {
		t.pool.recordPush(target, planned.Slack)
		if planned.IsExclusive {
			target.slots = slices.Repeat(claim.Slots{planned.Slack}, len(target.slots))
			t.pool.rankWorker(target)
		}
	}
	return pushed
}

// sendClaim sends planned, or a join if all parts of its segment are encoded.
func (t *leaseTable) sendClaim(holder *worker, first *cursor, planned claim.Claim) *lease {
	pending := first.track.ensurePending(first.index)
	switch {
	case pending.split.isEncoded():
		return t.sendJoin(holder, first.track, first.viewer, planned)
	case pending.split == nil && !planned.Part.IsWhole():
		pending.split = &split{}
		t.statistics.SplitCount++
	}
	if !planned.Part.IsWhole() {
		if !first.isHedge {
			planned.NextParts = t.planner.planNextParts(holder, first, planned)
			t.duplicatePart(holder, first, planned)
		}
		if planned.OtherParts = pending.locateOtherParts(planned.Part); planned.OtherParts != nil {
			pending.split.prefetcher = holder
		}
	}
	return t.grantClaim(holder, first, planned)
}

func (t *leaseTable) grantClaim(holder *worker, first *cursor, planned claim.Claim) *lease {
	if planned.IsInputBound {
		holder.inputBoundCount++
		t.pool.rankWorker(holder)
	}
	planned.NeedsCompleteProbe = planned.Track.Kind() == segment.KindMetadata && t.needsCompleteProbe(holder, first)
	if planned.Track == segment.TrackManifest {
		t.probeCount++
	}
	planned.ID = t.allocateClaimIDs(1 + len(planned.NextParts))
	assignment := t.pool.editAssignment(holder)
	assignment.Claims = append(assignment.Claims, planned)
	first.track.title.lastWorker = holder
	first.viewer.session.recordClaim(planned)
	return t.addLease(holder, first.track, first.viewer, planned)
}

func (t *leaseTable) allocateClaimIDs(count int) (first claim.ID) {
	first, t.nextClaimID = t.nextClaimID, t.nextClaimID+claim.ID(count)
	return first
}
