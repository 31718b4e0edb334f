package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/tuning"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// failure records the failed attempts at one segment.
type failure struct {
	tuning *tuning.Tuning
	// incompleteProbers holds the workers whose probe has lacked a chunk. A later success proves no fault of theirs.
	incompleteProbers []*worker
	// confirmationDeadline is ConfirmationTimeout after the last of them was added.
	confirmationDeadline time.Duration

	err          error
	failedAt     time.Duration
	attemptCount int
	// isFinal means that err is reported to viewers.
	isFinal bool
	// hasJob means that a job demands the title. It waits for the result, as the viewer of a soon window does.
	hasJob bool
	// workers holds the workers that have failed since the last final failure.
	workers []*worker
	// confirmingWorkers holds those of them whose error was permanent.
	confirmingWorkers []*worker
	// retryHolder is the worker that got the latest retry.
	retryHolder *worker
	// awaitsOtherWorker reserves the segment for a worker that is not among them.
	awaitsOtherWorker bool
	// titleErr is the last failure to read the title, since the last final one, of a worker that can read the source.
	titleErr error
}

// getRetryTime returns the time from which demand at tier may claim the segment. A nil failure has no delay.
func (f *failure) getRetryTime(tier demand.Tier) time.Duration {
	switch {
	case f == nil:
		return minTime
	case f.awaitsOtherWorker:
		return f.failedAt + f.tuning.OtherWorkerTimeout
	case !f.isFinal:
		return f.failedAt + time.Duration(f.attemptCount-1)*f.tuning.AttemptDelay
	case tier == demand.Must, (tier == demand.Soon || f.hasJob) && !problem.GetCode(f.err).IsPermanent():
		return f.failedAt + f.tuning.MustRetryDelay
	default:
		return f.failedAt + f.tuning.FarRetryDelay
	}
}

// startBackoff suspends the work on the track of held, which has failed, outside must windows.
func (t *leaseTable) startBackoff(held *lease, isSourceUnavailable, hasJob bool) {
	failedTrack := held.track
	backoff := t.tuning.MinTrackBackoff << min(failedTrack.failureCount, t.tuning.MaxBackoffDoublings)
	failedTrack.resumesAt[demand.Background] = t.now + backoff
	if isSourceUnavailable {
		held.holder.sourceFailureExpiresAt = t.now + t.tuning.FaultRetention
		if backoff = min(backoff, t.tuning.MustRetryDelay); hasJob { // Such an attempt wastes no encode.
			failedTrack.resumesAt[demand.Background] = t.now + backoff
		}
	}
	failedTrack.resumesAt[demand.Soon] = t.now + backoff
	failedTrack.failureCount++
}

