package slots

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
)

const (
	// leaseHeartbeatTicks is the heartbeat period towards a scheduler whose claims the
	// worker holds, and idleHeartbeatTicks the period towards the others.
	leaseHeartbeatTicks = 4
	idleHeartbeatTicks  = 10
	// maxOutcomeDelayTicks reports a finished claim before its lease could expire.
	maxOutcomeDelayTicks = 6
	// answerTimeoutTicks is the time for which a silent scheduler can keep a slot idle.
	answerTimeoutTicks = 2
	// maxUnansweredReports stops heartbeats from accumulating behind a paused scheduler.
	maxUnansweredReports = 32
)

// link is the worker's state for one scheduler.
type link struct {
	scheduler   int
	isConnected bool
	hasAnswered bool
	// nameHash is the last claim.Assignment.NameHash.
	nameHash uint64

	// queueSlack is the last reported slack of the scheduler's most urgent work. It runs out at queueStartAt.
	queueSlack    time.Duration
	queueStartAt  time.Duration
	hasWork       bool
	hasBackground bool

	// report accumulates the next report. It is sent once it needs an answer or isReportDue is set.
	report      claim.Report
	isReportDue bool
	// reportedSlots is the state of the slots as the scheduler knows it.
	reportedSlots claim.Slots
	// unanswered holds the RequestCount of each report that awaits its answer.
	unanswered []int
	// isPolled defers requests to all schedulers until this one has answered.
	isPolled bool

	ticksSinceReport int
	silentTicks      int
}

func (l *link) isResponsive() bool { return l.isConnected && l.silentTicks < answerTimeoutTicks }

// addOutcome queues outcome. Only an outcome that returns work to the scheduler is sent at once.
func (l *link) addOutcome(outcome claim.Outcome) {
	if l.isConnected {
		l.report.Outcomes = append(l.report.Outcomes, outcome)
		l.isReportDue = l.isReportDue || outcome.Kind == claim.Released || outcome.Kind == claim.Failed
	}
}

func (l *link) recordAssignment(now time.Duration, assignment claim.Assignment) {
	l.hasAnswered, l.isPolled, l.silentTicks = true, false, 0
	l.queueStartAt, l.hasWork = now+assignment.QueueSlack, assignment.QueueSlack != claim.IdleSlack
	l.queueSlack = assignment.QueueSlack
	l.hasBackground, l.nameHash = assignment.HasBackground, assignment.NameHash
	if assignment.IsAnswer {
		l.unanswered = slices.Delete(l.unanswered, 0, min(len(l.unanswered), 1))
		return
	}
	l.report.PushCount += len(assignment.Claims)
	for _, pushed := range assignment.Claims {
		l.reportedSlots.Occupy(pushed.Slack)
	}
}

func (l *link) tick(hasClaims bool) {
	l.ticksSinceReport++
	if len(l.unanswered) > 0 {
		l.silentTicks++
	}
	period := idleHeartbeatTicks
	if hasClaims {
		period = leaseHeartbeatTicks
	} else if len(l.report.Outcomes) > 0 {
		period = maxOutcomeDelayTicks
	}
	l.report.IsHeartbeat = l.ticksSinceReport >= period && len(l.unanswered) < maxUnansweredReports
}

// pollSchedulers asks every scheduler for its queue slack, so that a free slot goes to the most urgent one.
func (m *Manager) pollSchedulers() {
	if len(m.links) == 1 {
		return
	}
	for _, schedulerLink := range m.links {
		if schedulerLink.isResponsive() && schedulerLink.isPolled {
			return
		}
	}
	for _, schedulerLink := range m.links {
		if schedulerLink.isResponsive() {
			schedulerLink.isPolled, schedulerLink.report.IsHeartbeat = true, true
		}
	}
}

// requestClaims asks the most urgent scheduler for a claim for each slot that is free or about to be.
func (m *Manager) requestClaims() {
	count := m.config.SlotCount
	for _, held := range m.waiting {
		if !m.yieldsToSchedulers(held) {
			count--
		}
	}
	for _, held := range m.running {
		if !held.isShort() || held.nextIndex+1 < held.Segments.End {
			count--
		}
	}
	var mostUrgent *link
	for _, schedulerLink := range m.links {
		if !schedulerLink.isResponsive() {
			continue
		}
		if schedulerLink.isPolled {
			return
		}
		count -= schedulerLink.countRequests()
		if schedulerLink.hasWork && (mostUrgent == nil || schedulerLink.queueStartAt < mostUrgent.queueStartAt) {
			mostUrgent = schedulerLink
		}
	}
	switch {
	case count <= 0 || mostUrgent == nil || !m.isTakingClaims() || slices.ContainsFunc(m.running, (*job).isExclusiveNow):
	case !m.isPublishBacklogged():
		mostUrgent.report.RequestCount += count * m.computeBatchLength(mostUrgent.queueSlack)
	case mostUrgent.queueStartAt < m.now && mostUrgent.countRequests() == 0:
		mostUrgent.report.RequestCount = 1 // Only the head of the queue is known to be out of slack.
	}
}

