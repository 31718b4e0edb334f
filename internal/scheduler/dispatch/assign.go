package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
	"github.com/dimora/playhead/internal/segment"
)

// pushClaims hands out work, most urgent first, while a slot is free or can be preempted.
func (d *Dispatcher) pushClaims() {
	for len(d.targets) > 0 {
		target := d.targets[0].value
		victimSlack := target.slots.GetMaxSlack()
		head, slack := d.findHead()
		switch {
		case head != nil && claim.CanPreempt(slack, d.costs.estimateCost(head.track), victimSlack):
			target = preferCachingWorker(head, target)
			slack = d.claimCursor(target, head, slack)
		case head == nil && victimSlack == claim.IdleSlack && d.claimBackground(target, claim.BackgroundSlack):
			slack = claim.BackgroundSlack
		default:
			return
		}
		d.recordPush(target, slack)
	}
}

// preferCachingWorker returns the worker that last had the cursor's title if it
// has a free slot, and otherwise fallback. The video segments of one must window
// go to different workers, because each can use all cores of its worker.
func preferCachingWorker(head *cursor, fallback *worker) *worker {
	caching := head.track.title.lastWorker
	needsOwnCores := head.track.id.Kind() == segment.KindVideo && head.viewer.findTier(head.index) == demand.Must
	if caching == nil || caching.slots.GetMaxSlack() != claim.IdleSlack || needsOwnCores && !head.isBlocking() {
		return fallback
	}
	return caching
}

// answerRequests gives up to count claims to a worker that has asked for them.
func (d *Dispatcher) answerRequests(requester *worker, count int) {
	for range count {
		head, slack := d.findHead()
		switch {
		case slack > shareQueueSlack && d.isShareDue() && d.claimBackground(requester, shareClaimSlack):
		case head != nil:
			d.claimCursor(requester, head, slack)
		case !d.claimBackground(requester, claim.BackgroundSlack):
			return
		}
	}
}

// computeQueueSlack returns the slack by which workers rank this shard against the others.
func (d *Dispatcher) computeQueueSlack() time.Duration {
	_, slack := d.findHead()
	switch {
	case d.isShareDue():
		return min(slack, shareQueueSlack)
	case d.canClaimBackground():
		return min(slack, claim.BackgroundSlack)
	default:
		return slack
	}
}

// claimCursor gives holder the segment of head, and returns the claim's slack: queueSlack without the seek discount.
func (d *Dispatcher) claimCursor(holder *worker, head *cursor, queueSlack time.Duration) time.Duration {
	slack := min(queueSlack, max(head.entersAt-d.computeLeadTime(head)-d.now, 0))
	d.admitViewer(head, slack)
	d.grantClaim(holder, head, slack)
	d.updateCursor(head)
	return slack
}

// grantClaim gives holder a claim that starts at the segment of first.
func (d *Dispatcher) grantClaim(holder *worker, first *cursor, slack time.Duration) *lease {
	granted := claim.Claim{
		Title: first.track.title.TitleRef, Track: first.track.id, Tier: first.viewer.findTier(first.index),
		Segments: segment.Range{Start: first.index, End: first.index + 1},
		Slack:    slack, Cost: d.costs.estimateCost(first.track), IsBlocking: first.isBlocking(),
	}
	if d.usesRuns && first.track.pending[first.index] == nil {
		granted.Segments.End = findRunEnd(first, slack, granted.Cost)
	}
	return d.sendClaim(holder, first.track, first.viewer, granted)
}

func (d *Dispatcher) sendClaim(holder *worker, claimed *track, owner *viewer, granted claim.Claim) *lease {
	granted.ID = d.nextClaimID
	d.nextClaimID++
	assignment := d.editAssignment(holder)
	assignment.Claims = append(assignment.Claims, granted)
	claimed.title.lastWorker = holder
	return d.addLease(holder, claimed, owner, granted)
}
