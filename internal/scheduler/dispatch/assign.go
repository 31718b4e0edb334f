package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// preemptionDelay is the longest wait of must work for a free slot before it makes other work late.
const preemptionDelay = 150 * time.Millisecond

// pushClaims hands out work, most urgent first, while a slot is free or can be preempted.
func (d *Dispatcher) pushClaims() {
	for len(d.targets) > 0 {
		target := d.targets[0].value
		victimSlack := target.slots.GetMaxSlack()
		head, slack := d.findHead()
		switch {
		case head != nil && claim.CanPreempt(slack, 0, victimSlack):
			if !d.pushCursor(d.preferMultiCoreWorker(head, preferCachingWorker(head, target)), head, slack) {
				return
			}
		case head == nil && victimSlack == claim.IdleSlack && d.claimBackground(target, claim.BackgroundSlack):
			d.recordPush(target, claim.BackgroundSlack)
		default:
			return
		}
	}
}

// pushCursor gives target the work at head, and reports whether target has a slot for it.
func (d *Dispatcher) pushCursor(target *worker, head *cursor, slack time.Duration) bool {
	planned := d.planClaim(target, head, d.computeClaimSlack(head, slack))
	// In a large pool a slot is soon free, which is better than making the victim late.
	isPremature := target.slots.GetMaxSlack() < planned.Cost && d.now-head.entersAt < min(preemptionDelay, planned.Cost/2)
	if isPremature || d.pushClaim(target, head, planned) == nil {
		return false
	}
	d.startViewer(head, slack)
	d.updateCursor(head)
	return true
}

// computeClaimSlack returns the slack by which a claim for head is preempted, which can differ from its rank in the queue.
func (d *Dispatcher) computeClaimSlack(head *cursor, queueSlack time.Duration) time.Duration {
	switch head.node.owner {
	case &d.queues[classLookAhead]:
		return head.node.key - d.now
	case &d.queues[classBulk]:
		return demand.MustHorizon
	default:
		return queueSlack
	}
}

// pushClaim returns nil, and sends nothing, unless planned can take a slot of target.
func (d *Dispatcher) pushClaim(target *worker, first *cursor, planned claim.Claim) *lease {
	if !claim.CanPreempt(planned.Slack, planned.Cost, target.slots.GetMaxSlack()) {
		return nil
	}
	pushed := d.sendClaim(target, first, planned)
	if pushed.isEncoding() {
		d.recordPush(target, planned.Slack)
	}
	return pushed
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
		case d.claimRetry(requester):
		case slack > shareQueueSlack && d.isShareDue() && d.claimBackground(requester, shareClaimSlack):
		case head != nil:
			d.sendClaim(requester, head, d.planClaim(requester, head, d.computeClaimSlack(head, slack)))
			d.startViewer(head, slack)
			d.updateCursor(head)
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

// planClaim returns the claim that holder would get at the segment of first: a part or a run.
func (d *Dispatcher) planClaim(holder *worker, first *cursor, slack time.Duration) claim.Claim {
	planned := claim.Claim{
		Title: first.track.title.TitleRef, Track: first.track.id, Tier: first.viewer.findTier(first.index),
		Slack: slack, IsBlocking: first.isBlocking() && !d.isBulk(first.viewer.session),
	}
	planned.Part, _ = d.choosePart(first, holder)
	planned.Cost = d.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: planned.Part}, holder)
	if planned.Part.IsWhole() && first.track.isUntried(first.index) {
		planned.Continuations = d.planContinuations(first, holder, slack, planned.Cost)
	}
	planned.Segments = segment.Range{Start: first.index, End: first.index + 1 + uint32(len(planned.Continuations))}
	return planned
}

// sendClaim sends planned, or a join if all parts of its segment are encoded.
func (d *Dispatcher) sendClaim(holder *worker, first *cursor, planned claim.Claim) *lease {
	switch pending := first.track.ensurePending(first.index); {
	case pending.split.isEncoded():
		return d.sendJoin(holder, first.track, first.viewer, planned)
	case pending.split == nil && !planned.Part.IsWhole():
		_, partCost := d.choosePart(first, holder)
		pending.split = &split{partCost: partCost}
		d.statistics.SplitCount++
	}
	planned.ID = d.allocateClaimID()
	assignment := d.editAssignment(holder)
	assignment.Claims = append(assignment.Claims, planned)
	first.track.title.lastWorker = holder
	return d.addLease(holder, first.track, first.viewer, planned)
}

func (d *Dispatcher) allocateClaimID() claim.ID {
	d.nextClaimID++
	return d.nextClaimID - 1
}
