package worker

import (
	"log/slog"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

// stageTimer measures the stages of one segment or part of a claim. The worker's mutex guards it.
type stageTimer struct {
	claim.Claim
	durations stage.Times
	// phase is stage.None once the timer has ended. isBlocked, isSuspended and isHeld subdivide stage.Encode.
	phase                          stage.Stage
	isBlocked, isSuspended, isHeld bool
	changedAt                      time.Time
	// publishes holds the timers of the encoded segments, by index.
	publishes map[uint32]*stageTimer
}

func startStageTimer(timed claim.Claim, phase stage.Stage) *stageTimer {
	timer := &stageTimer{Claim: timed, phase: phase, changedAt: time.Now(), publishes: map[uint32]*stageTimer{}}
	if phase == stage.Open {
		timer.durations[stage.Queue] = max(timed.Age, 0)
	}
	return timer
}

// startPublish passes the times of the segment at index to a timer in t.publishes. t continues with the next segment.
func (t *stageTimer) startPublish(index uint32) {
	published := *t
	published.advancePhase(stage.Publish)
	t.publishes[index], t.durations, t.changedAt = &published, stage.Times{}, published.changedAt
}

// recordElapsed must precede each change of the timer's state.
func (t *stageTimer) recordElapsed() {
	current, now := t.phase, time.Now()
	switch {
	case current != stage.Encode:
	case t.isHeld:
		current = stage.Scan
	case t.isSuspended:
		current = stage.Suspended
	case t.isBlocked:
		current = stage.Read
	}
	if current < stage.None {
		t.durations[current] += now.Sub(t.changedAt)
	}
	t.changedAt = now
}

// advancePhase reports whether phase follows the current one.
func (t *stageTimer) advancePhase(phase stage.Stage) (isNew bool) {
	t.recordElapsed()
	isNew, t.phase = phase > t.phase, max(t.phase, phase)
	return isNew
}

// reportStagesLocked ends timer, which is that of the segment at index or nil. Only the first call has an effect.
func (w *worker) reportStagesLocked(timer *stageTimer, index uint32) {
	if timer == nil || !timer.advancePhase(stage.None) {
		return
	}
	if index != timer.Segments.Start {
		return
	} else if timer.Tier == demand.Must && !timer.Track.IsScan() && timer.Track != segment.TrackIndexRecord {
		w.stageSeconds.ObserveTimes(timer.durations)
	}
	if w.node.Logger.Enabled(w.lifetime, slog.LevelDebug) {
		w.node.Logger.Debug("claim stages",
			"title", timer.Title.ID, "track", timer.Track.String(), "index", index, "segment_count", timer.Segments.Len(),
			"part", []int{int(timer.Part.Start), int(timer.Part.End)}, "next_part_count", len(timer.NextParts),
			"age_ms", timer.Age.Milliseconds(), "estimate_ms", timer.Cost.Milliseconds(), "stages_ms", timer.durations.MapMilliseconds())
	}
}
