// Package slots decides what runs in each slot of a worker. It merges the claims
// of all schedulers by slack, which makes the schedulers behave as one queue.
//
// Manager is a deterministic state machine with no I/O, goroutines or clock. Each
// now parameter is the time since an arbitrary origin, and never decreases.
package slots

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// encodeTimeout bounds the slot time of one segment. probeTimeout lets a probe, a scan or an index pass read 40 GB at 12 MB/s.
	encodeTimeout, probeTimeout = 5 * time.Minute, time.Hour
	// maxPublishTicks is the time by which a publish is overdue when the worker stops
	// taking claims. It is longer than an election in the store.
	maxPublishTicks = int(2500 * time.Millisecond / claim.TickInterval)
	// backlogTicks is the age of any unfinished publish from which the worker takes only work that is out of slack.
	backlogTicks = int(time.Second / claim.TickInterval)
	// publishBacklog, plus one for each slot, is the number of unfinished publishes from which the worker takes only
	// work that is out of slack. It bounds the queue that builds up before the schedulers can detect congestion.
	publishBacklog = 16
	// inputBoundJobsPerSlot bounds the jobs without a slot, over all schedulers. Further ones need a slot.
	inputBoundJobsPerSlot = 4
	// partTransferTime is the time for which a draining worker stays after it has encoded a part.
	partTransferTime = 300 * time.Millisecond
)

// Config describes a worker.
type Config struct {
	Name string
	// SlotCount is the number of concurrent encodes, at least 1.
	SlotCount int
	// CoreCount bounds the threads of an urgent encode. Below 2, every encode has one thread.
	CoreCount int
	// SchedulerCount is the number of schedulers. Schedulers are numbered from 0.
	SchedulerCount int
	Settings       profile.Settings
}

// Effects receives a Manager's decisions. Its methods must not call the Manager.
type Effects interface {
	// SendReport sends report, which the callee owns. Reports to one scheduler stay in order.
	SendReport(scheduler int, report claim.Report)
	// StartJob starts encoding the claim's segments in order.
	StartJob(started claim.Claim, threadCount int)
	// StartJoin starts joining and publishing a segment. It continues with HandleJoined, and ends with HandlePublished.
	StartJoin(started claim.Join)
	// SetJobSuspended suspends or resumes a started job.
	SetJobSuspended(id claim.ID, isSuspended bool)
	// CancelJob stops a started job. Its encoded segments are still published.
	CancelJob(id claim.ID)
}

// Manager is the core of a worker. It is not safe for concurrent use.
type Manager struct {
	config  Config
	effects Effects
	now     time.Duration
	links   []*link
	// running holds the jobs that have a slot, and waiting those that are queued or preempted.
	running, waiting []*job
	// inputBound holds the jobs that run without a slot.
	inputBound []*job
	// stalled holds the jobs that have freed their slots while they wait for input, and
	// deferred those that do not start because their title has too many of them.
	stalled, deferred []*job
	// opening holds the jobs that have freed their slots before they have started an encoder.
	opening []*job
	// held holds the jobs that have freed their slots while their output waits for a scan.
	held        []*job
	scanDemands []scanDemand
	// evictionTimes holds the time at which each title lost a stalled job to another title, for evictionMemoryTime.
	evictionTimes map[segment.TitleRef]time.Duration
	// publishes lists the unfinished publishes, oldest first.
	publishes []publish
	// joins holds the publishes whose segments still wait for their parts or their source.
	joins []publish
	// meanCost is a moving average of the estimated cost of a whole claim, in nanoseconds.
	meanCost   average.Moving
	tickCount  int
	isDraining bool
	// storelessTickCount is the number of ticks since the worker last reached the store.
	storelessTickCount int
	// sendsPartUntil is the time until which another worker may be getting the latest part.
	sendsPartUntil time.Duration
	// slotBuffer is reused by computeSlots.
	slotBuffer claim.Slots
}

type publish struct {
	job   *job
	index uint32
	// dueTick is startTick plus the slack. Until then, a saturated store serves other publishes first.
	startTick, dueTick int
}

