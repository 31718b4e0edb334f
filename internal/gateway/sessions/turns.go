package sessions

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync/atomic"
	"time"
)

// journal/bug-surge-stalls-playing-viewers.md has the measurements behind these values.
const (
	// turnsPerCore requests of recent sessions run for each pass of a core through its runnable goroutines.
	turnsPerCore = 16
	// A session is recent unless it started surgeLeadTime before the congestion, which shows only after its cause.
	surgeLeadTime = 3 * time.Second
	// A wait for a turn causes no timeout of a statement, so it must be turnDelayTolerance times as long to suspend sessions.
	turnDelayTolerance = 4
	// A congestion ends congestionHoldTime after the last delay above pacingDelay, once no session waits.
	congestionHoldTime = 5 * time.Second
)

// turnQueue makes the requests of recent sessions wait outside the run queue while the gateway is congested.
// The runtime has no priorities, so they would otherwise delay every other request, statement and connection alike.
type turnQueue struct {
	permits chan struct{}
	// congestedAt is the start of the congestion, or 0.
	congestedAt  atomic.Int64
	waitingCount atomic.Int64
	latestWait   atomic.Int64
	// delayedAt is the time of the last delay above pacingDelay. startLimiter.mutex guards it.
	delayedAt time.Duration
}

// addSampleLocked takes the delay of the run queue, and returns the wait for a turn.
func (q *turnQueue) addSampleLocked(now, cpuDelay time.Duration, hasWaitingSessions bool) (turnDelay time.Duration) {
	if q.waitingCount.Load() > 0 {
		turnDelay = time.Duration(q.latestWait.Load())
	}
	if max(cpuDelay, turnDelay) > pacingDelay {
		q.delayedAt = now
		q.congestedAt.CompareAndSwap(0, int64(now))
	} else if now-q.delayedAt > congestionHoldTime && !hasWaitingSessions {
		q.congestedAt.Store(0)
	}
	return turnDelay
}

// WaitForTurn returns when a request of session id, which is started, may use the CPU, or ctx is done.
// It calls getContext only for a request that must queue.
func (t *Table) WaitForTurn(id ID, getContext func() context.Context) error {
	q := &t.turns
	congestedAt, isRecent := time.Duration(q.congestedAt.Load()), false
	if congestedAt != 0 {
		t.useGroup(maphash.String(t.seed, id.Name), func(_ time.Duration, g *Group) {
			current := g.findSession(id)
			isRecent = current != nil && current.grant != nil && current.grant.grantedAt > congestedAt-surgeLeadTime
		})
	}
	if !isRecent {
		return nil
	}
	ctx, queuedAt := getContext(), time.Now()
	q.waitingCount.Add(1)
	defer q.waitingCount.Add(-1)
	select {
	case q.permits <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	runtime.Gosched()
	<-q.permits
	q.latestWait.Store(int64(time.Since(queuedAt)))
	return nil
}
