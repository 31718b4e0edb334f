package slots

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

// shortCost separates two regimes. Behind a shorter encode the next claim is
// prefetched, because a round trip would idle the slot for a significant share of
// the time. A longer encode binds its successor when it ends.
const shortCost = 150 * time.Millisecond

// maxBackgroundWait is the total suspension after which a background job is released.
const maxBackgroundWait = 5 * time.Second

// job is a claim that the worker holds. Its Slack is kept current.
type job struct {
	claim.Claim
	link        *link
	receivedAt  time.Duration
	isRequested bool
	// nextIndex is the segment being encoded, to which busyTime and readTime refer as in claim.Outcome.
	nextIndex          uint32
	busyTime, readTime time.Duration
	// threadCount is zero until the job starts.
	threadCount int
	// startedEnd is Segments.End as it was passed to Effects.StartJob.
	startedEnd  uint32
	isSuspended bool
	// isBlocked means that the job waits for input, which continues while it is suspended.
	isBlocked bool
	// hasEncoder is set by HandleEncoderStart.
	hasEncoder bool
	// isHeld means that its output waits for a scan.
	isHeld bool
	// damage is claim.Outcome.Err for an index pass.
	damage error
}

// isPass reports whether the job is an index pass. It keeps its slack and its progress for as long as it is preempted.
func (j *job) isPass() bool { return j.Track == segment.TrackIndexRecord }

func (j *job) isStarted() bool { return j.threadCount > 0 }

func (j *job) isShort() bool { return j.Cost <= shortCost && j.busyTime <= shortCost }

// getRemainingCost estimates the time left for the current segment. Past the
// estimated cost, it grows with the overrun.
func (j *job) getRemainingCost() time.Duration {
	return max(j.Cost-j.busyTime-j.readTime, j.busyTime/8)
}

func (j *job) canPreempt(victim *job) bool {
	return claim.CanPreempt(j.Slack, max(j.getRemainingCost(), 1), victim.Slack)
}

func (j *job) chargeTime(elapsed time.Duration) {
	// A longer gap between ticks means that the process was paused.
	active := min(elapsed, 10*claim.TickInterval)
	switch {
	case j.isSuspended && j.isPass():
	case j.isSuspended || j.isHeld:
		j.Slack -= elapsed
	case j.isBlocked:
		j.readTime += active
	default:
		j.busyTime += active
	}
}

// startContinuation moves the slack and the cost from the segment just encoded to that at nextIndex.
func (j *job) startContinuation() {
	next := j.GetContinuation(j.nextIndex)
	if j.Slack < claim.MaxForegroundSlack {
		j.Slack += j.Cost - j.busyTime - j.readTime + next.Interval - next.Cost
	}
	j.Cost, j.busyTime, j.readTime = next.Cost, 0, 0
}

// startNextPart keeps the job's slot until the scheduler truncates the claim.
func (j *job) startNextPart() {
	j.Part, j.NextParts, j.busyTime, j.readTime = j.NextParts[0], j.NextParts[1:], 0, 0
}

func (j *job) getKey(index uint32) segment.Key { return j.Title.Key(j.Track, index) }

func (j *job) buildOutcome(kind claim.OutcomeKind) claim.Outcome {
	return claim.Outcome{ID: j.ID, Kind: kind, Key: j.getKey(j.nextIndex), Tier: j.Tier, BusyTime: j.busyTime, ReadTime: j.readTime}
}

func compareSlack(left, right *job) int { return cmp.Compare(left.Slack, right.Slack) }

// compareReleaseRank ranks a pass that has started lowest, because it has the most progress to lose.
func compareReleaseRank(left, right *job) int {
	getRank := func(ranked *job) time.Duration {
		if ranked.isPass() && ranked.isStarted() {
			return claim.ReservedSlack - ranked.busyTime - ranked.readTime
		}
		return ranked.Slack
	}
	return cmp.Compare(getRank(left), getRank(right))
}

func deleteJob(jobs []*job, deleted *job) []*job {
	return slices.DeleteFunc(jobs, func(held *job) bool { return held == deleted })
}

func (m *Manager) listJobs() []*job {
	return slices.Concat(m.running, m.waiting, m.inputBound, m.stalled, m.opening, m.deferred, m.held)
}

// listActiveJobs returns the jobs that run, with or without a slot.
func (m *Manager) listActiveJobs() []*job {
	return slices.Concat(m.running, m.inputBound, m.stalled, m.opening, m.held)
}

func (m *Manager) getJobLists() [7][]*job {
	return [...][]*job{m.running, m.waiting, m.inputBound, m.stalled, m.opening, m.deferred, m.held}
}

