package delivery

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
)

// slotTimeout keeps fetches that wait for a hung source or for a scan from filling the window.
const slotTimeout = 2 * time.Second

// tierQueue starts urgent fetches at once, and far-ahead ones within a spareWindow, in the order of their deadlines.
// It is safe for concurrent use.
type tierQueue struct {
	mutex   sync.Mutex
	window  spareWindow
	fetches map[segment.Key]*tieredFetch
	// waiting is sorted by deadline.
	waiting []*tieredFetch
	// slotCount is the number of fetches that have a slotExpiry.
	slotCount int
}

// tieredFetch is shared by all requests for one stored object, and has the tier of the most urgent until it starts.
type tieredFetch struct {
	key          segment.Key
	requestCount int
	isEnded      bool
	deadline     time.Time
	// isUrgent, isLoad and startedAt are set before started is closed. A fetch is load if it is urgent or paced.
	started          chan struct{}
	isUrgent, isLoad bool
	startedAt        time.Time
	slotExpiry       *time.Timer
	// isRemux is set by the caller, if it calls a worker.
	isRemux atomic.Bool
}

func newTierQueue() *tierQueue {
	return &tierQueue{window: newSpareWindow(), fetches: map[segment.Key]*tieredFetch{}}
}

// waitForStart returns when fetch may start. It calls getNeed at intervals.
func (q *tierQueue) waitForStart(ctx context.Context, fetch *tieredFetch, getNeed func() viewer.Need) error {
	for !q.addNeed(fetch, getNeed()) {
		select {
		case <-fetch.started:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(viewer.UpdateInterval):
		}
	}
	return nil
}

func (q *tierQueue) hasFetch(key segment.Key) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.fetches[key] != nil
}

// joinFetch returns the fetch of the object at key. The caller must call endFetch.
func (q *tierQueue) joinFetch(key segment.Key) *tieredFetch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.fetches[key] == nil {
		q.fetches[key] = &tieredFetch{key: key, started: make(chan struct{})}
	}
	q.fetches[key].requestCount++
	return q.fetches[key]
}

// addNeed records the need of a request for fetch, and reports whether fetch has started.
func (q *tierQueue) addNeed(fetch *tieredFetch, need viewer.Need) (isStarted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !fetch.startedAt.IsZero() {
		return true
	}
	fetch.isLoad = fetch.isLoad || need.IsPaced
	switch deadline := time.Now().Add(need.Lead); {
	case need.Lead <= viewer.MaxUrgentLead:
		q.removeWaitingLocked(fetch)
		fetch.deadline, fetch.isUrgent, fetch.isLoad, fetch.startedAt = deadline, true, true, time.Now()
		close(fetch.started)
	case fetch.deadline.IsZero() || fetch.deadline.Sub(deadline) > viewer.UpdateInterval:
		q.removeWaitingLocked(fetch)
		fetch.deadline = deadline
		q.waiting = slices.Insert(q.waiting, q.findWaitingLocked(deadline.Add(1)), fetch)
		q.startWaitingLocked()
	}
	return !fetch.startedAt.IsZero()
}

// endFetch ends the part of one request in fetch, which has got byteCount bytes within latency, or none.
func (q *tierQueue) endFetch(fetch *tieredFetch, byteCount int, latency time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if fetch.requestCount--; fetch.isEnded || byteCount == 0 && fetch.requestCount > 0 {
		return
	}
	if fetch.isEnded = true; q.fetches[fetch.key] == fetch {
		delete(q.fetches, fetch.key)
	}
	q.removeWaitingLocked(fetch)
	if byteCount > 0 {
		q.window.addSample(fetchKind{fetch.isUrgent, fetch.isRemux.Load()}, latency, byteCount, len(q.waiting) > 0)
	}
	q.releaseSlotLocked(fetch)
}

// findWaitingLocked returns the index of the first waiting fetch whose deadline is not before deadline.
func (q *tierQueue) findWaitingLocked(deadline time.Time) int {
	index, _ := slices.BinarySearchFunc(q.waiting, deadline, func(waiting *tieredFetch, deadline time.Time) int {
		return waiting.deadline.Compare(deadline)
	})
	return index
}

func (q *tierQueue) removeWaitingLocked(fetch *tieredFetch) {
	if fetch.startedAt.IsZero() && !fetch.deadline.IsZero() {
		index := q.findWaitingLocked(fetch.deadline)
		index += slices.Index(q.waiting[index:], fetch)
		q.waiting = slices.Delete(q.waiting, index, index+1)
	}
}

func (q *tierQueue) releaseSlotLocked(fetch *tieredFetch) {
	if fetch.slotExpiry != nil {
		fetch.slotExpiry.Stop()
		fetch.slotExpiry, q.slotCount = nil, q.slotCount-1
		q.startWaitingLocked()
	}
}

func (q *tierQueue) startWaitingLocked() {
	for len(q.waiting) > 0 && q.slotCount < int(q.window.size) {
		fetch := q.waiting[0]
		q.waiting, q.slotCount = slices.Delete(q.waiting, 0, 1), q.slotCount+1
		fetch.startedAt, fetch.slotExpiry = time.Now(), time.AfterFunc(slotTimeout, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.releaseSlotLocked(fetch)
		})
		close(fetch.started)
	}
}
