package worker

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// stage is what a claim is doing until its first segment is ready, or its part is encoded.
type stage int

const (
	stageQueue stage = iota
	stageOpen
	stageRead
	stageEncode
	stageSuspended
	stageScan
	stageTransfer
	stageJoin
	stagePublish
	stageCount
)

var stageNames = [stageCount]string{"queue", "open", "read", "encode", "suspended", "scan", "transfer", "join", "publish"}

// stageTimer measures the stages of one claim. The worker's mutex guards it.
type stageTimer struct {
	claim.Claim
	durations [stageCount]time.Duration
	// phase is stageCount once the timer has ended. isBlocked, isSuspended and isHeld subdivide stageEncode.
	phase                          stage
	isBlocked, isSuspended, isHeld bool
	changedAt                      time.Time
}

func newStageHistogram(metrics promauto.Factory) *prometheus.HistogramVec {
	histogram := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "playhead_worker_stage_seconds", Help: "Time that a must claim spends in a stage, up to its first segment.",
		Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
	}, []string{"stage"})
	for _, name := range stageNames {
		histogram.WithLabelValues(name)
	}
	return histogram
}

func startStageTimer(timed claim.Claim, phase stage) *stageTimer {
	timer := &stageTimer{Claim: timed, phase: phase, changedAt: time.Now()}
	if phase == stageOpen {
		timer.durations[stageQueue] = max(timed.Age, 0)
	}
	return timer
}

// recordElapsed must precede each change of the timer's state.
func (t *stageTimer) recordElapsed() {
	current, now := t.phase, time.Now()
	switch {
	case current != stageEncode:
	case t.isHeld:
		current = stageScan
	case t.isSuspended:
		current = stageSuspended
	case t.isBlocked:
		current = stageRead
	}
	if current < stageCount {
		t.durations[current] += now.Sub(t.changedAt)
	}
	t.changedAt = now
}

// advancePhase reports whether phase follows the current one.
func (t *stageTimer) advancePhase(phase stage) (isNew bool) {
	t.recordElapsed()
	isNew, t.phase = phase > t.phase, max(t.phase, phase)
	return isNew
}

// reportStagesLocked ends timer. Only the first call has an effect.
func (w *worker) reportStagesLocked(timer *stageTimer) {
	if !timer.advancePhase(stageCount) {
		return
	}
	for index, duration := range timer.durations {
		if duration > 0 && timer.Tier == demand.Must && !timer.Track.IsScan() && timer.Track != segment.TrackIndexRecord {
			w.stageSeconds.WithLabelValues(stageNames[index]).Observe(duration.Seconds())
		}
	}
	if !w.node.Logger.Enabled(w.lifetime, slog.LevelDebug) {
		return
	}
	attributes := []any{
		"title", timer.Title.ID, "track", timer.Track.String(), "index", timer.Segments.Start, "segment_count", timer.Segments.Len(),
		"part", []int{int(timer.Part.Start), int(timer.Part.End)}, "next_part_count", len(timer.NextParts),
		"age_ms", timer.Age.Milliseconds(), "estimate_ms", timer.Cost.Milliseconds(),
	}
	for index, duration := range timer.durations {
		if duration > 0 {
			attributes = append(attributes, stageNames[index]+"_ms", duration.Milliseconds())
		}
	}
	w.node.Logger.Debug("claim stages", attributes...)
}