func (m *Manager) findJob(id claim.ID) *job {
	for _, jobs := range m.getJobLists() {
		for _, held := range jobs {
			if held.ID == id {
				return held
			}
		}
	}
	return nil
}

// assignSlots moves waiting jobs, least slack first, into free slots and into the slots of jobs that they preempt.
func (m *Manager) assignSlots() {
	for {
		var next *job
		for _, held := range m.waiting {
			if !m.yieldsToSchedulers(held) && (next == nil || held.Slack < next.Slack) {
				next = held
			}
		}
		if next == nil {
			return
		}
		if len(m.running) == m.config.SlotCount {
			victim := slices.MaxFunc(m.running, compareSlack)
			if !next.canPreempt(victim) {
				return
			}
			m.running, m.waiting = deleteJob(m.running, victim), append(m.waiting, victim)
		}
		m.running, m.waiting = append(m.running, next), deleteJob(m.waiting, next)
	}
}

// yieldsToSchedulers reports whether a preempted job stays suspended while a free slot is offered to the most urgent
// scheduler. If it resumed, all schedulers would push to its slot at once, and the first would win instead of the most urgent.
func (m *Manager) yieldsToSchedulers(held *job) bool {
	return held.isStarted() && !held.isShort() && slices.ContainsFunc(m.links, func(schedulerLink *link) bool {
		return schedulerLink.isResponsive() && (schedulerLink.isPolled || schedulerLink.hasWork &&
			(claim.CanPreempt(schedulerLink.queueSlack, 0, held.Slack) ||
				// A nearly finished job is never released, so it could wait behind any number of claims.
				held.busyTime < held.Cost/2 && schedulerLink.queueSlack < min(held.Slack, 0)-2*shortCost))
	})
}

// releaseWaitingJobs returns to their schedulers the jobs that another worker would
// finish sooner, and bounds the rest, because a suspended encoder keeps its memory.
func (m *Manager) releaseWaitingJobs() {
	slotWait := claim.IdleSlack
	if len(m.running) < m.config.SlotCount {
		slotWait = 0
	}
	for _, held := range m.running {
		slotWait = min(slotWait, held.getRemainingCost()+time.Duration(held.Segments.End-held.nextIndex-1)*held.Cost)
	}
	for _, held := range slices.Backward(m.waiting) {
		if !m.isTakingClaims() || !m.canWait(held, slotWait) {
			m.releaseJob(held)
		}
	}
	for len(m.waiting) > m.config.SlotCount*m.computeBatchLength(claim.ReservedSlack)+1 {
		m.releaseJob(slices.MaxFunc(m.waiting, compareReleaseRank))
	}
}

// canWait reports whether held should stay although no slot is free for slotWait.
func (m *Manager) canWait(held *job, slotWait time.Duration) bool {
	switch {
	case !held.isStarted():
		return slotWait <= shortCost && m.now-held.receivedAt <= 2*shortCost && (held.isRequested || held.Slack >= slotWait)
	case held.isPass():
		return true
	case held.Slack > claim.MaxForegroundSlack:
		return claim.BackgroundSlack-held.Slack < maxBackgroundWait
	default:
		isRestartFaster := slotWait > held.busyTime+shortCost
		return held.Slack >= 0 || held.Slack-slotWait >= -held.Cost || !isRestartFaster
	}
}

func (m *Manager) truncateJob(held *job, end uint32) {
	if end <= held.nextIndex {
		m.releaseJob(held)
	} else {
		held.Segments.End = min(held.Segments.End, end)
		held.Continuations = held.Continuations[:held.Segments.Len()-1]
	}
}

func (m *Manager) releaseJob(held *job) {
	held.link.addOutcome(held.buildOutcome(claim.Released))
	m.removeJob(held)
}

func (m *Manager) failJob(held *job, err error) {
	outcome := held.buildOutcome(claim.Failed)
	outcome.Err = err
	held.link.addOutcome(outcome)
	m.removeJob(held)
}

func (m *Manager) removeJob(held *job) {
	if held.nextIndex < held.startedEnd {
		m.effects.CancelJob(held.ID)
	}
	held.Segments.End = held.nextIndex
	if !held.isShort() && slices.Contains(m.running, held) {
		m.pollSchedulers()
	}
	m.running, m.waiting, m.held = deleteJob(m.running, held), deleteJob(m.waiting, held), deleteJob(m.held, held)
	m.inputBound, m.stalled, m.deferred = deleteJob(m.inputBound, held), deleteJob(m.stalled, held), deleteJob(m.deferred, held)
	m.opening = deleteJob(m.opening, held)
}