func (l *link) countRequests() int {
	count := l.report.RequestCount
	for _, requestCount := range l.unanswered {
		count += requestCount
	}
	return count
}

// computeSlots returns the slack in each slot. A free slot for which a claim is
// requested has the slack expected of that claim. The result is valid until the next call.
func (m *Manager) computeSlots() claim.Slots {
	if !m.isTakingClaims() {
		return nil
	}
	if offset := slices.IndexFunc(m.running, (*job).isExclusiveNow); offset >= 0 {
		return slices.Repeat(claim.Slots{m.running[offset].Slack}, m.config.SlotCount)
	}
	slots, freeSlack := m.slotBuffer[:0], claim.IdleSlack
	if m.isPublishBacklogged() {
		freeSlack = claim.MaxForegroundSlack
	}
	for _, held := range m.running {
		slots = append(slots, held.Slack)
	}
	for _, schedulerLink := range m.links {
		if !schedulerLink.isResponsive() {
			continue
		}
		if schedulerLink.isPolled {
			freeSlack = claim.ReservedSlack
		}
		for range schedulerLink.countRequests() {
			slots = append(slots, schedulerLink.queueStartAt-m.now)
		}
	}
	// Schedulers prefer other workers to the slots of stalled jobs, because the fault can be this worker's.
	for range m.listStalledJobs() {
		slots = append(slots, min(freeSlack, claim.MaxForegroundSlack))
	}
	for len(slots) < m.config.SlotCount {
		slots = append(slots, freeSlack)
	}
	m.slotBuffer = slots
	return slots[:m.config.SlotCount]
}

// sendReports sends the reports that are due. A scheduler that underestimates the
// worker is corrected at once. So is one that would push to a worker full of long urgent claims.
func (m *Manager) sendReports() {
	slots := m.computeSlots()
	idleCount, preemptibleCount := slots.CountAtLeast(claim.IdleSlack), slots.CountAtLeast(0)
	for _, schedulerLink := range m.links {
		known, report := schedulerLink.reportedSlots, &schedulerLink.report
		isReportStale := schedulerLink.isResponsive() &&
			(idleCount > known.CountAtLeast(claim.IdleSlack) || preemptibleCount > known.CountAtLeast(0) ||
				m.meanCost.Mean > float64(shortCost) && len(m.running) > 0 && preemptibleCount == 0 && known.CountAtLeast(0) > 0)
		if isDue := schedulerLink.isReportDue || report.NeedsAnswer() || isReportStale; !isDue || !schedulerLink.isConnected {
			continue
		}
		if report.NeedsAnswer() {
			schedulerLink.unanswered = append(schedulerLink.unanswered, report.RequestCount)
		}
		report.Slots, report.InputBoundCount = slices.Clone(slots), len(m.inputBound)
		report.StalledClaims = listClaims(schedulerLink, (*job).isStalled, m.running, m.stalled, m.opening, m.inputBound)
		report.HeldClaims = listClaims(schedulerLink, func(listed *job) bool { return listed.isHeld }, m.running, m.waiting, m.held)
		report.ScanDemands = m.listScanDemands(schedulerLink)
		m.relaySchedulerStates(report)
		m.effects.SendReport(schedulerLink.scheduler, *report)
		schedulerLink.reportedSlots = append(schedulerLink.reportedSlots[:0], slots...)
		schedulerLink.report, schedulerLink.isReportDue, schedulerLink.ticksSinceReport = claim.Report{}, false, 0
	}
}

// relaySchedulerStates adds to report what its scheduler needs to know about all schedulers, which have no connections to
// each other.
func (m *Manager) relaySchedulerStates(report *claim.Report) {
	for _, schedulerLink := range m.links {
		if !schedulerLink.isResponsive() {
			continue
		}
		if schedulerLink.hasBackground {
			report.BackgroundSchedulerCount++
		}
	}
}

func (m *Manager) scheduleReports() {
	for _, schedulerLink := range m.links {
		schedulerLink.isReportDue = true
	}
}
