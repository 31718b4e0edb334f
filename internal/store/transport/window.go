package transport

import (
	"cmp"
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// The values are chosen in journal/store-overload.md.
const (
	// A request has a weight of 1, plus 1 for each bytesPerWeight of its payload. Sizes are sums of weights.
	bytesPerWeight    = 64 << 10
	minWindowSize     = 12
	initialWindowSize = 32
	minBatchWeight    = minWindowSize / 2
	// minWindowGrowth is the least growth for each success, so that a large window recovers in few round trips.
	minWindowGrowth = 1.0 / 32
	// maxQueueingDelay is below the 500 ms of silence that start an election.
	maxQueueingDelay = 300 * time.Millisecond
)

// Window is a congestion window that limits the requests in flight. It halves when
// one fails or its latency shows a queue, and grows while it delays requests that are answered promptly.
//
// Waiting requests are admitted in batches, as TCP avoids the silly window syndrome. Admitting one
// for each response would give each its own packet, just when the store is short of resources.
type Window struct {
	mutex          sync.Mutex
	size           float64
	inFlightWeight int
	minLatency     time.Duration
	// decreaseTime is zero until the first decrease. Until then size doubles in each round trip.
	decreaseTime time.Time
	// batchNumber identifies the latest batch. It starts at a random value, to spread the batches of clients over the nodes.
	batchNumber uint32
	// The lists hold one windowWaiter for each waiting request, oldest first.
	urgentWaiters, otherWaiters list.List
}

type windowWaiter struct {
	admitted chan Batch
	weight   int
}

// Batch identifies the requests that a Window admitted together.
type Batch struct {
	// HasWaited is false for a request that was admitted at once, by itself.
	HasWaited bool
	Number    uint32
}

func getWeight(byteCount int) int { return 1 + byteCount/bytesPerWeight }

// NewWindow returns a Window with no request in flight.
func NewWindow() *Window { return &Window{size: initialWindowSize, batchNumber: rand.Uint32()} }

// RunAttempt calls attempt once the window has room, and returns whether it succeeded. It returns
// false if ctx ends first. byteCount is the payload. Urgent attempts are admitted first.
func (w *Window) RunAttempt(ctx context.Context, isUrgent bool, byteCount int, attempt func(Batch) bool) bool {
	weight := getWeight(byteCount)
	batch, err := w.acquireSlot(ctx, isUrgent, weight)
	if err != nil {
		return false
	}
	startTime := time.Now()
	isSuccess := attempt(batch)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if ctx.Err() == nil {
		w.resizeLocked(startTime, byteCount, isSuccess)
	}
	w.releaseSlotLocked(weight)
	return isSuccess
}

func (w *Window) acquireSlot(ctx context.Context, isUrgent bool, weight int) (Batch, error) {
	w.mutex.Lock()
	if !w.isLimitingLocked() {
		w.inFlightWeight += weight
		w.mutex.Unlock()
		return Batch{}, nil
	}
	waiters, admitted := &w.otherWaiters, make(chan Batch, 1)
	if isUrgent {
		waiters = &w.urgentWaiters
	}
	element := waiters.PushBack(windowWaiter{admitted, weight})
	w.mutex.Unlock()
	select {
	case batch := <-admitted:
		return batch, nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if waiters.Remove(element); len(admitted) > 0 {
		w.releaseSlotLocked(weight)
	}
	return Batch{}, ctx.Err()
}

func (w *Window) isLimitingLocked() bool {
	return w.inFlightWeight >= int(w.size) || w.urgentWaiters.Len()+w.otherWaiters.Len() > 0
}

func (w *Window) releaseSlotLocked(weight int) {
	if w.inFlightWeight -= weight; w.inFlightWeight > int(w.size)-minBatchWeight {
		return
	}
	w.batchNumber++
	for _, waiters := range []*list.List{&w.urgentWaiters, &w.otherWaiters} {
		for waiters.Len() > 0 && w.inFlightWeight < int(w.size) {
			waiter := waiters.Remove(waiters.Front()).(windowWaiter)
			w.inFlightWeight += waiter.weight
			waiter.admitted <- Batch{HasWaited: true, Number: w.batchNumber}
		}
	}
}

func (w *Window) resizeLocked(startTime time.Time, byteCount int, isSuccess bool) {
	latency, weight := time.Since(startTime), float64(getWeight(byteCount))
	if isSuccess {
		w.minLatency = min(cmp.Or(w.minLatency, latency), latency)
	}
	switch {
	case startTime.Before(w.decreaseTime):
		// The outcome is that of the previous size.
	case !isSuccess || latency > 2*w.minLatency+maxQueueingDelay+time.Duration(byteCount)*transferTimePerByte:
		w.size, w.decreaseTime = max(w.size/2, minWindowSize), time.Now()
	case !w.isLimitingLocked():
		// Only a full window shows that the store sustains this size.
	case w.decreaseTime.IsZero():
		w.size += weight
	default:
		w.size += weight * max(1/w.size, minWindowGrowth)
	}
}
