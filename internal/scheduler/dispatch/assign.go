package dispatch

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// pushClaims hands out work, most urgent first, while a slot is free or can be preempted.
func (q *workQueue) pushClaims() {
	q.releaseWaitingProbes()
	q.pushInputBoundClaims()
	for len(q.pool.targets) > 0 {
		target := q.pool.targets[0].Value
		victimSlack := target.slots.GetMaxSlack()
		head, slack := q.findHead()
		switch {
		case head != nil && claim.CanPreempt(slack, 0, victimSlack):
			if !q.pushCursor(preferCachingWorker(head, target), head, slack) {
				return
			}
		case head == nil && victimSlack == claim.IdleSlack && q.claimIdleWork(target):
			q.pool.recordPush(target, claim.BackgroundSlack)
		// While index passes hold all slots, no worker requests the share.
		case head == nil && victimSlack > claim.MaxForegroundSlack && target.countLeases((*lease).isPass) > 0 &&
			q.isShareDue() && q.claimBackground(target, q.tuning.ShareClaimSlack):
			q.pool.recordPush(target, q.tuning.ShareClaimSlack)
		default:
			return
		}
	}
}

// pushCursor gives target the work at head, and reports whether target has a slot for it.
func (q *workQueue) pushCursor(target *worker, head *cursor, slack time.Duration) bool {
	var prerollTarget *worker
	if slack < 0 {
		prerollTarget = q.planner.findPrerollTarget(head)
	}
	target = q.pool.selectCursorTarget(cmp.Or(prerollTarget, target), head)
	planned := q.planner.planClaim(target, head, q.computeClaimSlack(head, slack))
	// In a large pool a slot is soon free, which is better than making the victim late.
	isPremature := target.slots.GetMaxSlack() < planned.Cost && q.now-head.entersAt < min(q.tuning.PreemptionDelay, planned.Cost/2)
	if isPremature && prerollTarget == nil && !planned.IsInputBound || q.leases.pushClaim(target, head, planned) == nil {
		return false
	}
	q.startViewer(head, slack)
	q.updateCursor(head)
	return true
}

// computeClaimSlack returns the slack by which a claim for head is preempted, which can differ from its rank in the queue.
func (q *workQueue) computeClaimSlack(head *cursor, queueSlack time.Duration) time.Duration {
	switch head.node.Owner {
	case &q.queues[classLookAhead]:
		return head.node.Key - q.now
	case &q.queues[classBulk]:
		return demand.MustHorizon
	default:
		return queueSlack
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
func (q *workQueue) answerRequests(requester *worker, count int) {
	for range count {
		head, slack := q.findHead()
		switch {
		case q.leases.claimRetry(requester):
		case slack > -q.tuning.ShareQueueDelay && q.isShareDue() && q.claimBackground(requester, q.tuning.ShareClaimSlack):
		case (head == nil || head.viewer.findTier(head.index) != demand.Must) && q.claimJobShare(requester):
		case head != nil && q.pool.selectCursorTarget(requester, head) != requester && q.pushCursor(requester, head, slack):
		case head != nil:
			q.leases.sendClaim(requester, head, q.planner.planClaim(requester, head, q.computeClaimSlack(head, slack)))
			q.startViewer(head, slack)
			q.updateCursor(head)
		case !q.claimIdleWork(requester):
			return
		}
	}
}

// computeQueueSlack returns the slack by which workers rank this scheduler against the others.
func (q *workQueue) computeQueueSlack() time.Duration {
	_, slack := q.findHead()
	switch {
	case q.isShareDue():
		return min(slack, -q.tuning.ShareQueueDelay)
	case q.isJobShareDue():
		return min(slack, 0)
	case q.canClaimBackground() || q.canClaimJob():
		return min(slack, claim.BackgroundSlack)
	default:
		return slack
	}
}