// NewManager returns a manager that is connected to no scheduler.
func NewManager(config Config, effects Effects) *Manager {
	manager := &Manager{config: config, effects: effects, evictionTimes: map[segment.TitleRef]time.Duration{}}
	for scheduler := range config.SchedulerCount {
		manager.links = append(manager.links, &link{scheduler: scheduler})
	}
	return manager
}

// Connect starts a new connection to scheduler, and restates that scheduler's claims.
func (m *Manager) Connect(now time.Duration, scheduler int) {
	m.advanceTime(now)
	connected := m.links[scheduler]
	registration := &claim.Registration{
		Name: m.config.Name, SlotCount: m.config.SlotCount, CoreCount: m.config.CoreCount, Settings: m.config.Settings,
	}
	*connected = link{scheduler: scheduler, isConnected: true, report: claim.Report{Registration: registration, IsHeartbeat: true}}
	jobs := m.listJobs()
	for _, pending := range slices.Concat(m.publishes, m.joins) {
		if !slices.Contains(jobs, pending.job) {
			jobs = append(jobs, pending.job)
		}
	}
	for _, held := range jobs {
		if held.link != connected {
			continue
		}
		registration.Claims = append(registration.Claims, held.Claim)
		if held.nextIndex > held.Segments.Start {
			connected.addOutcome(claim.Outcome{ID: held.ID, Kind: claim.Encoded, Key: held.getKey(held.nextIndex - 1)})
		}
	}
	m.reconcile()
}

// Disconnect ends the connection to scheduler. Its jobs end after their current
// segment, because no scheduler can cancel them any more. Its parts end at once, because no scheduler would join them.
func (m *Manager) Disconnect(now time.Duration, scheduler int) {
	m.advanceTime(now)
	*m.links[scheduler] = link{scheduler: scheduler}
	for _, held := range m.listJobs() {
		if held.link.scheduler == scheduler && held.Part.IsWhole() {
			m.truncateJob(held, held.nextIndex+1)
		} else if held.link.scheduler == scheduler {
			m.releaseJob(held)
		}
	}
	m.reconcile()
}

// ApplyAssignment handles a message from scheduler.
func (m *Manager) ApplyAssignment(now time.Duration, scheduler int, assignment claim.Assignment) {
	m.advanceTime(now)
	sender := m.links[scheduler]
	sender.recordAssignment(now, assignment)
	for _, received := range assignment.Claims {
		added := &job{
			Claim: received, link: sender, nextIndex: received.Segments.Start, receivedAt: now, isRequested: assignment.IsAnswer,
		}
		// A scan never waits for a slot, because the jobs in all of them can be waiting for it.
		if received.IsInputBound && m.isTakingClaims() &&
			(received.Track.IsScan() || len(m.inputBound) < inputBoundJobsPerSlot*m.config.SlotCount) {
			m.inputBound = append(m.inputBound, added)
			m.setSuspended(added, false)
			m.scheduleReports()
			continue
		}
		added.IsInputBound = false
		m.recordCost(received)
		m.waiting = append(m.waiting, added)
	}
	for _, join := range assignment.Joins {
		owner := &job{Claim: join.Claim, link: sender, nextIndex: join.Segments.End}
		m.joins = append(m.joins, publish{job: owner, index: join.Segments.Start})
		m.effects.StartJoin(join)
	}
	for _, promotion := range assignment.Promotions {
		if held := m.findJob(promotion.ID); held != nil {
			held.Slack = min(held.Slack, promotion.DueIn-held.getRemainingCost())
		}
	}
	for _, truncation := range assignment.Truncations {
		if held := m.findJob(truncation.ID); held != nil {
			m.truncateJob(held, truncation.End)
		}
	}
	m.reconcile()
}

// HandleBlocked records that a job has started or stopped waiting for input.
func (m *Manager) HandleBlocked(now time.Duration, id claim.ID, isBlocked bool) {
	m.advanceTime(now)
	if held := m.findJob(id); held != nil {
		held.isBlocked = isBlocked
		m.reconcile()
	}
}

