package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/segment"
)

// orderStep separates the keys of segments that enter a must window together, so
// that they are claimed in playback order, audio before video.
const orderStep = 100 * time.Nanosecond

// workQueue orders the unclaimed work, and hands it to free slots.
type workQueue struct {
	*environment
	titles  *titleTable
	pool    *workerPool
	planner *claimPlanner
	leases  *leaseTable
	// queues holds the cursors of each class, keyed by the time at which their slack is zero.
	queues     [classCount]timeheap.Heap[*cursor]
	background backgroundState
	// jobs holds the demands with IsJob that may have a claimable segment, oldest first.
	jobs     timeheap.Heap[*viewer]
	jobShare jobShare
	// inputBound lists the cursors for pushInputBoundClaims.
	inputBound []*cursor
	// hasLateWork means that a queued segment had missed its deadline at the last tick. Until then, audiences do not matter.
	hasLateWork bool
	// noneWaitingAt is the last tick at which no session waited, and overloadedUntil the time until which far tiers are refused.
	noneWaitingAt, overloadedUntil time.Duration
}

// cursor points at the most urgent unclaimed segment in the must and soon windows
// of one track of one viewer. The queues hold cursors instead of segments, so their
// size follows the number of viewers. Demand merges lazily: the earliest cursor
// claims a segment, and the others skip it when they reach the head of their queue.
type cursor struct {
	viewer *viewer
	track  *track
	index  uint32
	// entersAt is the time at which the segment enters, or entered, the must window.
	entersAt time.Duration
	// isHedge marks an unqueued cursor for a segment that is already claimed.
	isHedge bool
	node    timeheap.Node[*cursor]
}

func (c *cursor) isBlocking() bool {
	return c.index == segment.ToIndex(c.viewer.Position) && c.viewer.findTier(c.index) == demand.Must
}

// updateCursor recomputes the cursor's segment, class and key.
func (q *workQueue) updateCursor(current *cursor) {
	q.delayStoppedPlayhead(current)
	isFound := false
	for _, window := range current.viewer.Windows {
		if window.Tier == demand.Background || !current.track.title.isSchedulable() || current.viewer.session.isWaiting() {
			continue
		}
		index := q.findClaimable(current.track, window, current)
		if index >= window.End || current.awaitsVideo(index) {
			continue
		}
		if entersAt := current.computeEntry(index); !isFound || entersAt < current.entersAt {
			current.index, current.entersAt, isFound = index, entersAt, true
		}
	}
	if isFound && q.planner.isAccumulatingRun(current) {
		// The viewer may state nothing more.
		q.titles.scheduleRescan(current.track.title, current.entersAt-q.tuning.MinAccumulationSlack/2)
		isFound = false
	}
	if !isFound {
		current.node.Remove()
		return
	}
	key := current.entersAt - q.computeLeadTime(current)
	class := q.classifyCursor(current)
	if class != classLookAhead {
		key += q.planner.computeBurstDelay(current, current.entersAt-key)
		key -= time.Duration(q.tuning.CostMargin * float64(current.entersAt-key))
	}
	switch {
	case class == classBulk && !current.viewer.session.isProbe:
		// Without the limit, the look-ahead of seeking viewers would starve a large download at any load.
		key += min(time.Duration(len(current.viewer.session.requesters.sessions))*time.Second, demand.SoonHorizon)
	case class == classSeeking && q.hasLateWork:
		key -= q.computeViewerCredit(current.track.pending[current.index])
	case class == classPlaying && current.entersAt <= current.viewer.firstClaimAt:
		// The rest of the must window follows the first claim at the same urgency.
		key = current.viewer.firstClaimKey + current.computeOrderOffset()
	case current.isPaced():
		key = max(key, current.viewer.session.pacer.nextClaimAt)
	}
	q.queues[class].Set(&current.node, key)
}