func (t *leaseTable) recordFailure(held *lease, index uint32, err error) {
	failedTrack := held.track
	if failedTrack.ready.Contains(index) {
		return
	}
	t.statistics.FailureCount++
	hasJob := slices.ContainsFunc(failedTrack.title.viewers, func(current *viewer) bool { return current.IsJob })
	isUnavailable := problem.GetCode(err) == problem.SourceUnavailable
	t.startBackoff(held, isUnavailable, hasJob)
	pending := failedTrack.ensurePending(index)
	if pending.failure == nil {
		pending.failure = &failure{tuning: t.tuning}
	}
	failed := pending.failure
	failed.err, failed.failedAt = err, t.now
	failed.attemptCount++
	failed.hasJob = hasJob
	isOutage := isUnavailable && source.DescribesOutage(err.Error())
	if isUnavailable && !isOutage {
		failed.titleErr = err
	}
	// A run reads ahead, so its error can belong to a later segment. The retry is a single segment.
	isPermanent := problem.GetCode(err).IsPermanent() && held.Segments.Len() == 1
	failed.awaitsOtherWorker = t.addRetry(held, index, isPermanent)
	failed.isFinal = !failed.awaitsOtherWorker && (failed.attemptCount >= t.tuning.MaxAttempts || isPermanent)
	if !failed.isFinal {
		return
	}
	if isOutage && failed.titleErr != nil { // Jobs wait for an outage without a limit, so every attempt must have met one.
		err, failed.err = failed.titleErr, failed.titleErr
	}
	failed.workers, failed.confirmingWorkers, failed.titleErr = nil, nil, nil
	if problem.GetCode(err) == problem.IncompleteProbe {
		err = problem.Errorf(problem.SourceUnavailable, "the other workers cannot read the source: %s", err.Error())
		failed.err = err
	}
	isUpgrade := held.Track == segment.TrackManifest && index > 0
	isPostponed := isUpgrade && problem.GetCode(err) == problem.Busy // Viewers get the stored version meanwhile.
	if problem.GetCode(err) == problem.SourceDamaged {
		t.damages.addDamage(damage{held.Title.ID, held.Title.Key(held.Track, index), err, t.now})
	} else if !isPostponed && (held.Track == segment.TrackManifest || !failedTrack.title.isProbeUndone()) {
		t.statistics.recordFinalFailure(t.now, held.Title.ID, err)
		if hasJob && !problem.GetCode(err).IsPermanent() {
			t.statistics.jobRetryAt = failedTrack.resumesAt[demand.Background]
		}
	}
	failedTrack.title.hasFailure = true
	var notified []GatewayID
	for _, current := range failedTrack.title.viewers {
		if current.waitsFor(current.findTier(index)) && !slices.Contains(notified, current.gateway) {
			notified = append(notified, current.gateway)
			t.effects.SendFailure(current.gateway, held.Title.Key(held.Track, index), err)
		}
	}
}

// waitsFor reports whether the viewer's gateway needs the failures of its segments at tier.
func (v *viewer) waitsFor(tier demand.Tier) bool {
	return tier <= demand.Soon || tier == demand.Background && v.IsJob && v.gateway != ownGateway
}

func (t *track) endBackoff() {
	t.failureCount = 0
	clear(t.resumesAt[:])
}

// repeatForJob makes the failed segments of a job's new demand claimable, so that its verdict comes from a read of its own.
// A job states its demand again after each temporary failure, which therefore keeps its retry time.
func (t *leaseTable) repeatForJob(job *viewer) {
	if !job.IsJob || !job.title.hasFailure {
		return
	}
	for _, queued := range job.cursors {
		for index, pending := range queued.track.pending {
			failed := pending.failure
			if failed == nil || !failed.isFinal || job.findTier(index) != demand.Background {
				continue
			}
			if code := problem.GetCode(failed.err); !failed.hasJob || code.IsPermanent() && code != problem.VersionGone {
				*failed = failure{tuning: t.tuning, err: failed.err, failedAt: failed.failedAt}
				queued.track.endBackoff()
				t.titles.scheduleRescan(job.title, t.now)
			}
		}
	}
}

// sendKnownFailures reports the failed segments that a request of the viewer can
// be waiting for: those in its must windows, and the first missing one of each soon window.
func (t *leaseTable) sendKnownFailures(current *viewer) {
	// A gateway learns of a purge from the store. A report from here could be one that a restore has undone.
	if !current.title.hasFailure || current.title.isRetired {
		return
	}
	for demanded, index := range current.iterateMustSegments(current.Windows) {
		t.sendKnownFailure(current, demanded, index)
	}
	for _, window := range current.Windows {
		for _, queued := range current.cursors {
			if index := queued.track.ready.FindMissing(window.Start); window.Tier != demand.Must && current.waitsFor(window.Tier) &&
				index < window.End {
				t.sendKnownFailure(current, queued.track, index)
			}
		}
	}
}

func (t *leaseTable) sendKnownFailure(current *viewer, demanded *track, index uint32) {
	key := current.Title.Key(demanded.id, index)
	pending := demanded.pending[index]
	if pending == nil || pending.failure == nil || !pending.failure.isFinal {
		return
	}
	tier := current.findTier(index)
	isInBackoff := tier == demand.Soon && demanded.resumesAt[tier] > t.now && !pending.isClaimed()
	if pending.failure.getRetryTime(tier) > t.now || isInBackoff {
		t.effects.SendFailure(current.gateway, key, pending.failure.err)
	}
}
