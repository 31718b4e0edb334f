package worker

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/worker/executor"
)

// joinTimeout bounds the wait of a join for its source, because no scheduler can cancel a join.
const joinTimeout = time.Minute

var errMissingSegments = errors.New("the encoder returned before its last segment")

// job controls one call of the executor.
type job struct {
	cancel     context.CancelFunc
	suspension encoder.Suspension
	timer      *stageTimer
}

// StartJob implements slots.Effects.
func (w *worker) StartJob(started claim.Claim, threadCount int) {
	ctx, cancel := context.WithCancel(w.lifetime)
	if started.Track == segment.TrackManifest && w.remuxShare > lightRemuxShare {
		ctx = source.PreferFewRequests(ctx)
	}
	timer := startStageTimer(started, stage.Open)
	onStart := func() { w.update(func(now time.Duration) { w.manager.HandleEncoderStart(now, started.ID) }) }
	control := &job{cancel: cancel, timer: timer, suspension: encoder.Suspension{OnStart: onStart}}
	w.jobs[started.ID] = control
	w.countStart(started)
	if !started.Part.IsWhole() {
		w.parts.PrefetchParts(started.OtherParts)
	}
	partID := started.ID
	task := executor.Task{
		Title: started.Title, Track: started.Track, Segments: started.Segments, Part: started.Part, NextParts: started.NextParts,
		AudioTrack: started.AudioTrack, AudioSegments: started.AudioSegments, NeedsCompleteProbe: started.NeedsCompleteProbe,
		Tier: started.Tier, IsBlocking: started.IsBlocking, Threads: threadCount, Suspension: &control.suspension,
		IsDue: started.Slack < segment.Duration,
		Slack: started.Slack, ScanStart: started.ScanStart,
		RequestScan: w.newScanRequester(started.Title, started.Track, started.Segments.Start, started.Slack),
		OnHeld: func(isHeld bool) {
			w.update(func(now time.Duration) {
				timer.recordElapsed()
				timer.isHeld = isHeld
				w.manager.HandleHeld(now, started.ID, isHeld)
			})
		},
		OnDamage: func(damage error) { w.update(func(time.Duration) { w.manager.HandleDamage(started.ID, damage) }) },
		GetBusyTime: func() (busyTime time.Duration) {
			w.update(func(now time.Duration) { busyTime = w.manager.GetBusyTime(now, started.ID) })
			return busyTime
		},
		OnOpened: func() { w.update(func(time.Duration) { timer.advancePhase(stage.Encode) }) },
		OnBlocked: func(isBlocked bool) {
			w.update(func(now time.Duration) {
				timer.recordElapsed()
				timer.isBlocked = isBlocked
				w.manager.HandleBlocked(now, started.ID, isBlocked)
			})
		},
		OnEncoded: func(index uint32, encodedPart []byte) {
			if encodedPart != nil {
				w.parts.AddPart(partID, encodedPart)
				partID++
			}
			w.update(func(now time.Duration) {
				if encodedPart != nil {
					w.reportStagesLocked(timer, index)
				} else {
					timer.startPublish(index)
				}
				if w.manager.HandleEncoded(now, started.ID) && encodedPart == nil {
					w.encodesStarted[started.Tier].Inc()
				}
			})
		},
		OnPublished: func(index uint32, err error) { w.handlePublished(timer, index, err) },
	}
	w.goroutines.Go(func() {
		defer cancel()
		defer w.load.addClaim(started.Track)()
		err := w.executor.Execute(ctx, task)
		w.logFailure(ctx, started, err)
		w.update(func(now time.Duration) {
			// The manager ignores this for a job that has finished or was cancelled.
			w.manager.HandleFailed(now, started.ID, cmp.Or(convertStoreOutage(err), errMissingSegments))
			delete(w.jobs, started.ID)
		})
	})
}

func (w *worker) countStart(started claim.Claim) {
	if started.Track.Kind() != segment.KindMetadata && started.Part.Start == 0 {
		w.encodesStarted[started.Tier].Inc()
	}
	if !started.Part.IsWhole() {
		w.partsStarted.Inc()
	}
}

// StartJoin implements slots.Effects.
func (w *worker) StartJoin(started claim.Join) {
	w.joinsStarted.Inc()
	timer := startStageTimer(started.Claim, stage.Transfer)
	task := executor.Task{
		Title: started.Title, Track: started.Track, Segments: started.Segments,
		OnEncoded: func(index uint32, _ []byte) {
			w.update(func(time.Duration) {
				timer.startPublish(index)
				w.manager.HandleJoined(started.ID)
			})
		},
		OnPublished: func(index uint32, err error) { w.handlePublished(timer, index, err) },
	}
	w.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(w.lifetime, joinTimeout)
		defer cancel()
		var err error
		if task.PartsToJoin, err = w.parts.CollectParts(ctx, started.Parts); err == nil {
			timer.advancePhase(stage.Join)
			err = w.executor.Execute(ctx, task)
		}
		if err != nil {
			task.OnPublished(started.Segments.Start, err)
		}
	})
}

func (w *worker) handlePublished(owner *stageTimer, index uint32, err error) {
	w.logFailure(w.lifetime, owner.Claim, err)
	w.update(func(now time.Duration) {
		w.manager.HandlePublished(now, owner.ID, index, convertStoreOutage(err))
		w.reportStagesLocked(owner.publishes[index], index)
		delete(owner.publishes, index)
	})
}

// convertStoreOutage turns an outage of the store into an error that viewers retry, and that names no node.
func convertStoreOutage(err error) error {
	if errors.Is(err, storeclient.ErrUnavailable) && problem.GetCode(err) == problem.Internal {
		return problem.Errorf(problem.Busy, "%w", storeclient.ErrUnavailable)
	}
	return err
}

// logFailure logs err, unless it is nil or the result of cancelling ctx.
func (w *worker) logFailure(ctx context.Context, failed claim.Claim, err error) {
	if err != nil && ctx.Err() == nil {
		w.node.Logger.Warn("claim failed",
			"title", failed.Title.ID, "track", failed.Track.String(), "start_index", failed.Segments.Start, "error", err)
	}
}

// SetJobSuspended implements slots.Effects.
func (w *worker) SetJobSuspended(id claim.ID, isSuspended bool) {
	changed := w.jobs[id]
	changed.suspension.SetSuspended(isSuspended)
	changed.timer.recordElapsed()
	changed.timer.isSuspended = isSuspended
}

// CancelJob implements slots.Effects.
func (w *worker) CancelJob(id claim.ID) { w.jobs[id].cancel() }