// delayStoppedPlayhead accounts for the wait of a playhead whose own segment is missing.
func (q *workQueue) delayStoppedPlayhead(current *cursor) {
	index := segment.ToIndex(current.viewer.Position)
	if pending := current.track.pending[index]; pending != nil {
		cost := q.costs.estimateCost(current.viewer, current.track, step{index: index}, nil)
		endsAt := q.now + min(cost, q.planner.waitTarget)
		if len(pending.leases) > 0 {
			endsAt = pending.leases[0].progressedAt + min(cost, pending.leases[0].Cost)
		}
		current.viewer.playsAt = max(current.viewer.playsAt, endsAt)
	}
}

// computeEntry returns the time at which the missing segment at index enters the viewer's must window.
func (c *cursor) computeEntry(index uint32) time.Duration {
	if c.viewer.findTier(index) == demand.Must {
		return max(c.track.pending[index].enteredAt, c.viewer.startedAt)
	} else if c.viewer.IsJob {
		return c.viewer.playsAt + claim.BackgroundSlack // No playhead approaches, so its runs are long and never split.
	}
	return c.viewer.playsAt + max(c.viewer.computeEntryDelay(index), 0)
}

// computeLeadTime returns the time by which the cursor's encode precedes its entry.
// A viewer needs all tracks together, so each has the lead time of the most expensive.
func (q *workQueue) computeLeadTime(current *cursor) time.Duration {
	var leadTime time.Duration
	for _, sibling := range current.viewer.cursors {
		leadTime = max(leadTime, q.planner.computeRunLead(current.viewer, sibling.track, current.index))
	}
	if current.track.id == segment.TrackManifest {
		// The viewer's wait continues with the first segment.
		leadTime += time.Duration(q.costs.costs[findProfile(segment.Track720p)].Mean)
	}
	return leadTime - current.computeOrderOffset()
}

func (c *cursor) computeOrderOffset() time.Duration {
	offset := orderStep * (time.Duration(c.index) - time.Duration(segment.ToIndex(c.viewer.Position)))
	if c.track.id.Kind() != segment.KindVideo {
		offset -= orderStep / 2
	}
	return offset
}

// findClaimable returns the first index in window that is not ready, claimed or
// failed, or at least window.End. If urgent is not nil, the claims that it passes
// are promoted or split to meet that cursor's deadlines.
func (q *workQueue) findClaimable(current *track, window demand.Window, urgent *cursor) uint32 {
	if resumesAt := current.resumesAt[window.Tier]; resumesAt > q.now {
		q.titles.scheduleRescan(current.title, resumesAt)
		return window.End
	}
	index := current.ready.FindMissing(window.Start)
	for ; index < window.End; index = current.ready.FindMissing(index + 1) {
		pending := current.pending[index]
		if pending == nil {
			break
		}
		for _, held := range slices.Backward(pending.leases) {
			if urgent != nil && !urgent.viewer.session.isBulk() {
				q.leases.expediteLease(held, urgent, index)
			}
		}
		if pending.isClaimed() {
			continue
		}
		retryAt := pending.failure.getRetryTime(window.Tier)
		if retryAt <= q.now {
			break
		}
		q.titles.scheduleRescan(current.title, retryAt)
	}
	return index
}

// findHead returns the most urgent cursor and its slack, or nil and claim.IdleSlack.
func (q *workQueue) findHead() (*cursor, time.Duration) {
	var head *cursor
	headSlack := claim.IdleSlack
	for class := classBulk; class < classCount; class++ {
		if first := q.findClassHead(class); first != nil {
			if slack := q.limitUrgency(class, first.node.Key-q.now); slack < headSlack {
				head, headSlack = first, slack
			}
		}
	}
	if headSlack > 0 && (q.storeBackpressure.IsBusy[demand.Soon] || !q.canPublishFarWork()) || q.ledger.IsOutputBlocked() {
		return nil, claim.IdleSlack
	}
	return head, headSlack
}

// findClassHead returns the first cursor of a queue, after updating those whose segment is no longer claimable.
func (q *workQueue) findClassHead(class queueClass) *cursor {
	for queue := &q.queues[class]; len(*queue) > 0; {
		first := (*queue)[0].Value
		q.updateCursor(first)
		if len(*queue) > 0 && (*queue)[0].Value == first {
			return first
		}
	}
	return nil
}
