package executor

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// A worker keeps maxPendingAuditCount audits, and as many more for jobs that wait. A later job starts one that it drops.
	maxPendingAuditCount = 256
	// Of those for which no job waits, maxBackgroundAuditCount and maxUrgentAuditCount read their sources at a time.
	// The limits on jobs bound the others, which need no permit.
	maxBackgroundAuditCount, maxUrgentAuditCount = 1, 2
	// A failed audit is repeated after auditRetryDelay, or after urgentAuditRetryDelay for a job that waits.
	auditRetryDelay, urgentAuditRetryDelay = 5 * time.Minute, 2 * time.Second
	maxEndedAuditCount                     = 50_000
)

var errTooManyAudits = problem.Errorf(problem.Busy, "the worker has %d pending audits of titles", 2*maxPendingAuditCount)

// auditRun is one attempt of this worker to have a title version audited.
type auditRun struct {
	// track is segment.TrackAudit or segment.TrackPacketAudit.
	track segment.Track
	// background is done once a job waits for the audit, which is urgent from then on.
	background context.Context
	makeUrgent context.CancelFunc
	// permits is nil, or the semaphore of which the audit holds one unit. Only the goroutine of the audit uses it.
	permits *semaphore.Weighted

	mutex       sync.Mutex
	state       auditState
	waiterCount int
	// cancelPause is set by startPause.
	cancelPause context.CancelFunc
}

type auditState struct {
	auditedUntil time.Duration
	// endedAt is zero while the audit is pending.
	endedAt time.Time
	err     error
	// changed is closed when another state replaces this one.
	changed chan struct{}
}

// coversInstant reports whether a seek to the media time instant needs no further audit.
func (s auditState) coversInstant(instant time.Duration) bool {
	return instant <= s.auditedUntil || !s.endedAt.IsZero() && s.err == nil
}

func (r *auditRun) isUrgent() bool { return r.background.Err() != nil }

func (r *auditRun) getState() auditState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state
}

func (r *auditRun) updateState(update func(*auditState)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.state)
	close(r.state.changed)
	r.state.changed = make(chan struct{})
}

// addWaiters changes the number of jobs that wait for the audit.
func (r *auditRun) addWaiters(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiterCount += count; count > 0 && r.cancelPause != nil {
		r.cancelPause()
	}
}

// startPause returns false if a job waits for the audit. Otherwise the next such job calls cancel.
func (r *auditRun) startPause(cancel context.CancelFunc) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancelPause = cancel
	return r.waiterCount == 0
}

func (r *auditRun) acquirePermit(ctx context.Context, permits *semaphore.Weighted) error {
	err := permits.Acquire(ctx, 1)
	if err == nil {
		r.permits = permits
	}
	return err
}

func (r *auditRun) releasePermit() {
	if r.permits != nil {
		r.permits.Release(1)
	}
	r.permits = nil
}

// waitForPermitOrJob returns once the audit has a permit, or a job waits for it.
// It fails with errAuditPaused after auditPauseTimeout.
func (r *auditRun) waitForPermitOrJob(ctx context.Context, permits *semaphore.Weighted) error {
	pause, cancel := context.WithTimeout(ctx, auditPauseTimeout)
	defer cancel()
	if r.permits == nil && r.startPause(cancel) && errors.Is(r.acquirePermit(pause, permits), context.DeadlineExceeded) {
		return errAuditPaused
	}
	return ctx.Err()
}

