package executor

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	auditRecordFormat = 1
	// One worker audits a version in each auditLeaseInterval, apart from urgent audits. The wall clock
	// only selects the index of the lease, so a jump causes at most a duplicate or a later audit.
	auditLeaseInterval   = 30 * time.Second
	auditLeaseIndexCount = 1 << 28
	// A background audit sleeps auditIdleFactor times as long as it has worked, because it holds no slot.
	auditIdleFactor = 5
	// auditStallTimeout bounds the time between two reports of progress.
	auditStallTimeout = 5 * time.Minute
	// auditPauseTimeout bounds the time for which an urgent audit keeps its process and buffers without a permit or a waiting job.
	auditPauseTimeout = 10 * time.Second
)

var (
	errAuditRecorded = errors.New("another worker has completed the audit")
	errAuditPaused   = errors.New("the audit has had neither a permit nor a waiting job")
	errAuditStalled  = problem.Errorf(problem.SourceUnavailable, "the audit has made no progress for %s", auditStallTimeout)
)

// auditRecord is an object of segment.TrackAudit or segment.TrackPacketAudit.
type auditRecord struct {
	Format int `json:"format"`
	// Nonce distinguishes the leases of two workers.
	Nonce string `json:"nonce,omitempty"`
}

func computeAuditLeaseIndex(instant time.Time) uint32 {
	return 1 + uint32(uint64(instant.UnixNano()/int64(auditLeaseInterval))%auditLeaseIndexCount)
}

// auditTitle returns nil once the store records that an audit of title has passed. If one fails, it supersedes the version.
func (e *Executor) auditTitle(title segment.TitleRef, run *auditRun, isAfterProbe bool) error {
	task := Task{Title: title, Track: segment.TrackManifest}
	err := e.useSource(e.publishContext, task, func(ctx context.Context, task Task, name string) error {
		manifest, err := e.loadTaskManifest(ctx, task, name)
		if err != nil {
			return err
		}
		defer run.releasePermit()
		if err := e.waitForAuditTurn(ctx, task, run, isAfterProbe); err != nil {
			return err
		} else if err := e.scanSource(ctx, task, manifest, run); err != nil {
			return err
		}
		_, err = e.publishAuditRecord(ctx, task, run.track, 0, auditRecord{})
		return err
	})
	if errors.Is(err, errAuditRecorded) {
		return nil
	} else if err != nil && e.publishContext.Err() == nil && !errors.Is(err, errAuditPaused) {
		slog.Warn("the audit of a title has failed", "title", title.ID, "error", err)
	}
	return err
}

// waitForAuditTurn returns when the audit is urgent, or when this worker has a permit and, unless isAfterProbe, the lease.
func (e *Executor) waitForAuditTurn(ctx context.Context, task Task, run *auditRun, isAfterProbe bool) error {
	for ; !run.isUrgent(); isAfterProbe = false {
		if !isAfterProbe {
			if err := e.checkAuditIsPending(ctx, task, run.track); err != nil {
				return err
			}
			_ = wait.Sleep(run.background, auditLeaseInterval) // The worker of the probe, or the holder of the lease, can be alive.
		}
		if run.acquirePermit(run.background, e.audits.backgroundPermits[run.track]) != nil {
			break
		}
		hasTurn, err := isAfterProbe, e.checkAuditIsPending(ctx, task, run.track)
		if err == nil && !hasTurn {
			hasTurn, err = e.takeAuditLease(ctx, task, run.track, computeAuditLeaseIndex(time.Now()))
		}
		if err != nil || hasTurn {
			return err
		}
		run.releasePermit()
	}
	return e.checkAuditIsPending(ctx, task, run.track)
}

// checkAuditIsPending fails with errAuditRecorded if the version has passed an audit, and with problem.VersionGone
// if it is superseded or purged. If a record is unreadable, it returns nil, because a duplicate audit is harmless.
func (e *Executor) checkAuditIsPending(ctx context.Context, task Task, track segment.Track) error {
	var record auditRecord
	data, err := e.readSharedObject(ctx, task.Title.Key(track, 0), task.file.IsEncrypted())
	if err == nil && json.Unmarshal(data, &record) == nil && record.Format == auditRecordFormat {
		return errAuditRecorded
	}
	_, err = e.readSharedObject(ctx, task.Title.Key(segment.TrackSuperseded, 0), false)
	if err == nil || errors.Is(err, model.ErrRetired) {
		return problem.Errorf(problem.VersionGone,
			"version %s of title %q was superseded or purged: get the title again for its new URLs", task.Title.Version, task.Title.ID)
	}
	return ctx.Err()
}

func (e *Executor) takeAuditLease(ctx context.Context, task Task, track segment.Track, index uint32) (isHolder bool, _ error) {
	return e.publishAuditRecord(ctx, task, track, index, auditRecord{Nonce: rand.Text()})
}

func (e *Executor) publishAuditRecord(
	ctx context.Context, task Task, track segment.Track, index uint32, record auditRecord,
) (isWinner bool, _ error) {
	record.Format = auditRecordFormat
	data, err := json.Marshal(record)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_, isWinner, err = e.commitObject(ctx, task, task.Title.Key(track, index), data)
	return isWinner, err
}

// scanSource runs the audit of run.track, and meanwhile takes the lease of each next interval.
func (e *Executor) scanSource(ctx context.Context, task Task, manifest *segment.Manifest, run *auditRun) error {
	auditor, isAuditor := e.config.Encoder.(encoder.Auditor)
	if !isAuditor {
		return fmt.Errorf("encoder %T cannot audit title %s", e.config.Encoder, task.Title.ID)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(auditStallTimeout, func() { cancel(errAuditStalled) })
	defer stallTimer.Stop()
	leaseIndex, resumedAt := uint32(0), time.Now()
	job := encoder.Job{Title: task.Title, Manifest: manifest, File: task.file, LoadIndexPage: e.newPageLoader(task, manifest)}
	audit := auditor.Audit
	if run.track == segment.TrackPacketAudit {
		audit = auditor.AuditPackets
	}
	err := audit(ctx, job, func(auditedUntil time.Duration) error {
		run.updateState(func(state *auditState) { state.auditedUntil = max(state.auditedUntil, auditedUntil) })
		stallTimer.Reset(auditStallTimeout)
		idleTime := min(auditIdleFactor*time.Since(resumedAt), auditLeaseInterval/4)
		if next := computeAuditLeaseIndex(time.Now().Add(auditLeaseInterval)); next != leaseIndex {
			if err := e.checkAuditIsPending(ctx, task, run.track); err != nil {
				return err
			}
			leaseIndex = next
			_, _ = e.takeAuditLease(ctx, task, run.track, next) // Without the lease, another worker only repeats the reads.
		}
		_ = wait.Sleep(run.background, idleTime)
		err := run.waitForPermitOrJob(ctx, e.audits.urgentPermits)
		resumedAt = time.Now()
		return err
	})
	if err != nil && errors.Is(context.Cause(ctx), errAuditStalled) {
		return errAuditStalled
	}
	return err
}