// HandleDamage precedes HandleEncoded for an index pass that has found damage.
func (m *Manager) HandleDamage(id claim.ID, damage error) {
	if held := m.findJob(id); held != nil {
		held.damage = damage
	}
}

// HandleEncoded records that a job has encoded its current segment, or its part. The
// last segment frees the slot. It reports whether the job continues with another segment or part.
func (m *Manager) HandleEncoded(now time.Duration, id claim.ID) (hasNextSegment bool) {
	m.advanceTime(now)
	held := m.findJob(id)
	if held == nil {
		return false
	}
	outcome := held.buildOutcome(claim.Encoded)
	outcome.IsCostSample, outcome.Err = held.threadCount == 1, held.damage
	outcome.ReadTime = min(outcome.ReadTime, demand.MustDeadline) // Schedulers average it over all titles.
	held.link.addOutcome(outcome)
	if held.Part.IsWhole() {
		m.addPublish(held, held.nextIndex)
	} else {
		held.link.isReportDue, m.sendsPartUntil = true, now+partTransferTime
	}
	if len(held.NextParts) > 0 {
		held.startNextPart()
		m.reconcile()
		return true
	}
	held.nextIndex++
	if hasNextSegment = held.nextIndex < held.Segments.End; hasNextSegment {
		held.startContinuation()
		if held.Slack > 0 && m.isPublishQueueFull() {
			m.releaseJob(held)
			hasNextSegment = false
		}
	} else {
		m.removeJob(held)
	}
	m.reconcile()
	return hasNextSegment
}

// HandleJoined records that the segment of a join is complete, and that its publish starts.
func (m *Manager) HandleJoined(id claim.ID) {
	if offset := slices.IndexFunc(m.joins, func(pending publish) bool { return pending.job.ID == id }); offset >= 0 {
		m.addPublish(m.joins[offset].job, m.joins[offset].index)
		m.joins = slices.Delete(m.joins, offset, offset+1)
	}
}

func (m *Manager) addPublish(owner *job, index uint32) {
	dueTick := m.tickCount + int(max(owner.Slack, 0)/claim.TickInterval)
	if owner.Tier == demand.Background {
		dueTick = math.MaxInt // The slack of the guaranteed share ranks only its encode.
	}
	m.publishes = append(m.publishes, publish{job: owner, index: index, startTick: m.tickCount, dueTick: dueTick})
}

// HandlePublished records the end of a publish. It follows each encoded whole segment and each join once.
func (m *Manager) HandlePublished(now time.Duration, id claim.ID, index uint32, err error) {
	m.HandleJoined(id) // A join can fail before its publish.
	offset := slices.IndexFunc(m.publishes, func(pending publish) bool { return pending.job.ID == id && pending.index == index })
	if offset < 0 {
		return
	}
	owner := m.publishes[offset].job
	wasBacklogged := m.isPublishBacklogged()
	m.publishes = slices.Delete(m.publishes, offset, offset+1)
	if err == nil {
		owner.link.addOutcome(claim.Outcome{ID: id, Kind: claim.Published, Key: owner.getKey(index)})
		if wasBacklogged && !m.isPublishBacklogged() {
			m.advanceTime(now)
			m.reconcile()
		}
		return
	}
	m.advanceTime(now)
	outcome := claim.Outcome{ID: id, Kind: claim.Failed, Key: owner.getKey(index), Err: err}
	if missing, isMissing := errors.AsType[*claim.MissingPartError](err); isMissing {
		outcome.MissingPart = &missing.ID
	}
	owner.link.addOutcome(outcome)
	if m.findJob(id) != nil {
		m.releaseJob(owner)
	}
	m.reconcile()
}

// HandleFailed records that a job has ended with err.
func (m *Manager) HandleFailed(now time.Duration, id claim.ID, err error) {
	m.advanceTime(now)
	if held := m.findJob(id); held != nil {
		m.failJob(held, err)
		m.reconcile()
	}
}

