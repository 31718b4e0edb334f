package sessions

import (
	"context"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/scheduler/timeheap"
)

// journal/bugs/surge-stalls-playing-viewers.md has the measurements behind these values.
const (
	// turnsPerCore requests of recent sessions run for each pass of a core through its runnable goroutines.
	turnsPerCore = 16
	// A session is recent unless it started surgeLeadTime before the congestion, which shows only after its cause.
	surgeLeadTime = 3 * time.Second
	// A wait for a turn causes no timeout of a statement, so it must be turnDelayTolerance times as long to suspend sessions.
	turnDelayTolerance = 2
	// A congestion ends congestionHoldTime after the last delay above pacingDelay, once no session waits.
	congestionHoldTime = 5 * time.Second
	// contextDelay is the wait after which a request needs its context, which adds to the cost of a cached segment.
	contextDelay = 100 * time.Millisecond
)

// turnQueue makes the requests of recent sessions wait outside the run queue while the gateway is congested.
// The runtime has no priorities, so they would otherwise delay every other request, statement and connection alike.
type turnQueue struct {
	mutex     sync.Mutex
	freeCount int
	// waiters is ordered by the start of their sessions: in a long congestion, all sessions are recent.
	waiters timeheap.Heap[turnWaiter]
	// congestedAt is the start of the congestion, or 0.
	congestedAt atomic.Int64
	// delayedAt is the time of the last delay above pacingDelay. startLimiter.mutex guards it.
	delayedAt time.Duration
}

type turnWaiter struct {
	queuedAt time.Time
	granted  chan struct{}
}

func (q *turnQueue) computeMeanWait() (mean time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for _, node := range q.waiters {
		mean += now.Sub(node.Value.queuedAt) / time.Duration(len(q.waiters))
	}
	return mean
}

// acquireTurn returns nil if the caller must call releaseTurn. startedAt is the start of its session.
func (q *turnQueue) acquireTurn(getContext func() context.Context, startedAt time.Duration) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCount > 0 {
		q.freeCount--
		return nil
	}
	node := &timeheap.Node[turnWaiter]{Value: turnWaiter{queuedAt: time.Now(), granted: make(chan struct{})}}
	q.waiters.Set(node, startedAt)
	q.mutex.Unlock()
	select {
	case <-node.Value.granted:
	case <-time.After(contextDelay):
		select {
		case <-node.Value.granted:
		case <-getContext().Done():
		}
	}
	q.mutex.Lock()
	if node.Owner == nil {
		return nil
	}
	node.Remove()
	return context.Cause(getContext())
}

func (q *turnQueue) releaseTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if next, isFound := q.waiters.PopDue(math.MaxInt64); isFound {
		close(next.granted)
	} else {
		q.freeCount++
	}
}

// addSampleLocked takes the delay of the run queue, and returns the wait for a turn.
func (q *turnQueue) addSampleLocked(now, cpuDelay time.Duration, hasWaitingSessions bool) (turnDelay time.Duration) {
	if turnDelay = q.computeMeanWait(); max(cpuDelay, turnDelay) > pacingDelay {
		q.delayedAt = now
		q.congestedAt.CompareAndSwap(0, int64(now))
	} else if now-q.delayedAt > congestionHoldTime && !hasWaitingSessions {
		q.congestedAt.Store(0)
	}
	return turnDelay
}

// IsCongested reports whether requests have recently waited for the CPU.
func (t *Table) IsCongested() bool { return t.turns.congestedAt.Load() != 0 }

// WaitForTurn returns when a request of session id, which is started, may use the CPU, or ctx is done.
// It calls getContext only for a request that queues for contextDelay.
func (t *Table) WaitForTurn(id ID, getContext func() context.Context) error {
	q := &t.turns
	congestedAt := time.Duration(q.congestedAt.Load())
	var grant *startGrant
	if congestedAt != 0 {
		t.useGroup(maphash.String(t.seed, id.Name), func(_ time.Duration, g *Group) {
			if current := g.findSession(id); current != nil {
				grant = current.grant
			}
		})
	}
	if grant == nil || grant.grantedAt <= congestedAt-surgeLeadTime {
		return nil
	}
	if err := q.acquireTurn(getContext, grant.grantedAt); err != nil {
		return err
	}
	runtime.Gosched()
	q.releaseTurn()
	return nil
}
