package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// queueClass selects how urgent a cursor can become. While work fits, no cursor
// reaches the floor of its class, and the queues act as one.
type queueClass int

// The classes are in the order in which a cursor passes through them.
const (
	// classWaitingProbe holds the probes of newcomers while isRemuxBound is true, and gets no claims.
	classWaitingProbe queueClass = iota
	// classBulk holds the requests of download tools. Its floor leaves them the capacity that viewers do not need.
	classBulk
	// classSeeking holds the first segment after a play or seek. Its floor lets it be late before playback stalls.
	classSeeking
	// classPlaying holds work for viewers whose playback would stall without it. It has no floor.
	classPlaying
	// classLookAhead holds work outside the must windows. Its floor keeps it behind all must work.
	classLookAhead
	classCount
)

func (q *workQueue) classifyCursor(current *cursor) queueClass {
	switch owner := current.viewer; {
	case current.track.id == segment.TrackManifest && owner.Session.Stage != demand.Playing && q.isRemuxBound():
		return classWaitingProbe
	case owner.session.isBulk():
		return classBulk
	case owner.findTier(current.index) != demand.Must:
		return classLookAhead
	// A viewer of a title that needs no encode waits only for its probe.
	case owner.hasStarted || !current.isBlocking() || current.track.id == segment.TrackManifest:
		return classPlaying
	default:
		return classSeeking
	}
}

// isRemuxBound reports whether the probes in progress need all the CPU time that remuxes leave. Workers report a
// share below 1, so it is false without such probes, and a backlog drains at any load.
func (q *workQueue) isRemuxBound() bool {
	probeSlots := q.tuning.ProbeLoad * float64((q.probeCount-q.stalledProbeCount)*q.ledger.CountSchedulers())
	return probeSlots > float64(q.slotCount)-q.remuxSlots
}

// limitUrgency applies the floor of class to slack.
func (q *workQueue) limitUrgency(class queueClass, slack time.Duration) time.Duration {
	floors := [classCount]time.Duration{classBulk: q.tuning.BulkFloor, classSeeking: -q.tuning.SeekFloorDelay, classPlaying: minTime}
	if floor := floors[class]; slack < floor {
		slack = floor + (slack-floor)/time.Duration(q.tuning.AgeingDivisor)
	}
	if class == classBulk {
		return max(slack, q.tuning.UrgentSlack)
	}
	return slack
}

// computeViewerCredit favours a must segment for which several viewers wait. pending may be nil.
func (e *environment) computeViewerCredit(pending *pendingSegment) time.Duration {
	if pending == nil {
		return 0
	}
	return min(time.Duration(max(pending.viewerCount-1, 0))*e.tuning.ViewerCredit, e.tuning.MaxViewerCredit)
}

// startViewer records a claim for the cursor's segment, made with the given slack.
func (q *workQueue) startViewer(claimed *cursor, slack time.Duration) {
	if owner := claimed.viewer; claimed.isBlocking() && !owner.hasStarted {
		owner.hasStarted, owner.firstClaimAt, owner.firstClaimKey = true, q.now, q.now+slack
	}
}

func (q *workQueue) detectOverload() {
	if q.ledger.GetSums().WaitingCount == 0 {
		q.noneWaitingAt = q.now
	}
	q.hasLateWork = q.hasQueuedLongerThan(demand.MustDeadline)
	if q.now-q.noneWaitingAt > q.tuning.OverloadWait || q.hasQueuedLongerThan(q.tuning.OverloadWait) {
		q.overloadedUntil = q.now + q.tuning.OverloadHold
	}
}

func (q *workQueue) hasQueuedLongerThan(mustWait time.Duration) bool {
	for class := classSeeking; class <= classPlaying; class++ {
		if first := q.findClassHead(class); first != nil && q.now-first.entersAt > mustWait {
			return true
		}
	}
	return false
}

// GetBackpressure returns the tiers that the scheduler refuses as busy. Their demand stays queued.
func (d *Dispatcher) GetBackpressure() demand.Backpressure {
	backpressure := d.storeBackpressure
	isOverloaded := d.now < d.queue.overloadedUntil
	backpressure.IsBusy[demand.Soon] = backpressure.IsBusy[demand.Soon] || isOverloaded
	backpressure.IsBusy[demand.Background] = backpressure.IsBusy[demand.Background] || isOverloaded
	backpressure.FittingRenditionCount = d.sessions.countFittingRenditions()
	backpressure.RemuxLoad = d.computeRemuxLoad()
	backpressure.WaitingTitles = d.queue.background.waitingTitles
	backpressure.RetryAfter = max(backpressure.RetryAfter, d.tuning.BusyRetryAfter)
	return backpressure
}

func (p *workerPool) countIdleSlots() (count int) {
	for _, node := range p.targets {
		count += node.Value.slots.CountAtLeast(claim.IdleSlack)
	}
	return count
}

// isProtectedSeek reports whether a viewer who has played is stopped at the cursor's segment in an overload or a burst.
// Such segments are few, and whatever they cost only delays an admission.
func (c *cursor) isProtectedSeek() bool {
	owner := c.viewer.session
	return owner.stage == demand.Playing && c.isBlocking() &&
		(owner.table.ledger.IsOverloaded() || owner.table.ledger.ComputeBacklog() > c.viewer.tuning.OverdueMargin)
}

// isLateNewcomer reports whether the viewer has already missed the deadline for its first video, by waiting for admission.
func (v *viewer) isLateNewcomer() bool {
	return v.session.stage != demand.Playing && v.startedAt-(v.statedAt-v.SinceSeek) > demand.MustDeadline
}

// computeOverloadGrace returns half of the time for which the cursor's segment is in the must window
// before it plays, or zero without an overload. P4 does not apply then, and parts cost admissions.
func (p *claimPlanner) computeOverloadGrace(waiting *cursor) time.Duration {
	if !p.ledger.IsOverloaded() {
		return 0
	}
	return (demand.MustHorizon + min(waiting.viewer.computeEntryDelay(waiting.index), 0)) / 2
}

// hasPreroll reports whether the segment at index or the next one starts between keyframes of the source.
func (v *viewer) hasPreroll(index uint32) bool {
	preroll, _ := v.findPreroll(index)
	nextPreroll, isKnown := v.findPreroll(index + 1)
	return isKnown && max(preroll, nextPreroll) > segment.KeyframeMargin
}
