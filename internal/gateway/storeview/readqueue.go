package storeview

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/average"
)

// backlogAge is the wait of a flow's oldest read from which every second turn goes to its newest.
const backlogAge = 250 * time.Millisecond

const delaySampleSpan = 16

type flowKey struct{}

// Flow orders the reads of a request while the store is behind.
type Flow struct {
	ID uint64
	// ArrivedAt replaces the time at which a read is queued, unless it is zero.
	ArrivedAt time.Time
	// IsPlayback means that the read is for a playing viewer.
	IsPlayback bool
}

// WithFlow returns a context whose reads from the store belong to flow.
func WithFlow(ctx context.Context, flow Flow) context.Context {
	return context.WithValue(ctx, flowKey{}, flow)
}

// GetFlow returns the flow of ctx, or the zero value.
func GetFlow(ctx context.Context) Flow {
	flow, _ := ctx.Value(flowKey{}).(Flow)
	return flow
}

// ReadQueue bounds the concurrent reads from the store or the source. Flows take turns, so a burst
// does not delay other flows, nor the reads of its own flow that arrive after it.
type ReadQueue struct {
	mutex     sync.Mutex
	freeCount int
	// turns holds the values of flows, the next first.
	turns list.List
	flows map[uint64]*flowQueue
	// playbackDelay is the average time for which reads with Flow.IsPlayback were queued, in seconds.
	playbackDelay average.Moving
}

type flowQueue struct {
	id   uint64
	turn *list.Element
	// waiters holds *readWaiter values, the oldest first. It is never empty.
	waiters      list.List
	servedNewest bool
}

type readWaiter struct {
	arrivedAt, queuedAt time.Time
	granted             chan struct{}
}

// NewReadQueue returns a queue that allows permitCount concurrent reads.
func NewReadQueue(permitCount int) *ReadQueue {
	return &ReadQueue{freeCount: permitCount, flows: map[uint64]*flowQueue{}}
}

// AcquirePermit waits for the turn of the flow of ctx. Unless it fails, the caller must call ReleasePermit.
func (q *ReadQueue) AcquirePermit(ctx context.Context) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCount > 0 {
		q.freeCount, q.playbackDelay = q.freeCount-1, average.Moving{}
		return nil
	}
	flow := GetFlow(ctx)
	owner := q.flows[flow.ID]
	if owner == nil {
		owner = &flowQueue{id: flow.ID}
		owner.turn, q.flows[flow.ID] = q.turns.PushBack(owner), owner
	}
	waiter := &readWaiter{arrivedAt: cmp.Or(flow.ArrivedAt, time.Now()), queuedAt: time.Now(), granted: make(chan struct{})}
	element := owner.waiters.PushBack(waiter)
	for element.Prev() != nil && element.Prev().Value.(*readWaiter).arrivedAt.After(waiter.arrivedAt) {
		owner.waiters.MoveBefore(element, element.Prev())
	}
	q.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	select {
	case <-waiter.granted:
		if flow.IsPlayback {
			q.playbackDelay.AddSample(time.Since(waiter.queuedAt).Seconds(), delaySampleSpan)
		}
		return nil
	default:
		q.removeWaiterLocked(owner, element)
		return context.Cause(ctx)
	}
}

// ReleasePermit passes a permit to the next waiter.
func (q *ReadQueue) ReleasePermit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.turns.Len() == 0 {
		q.freeCount++
		return
	}
	next := q.turns.Front().Value.(*flowQueue)
	q.turns.MoveToBack(next.turn)
	element := next.waiters.Front()
	next.servedNewest = !next.servedNewest && time.Since(element.Value.(*readWaiter).arrivedAt) >= backlogAge
	if next.servedNewest {
		element = next.waiters.Back()
	}
	close(element.Value.(*readWaiter).granted)
	q.removeWaiterLocked(next, element)
}

func (q *ReadQueue) removeWaiterLocked(owner *flowQueue, element *list.Element) {
	if owner.waiters.Remove(element); owner.waiters.Len() == 0 {
		q.turns.Remove(owner.turn)
		delete(q.flows, owner.id)
	}
}

// GetReadDelay returns the time for which the reads of playing viewers are queued. The backlog of a download tool does not count.
func (v *View) GetReadDelay() time.Duration {
	return max(v.readQueue.getDelay(), v.peerQueue.getDelay(), v.coldReads.getDelay())
}

func (q *ReadQueue) getDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.turns.Len() == 0 {
		return 0
	}
	return time.Duration(q.playbackDelay.Mean * float64(time.Second))
}
