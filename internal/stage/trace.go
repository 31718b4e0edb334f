package stage

import (
	"context"
	"sync"
	"time"
)

type traceKey struct{}

// Trace times one operation, which is in one stage at a time. It is safe for concurrent use, and a nil Trace records nothing.
type Trace struct {
	mutex   sync.Mutex
	times   Times
	current Stage
	// enteredAt is relative to startedAt, because a reading of the monotonic clock alone costs half as much.
	startedAt time.Time
	enteredAt time.Duration
}

// WithTrace returns a context for which GetTrace returns trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// GetTrace returns the trace of ctx, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

func (t *Trace) update(updateLocked func()) {
	if t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		updateLocked()
	}
}

// EnterStage ends the current stage, which it returns, and starts next. The first call starts the trace.
func (t *Trace) EnterStage(next Stage) (previous Stage) {
	t.update(func() { previous = t.enterLocked(next) })
	return previous
}

// ReplaceStage is EnterStage if the current stage is expected.
func (t *Trace) ReplaceStage(expected, next Stage) {
	t.update(func() {
		if t.current == expected {
			t.enterLocked(next)
		}
	})
}

func (t *Trace) enterLocked(next Stage) (previous Stage) {
	if previous, t.current = t.current, next; t.startedAt.IsZero() {
		t.startedAt = time.Now()
		return None
	}
	now := time.Since(t.startedAt)
	if previous != None {
		t.times[previous] += now - t.enteredAt
	}
	t.enteredAt = now
	return previous
}

// AddRemux ends RemuxDispatch with a call that took roundTrip, and whose worker has reported workerTimes.
// That stage keeps the time outside this call. The response to a concurrent hedge has no effect.
func (t *Trace) AddRemux(workerTimes Times, roundTrip time.Duration) {
	t.update(func() {
		if t.current == RemuxDispatch {
			t.enterLocked(None)
			workerTimes[RemuxTransfer] = roundTrip - workerTimes.ComputeTotal()
			t.times[RemuxDispatch] -= roundTrip
			t.times.MergeMaxima(workerTimes)
		}
	})
}

// GetSourceWaitTime returns the time since a remux has entered its current stage, if that waits for the source, or else zero.
func (t *Trace) GetSourceWaitTime() (waitTime time.Duration) {
	t.update(func() {
		if t.current == RemuxOpen || t.current == RemuxRead {
			waitTime = time.Since(t.startedAt) - t.enteredAt
		}
	})
	return waitTime
}

// GetTimes returns the stages of the operation itself, with the current one up to now.
func (t *Trace) GetTimes() (times Times) {
	t.update(func() {
		if t.current != None && !t.startedAt.IsZero() {
			t.enterLocked(t.current)
		}
		times = t.times
	})
	return times
}