// Tick must be called every claim.TickInterval.
func (m *Manager) Tick(now time.Duration) {
	m.advanceTime(now)
	m.tickCount++
	for _, schedulerLink := range m.links {
		schedulerLink.tick(m.hasClaimsOf(schedulerLink))
	}
	for _, held := range m.listActiveJobs() {
		timeout := encodeTimeout
		if held.Track.Kind() == segment.KindMetadata {
			timeout = probeTimeout
		}
		if held.busyTime+held.readTime > timeout {
			m.failJob(held, problem.Errorf(problem.Internal, "encode of segment %d exceeded %s", held.nextIndex, timeout))
		}
	}
	m.updateStalledJobs()
	m.reconcile()
}

// RecordStoreState can precede each Tick. A claim of real video waits for its manifest, and never gets as far as a publish.
func (m *Manager) RecordStoreState(isReachable bool) {
	if m.storelessTickCount++; isReachable {
		m.storelessTickCount = 0
	}
}

// Drain stops taking claims. Running jobs end after their current segment, and all others are released.
func (m *Manager) Drain(now time.Duration) {
	m.advanceTime(now)
	m.isDraining = true
	m.scheduleReports()
	for _, held := range m.listActiveJobs() {
		if end := held.nextIndex + 1; end < held.Segments.End {
			held.Segments.End = end
			held.link.addOutcome(claim.Outcome{ID: held.ID, Kind: claim.Released, Key: held.getKey(end)})
		}
	}
	m.reconcile()
}

// IsIdle reports whether the worker has no job, no unfinished publish and no part in transfer.
func (m *Manager) IsIdle() bool {
	return len(m.listJobs())+len(m.publishes)+len(m.joins) == 0 && m.now >= m.sendsPartUntil
}

// GetBusyTime returns the time for which a job has had a core for its current segment.
func (m *Manager) GetBusyTime(now time.Duration, id claim.ID) time.Duration {
	m.advanceTime(now)
	if held := m.findJob(id); held != nil {
		return held.busyTime
	}
	return 0
}

// CountBusySlots returns the number of slots that hold a job.
func (m *Manager) CountBusySlots() int { return len(m.running) }

// IsRegistered reports whether a connected scheduler has answered the worker.
func (m *Manager) IsRegistered() bool {
	return slices.ContainsFunc(m.links, func(schedulerLink *link) bool { return schedulerLink.hasAnswered })
}

// advanceTime charges the time since the last event to each job's busy time or slack.
func (m *Manager) advanceTime(now time.Duration) {
	elapsed := now - m.now
	m.now = now
	for _, jobs := range m.getJobLists() {
		for _, held := range jobs {
			held.chargeTime(elapsed)
		}
	}
}

// reconcile restores the invariants after an event and emits the resulting effects.
func (m *Manager) reconcile() {
	m.placeOpenedJobs()
	m.updateDeferredJobs()
	if m.isTakingClaims() {
		m.assignSlots()
	}
	m.releaseWaitingJobs()
	m.applyJobStates()
	m.requestClaims()
	m.sendReports()
}

func (m *Manager) isTakingClaims() bool {
	return !m.isDraining && m.storelessTickCount < maxPublishTicks &&
		!slices.ContainsFunc(m.publishes, func(pending publish) bool { return m.tickCount-pending.dueTick >= maxPublishTicks })
}

func (m *Manager) isPublishBacklogged() bool {
	return m.isPublishQueueFull() || len(m.publishes) > 0 && m.tickCount-m.publishes[0].startTick >= backlogTicks
}

func (m *Manager) isPublishQueueFull() bool {
	return len(m.publishes) >= publishBacklog+m.config.SlotCount
}

func (m *Manager) hasClaimsOf(schedulerLink *link) bool {
	isOwned := func(held *job) bool { return held.link == schedulerLink }
	for _, jobs := range m.getJobLists() {
		if slices.ContainsFunc(jobs, isOwned) {
			return true
		}
	}
	hasOwnedJob := func(pending publish) bool { return isOwned(pending.job) }
	return slices.ContainsFunc(m.publishes, hasOwnedJob) || slices.ContainsFunc(m.joins, hasOwnedJob)
}