// waitForInstant returns nil once the audit has covered the media time instant.
func (r *auditRun) waitForInstant(ctx context.Context, instant time.Duration) error {
	r.addWaiters(1)
	defer r.addWaiters(-1)
	for {
		state := r.getState()
		if state.coversInstant(instant) {
			return nil
		} else if state.err != nil {
			return state.err
		}
		r.makeUrgent()
		select {
		case <-state.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// auditRegistry holds the audits of a worker by the key of their record.
type auditRegistry struct {
	// backgroundPermits has a semaphore for each auditRun.track, so that no audit of keyframes waits for the read of a whole title.
	backgroundPermits map[segment.Track]*semaphore.Weighted
	urgentPermits     *semaphore.Weighted

	mutex   sync.Mutex
	pending map[cacheKey]*auditRun
	ended   *otter.Cache[cacheKey, *auditRun]
}

func newAuditRegistry() *auditRegistry {
	return &auditRegistry{
		backgroundPermits: map[segment.Track]*semaphore.Weighted{
			segment.TrackAudit:       semaphore.NewWeighted(maxBackgroundAuditCount),
			segment.TrackPacketAudit: semaphore.NewWeighted(maxBackgroundAuditCount),
		},
		urgentPermits: semaphore.NewWeighted(maxUrgentAuditCount),
		pending:       map[cacheKey]*auditRun{},
		ended:         otter.Must(&otter.Options[cacheKey, *auditRun]{MaximumSize: maxEndedAuditCount}),
	}
}

// findOrStartAudit returns nil if the worker has too many audits. instant is the media time that a job waits for, or 0.
// A new audit takes no lease and waits for no other worker if isAfterProbe.
func (e *Executor) findOrStartAudit(
	title segment.TitleRef, track segment.Track, instant time.Duration, isAfterProbe bool,
) *auditRun {
	registry, key := e.audits, e.newEpochKey(title.Key(track, 0))
	maxCount, retryDelay := maxPendingAuditCount, auditRetryDelay
	if instant > 0 {
		maxCount, retryDelay = 2*maxPendingAuditCount, urgentAuditRetryDelay
	}
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	var auditedUntil time.Duration
	if run := registry.pending[key]; run != nil {
		return run
	} else if run, hasEnded := registry.ended.GetIfPresent(key); hasEnded {
		state := run.getState()
		hasFailedRecently := time.Since(state.endedAt) < retryDelay && !errors.Is(state.err, errAuditPaused)
		if state.err == nil || instant > 0 && state.coversInstant(instant) || hasFailedRecently {
			return run
		}
		auditedUntil = state.auditedUntil
	}
	if len(registry.pending) >= maxCount {
		return nil
	}
	run := &auditRun{track: track, state: auditState{auditedUntil: auditedUntil, changed: make(chan struct{})}}
	run.background, run.makeUrgent = context.WithCancel(e.publishContext)
	registry.pending[key] = run
	e.publishes.Go(func() {
		defer run.makeUrgent()
		err := e.auditTitle(title, run, isAfterProbe)
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		run.updateState(func(state *auditState) { state.endedAt, state.err = time.Now(), err })
		registry.ended.Set(key, run)
		delete(registry.pending, key)
	})
	return run
}

// auditScans implements encoder.ScanControl.
type auditScans struct {
	executor *Executor
	task     Task
}

func (s auditScans) selectAudit(need encoder.ScanNeed) (_ auditControl, instant time.Duration) {
	control := auditControl{s.executor, s.task.Title, segment.TrackAudit, s.task.monitor}
	if s.task.Track.Kind() != segment.KindVideo {
		return control, math.MaxInt64
	} else if need.Kind == encoder.ScanPackets {
		control.track = segment.TrackPacketAudit
	}
	return control, need.Until
}

func (s auditScans) StartScan(need encoder.ScanNeed, isBackground bool) {
	control, instant := s.selectAudit(need)
	if isBackground {
		control.StartAudit()
	} else if run := s.executor.findOrStartAudit(control.title, control.track, instant, false); run != nil {
		run.makeUrgent()
	}
}

func (s auditScans) WaitForScan(ctx context.Context, need encoder.ScanNeed) ([]encoder.ScanRecord, error) {
	control, instant := s.selectAudit(need)
	err := control.WaitForAudit(ctx, instant)
	if problem.GetCode(err) == problem.SourceDamaged {
		return []encoder.ScanRecord{{Kind: need.Kind, End: need.Until, Damage: err.Error()}}, nil
	}
	return nil, err
}

func (s auditScans) AddScanRecord(encoder.ScanRecord) {}

// auditControl gives access to one audit of a title version.
type auditControl struct {
	executor *Executor
	title    segment.TitleRef
	track    segment.Track
	monitor  *inputMonitor
}

func (c auditControl) StartAudit() { c.executor.findOrStartAudit(c.title, c.track, 0, false) }

func (c auditControl) WaitForAudit(ctx context.Context, instant time.Duration) error {
	c.monitor.addReads(1)
	defer c.monitor.addReads(-1)
	for {
		run := c.executor.findOrStartAudit(c.title, c.track, instant, false)
		if run == nil {
			return errTooManyAudits
		} else if err := run.waitForInstant(ctx, instant); !errors.Is(err, errAuditPaused) {
			return err
		}
	}
}
