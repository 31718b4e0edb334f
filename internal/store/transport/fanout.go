package transport

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/average"
)

const (
	minHedgeDelay = 25 * time.Millisecond
	maxHedgeDelay = time.Second
	// maxHedgeDoublings limits the backoff between the hedges of one request.
	maxHedgeDoublings = 3
	// transferTimePerByte allows for a link of 50 MB/s.
	transferTimePerByte = 20 * time.Nanosecond
)

// LatencyEstimator derives a hedge delay from the latencies of one kind of
// request, as TCP derives its retransmission timeout. When all nodes slow down
// the delay grows, and until it has, a budget limits the hedges. The zero value is ready.
type LatencyEstimator struct {
	mutex sync.Mutex
	// mean and deviation are in nanoseconds.
	mean, deviation average.Moving
	budget          hedgeBudget
}

func (e *LatencyEstimator) recordLatency(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	const span = 16
	e.deviation.AddExponentialSample(math.Abs(float64(latency)-e.mean.Mean), span)
	e.mean.AddExponentialSample(float64(latency), span)
}

func (e *LatencyEstimator) getHedgeDelay(byteCount int) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delay := minHedgeDelay + time.Duration(2*e.mean.Mean+4*e.deviation.Mean)
	return min(delay, maxHedgeDelay) + time.Duration(byteCount)*transferTimePerByte
}

// Fanout describes one request to each of several members.
type Fanout struct {
	// Members lists the candidates, most preferred first.
	Members []Member
	// RequiredCount is the number of accepted responses that the caller needs.
	RequiredCount int
	// NewRequest returns a new request for Members[offset].
	NewRequest func(offset int) *storepb.Request
	// AcceptResponse reports whether the response of Members[offset] counts
	// toward RequiredCount. It runs on the calling goroutine.
	AcceptResponse func(offset int, response *storepb.Response) bool
}

// sortByResponsiveness reorders offsets: first those of the responsive members, then the
// slow or busy ones, then those that have not answered yet. After an election every live member is slow.
func (f *Fanout) sortByResponsiveness(offsets []int) {
	responsive := offsets[:0]
	var slow, silent []int
	for _, offset := range offsets {
		switch member := f.Members[offset]; {
		case member.IsResponsive() && !member.hasQueuedReads.Load():
			responsive = append(responsive, offset)
		case !member.isStalled():
			slow = append(slow, offset)
		default:
			silent = append(silent, offset)
		}
	}
	copy(offsets[len(responsive):], append(slow, silent...))
}

// hasReachableCall reports whether one of calls has the given isAnswered and a member that is not silent.
func (f *Fanout) hasReachableCall(calls []*Call, isAnswered bool) bool {
	return slices.ContainsFunc(calls, func(started *Call) bool {
		return started.isAnswered == isAnswered && f.Members[started.Offset].GetReachableState() != nil
	})
}

// countHedges returns how many of missingCount responses to request again. The
// replacement of a call to a stalled member is free. Other hedges are taken from budget,
// and go only to those of the members at unusedOffsets that have no queue.
func (f *Fanout) countHedges(calls []*Call, unusedOffsets []int, missingCount int, budget *hedgeBudget) int {
	freeCount := missingCount
	for _, started := range calls {
		if freeCount > 0 && !started.isAnswered && !f.Members[started.Offset].isStalled() {
			freeCount--
		}
	}
	idleCount := 0
	for _, offset := range unusedOffsets {
		if member := f.Members[offset]; !member.hasQueuedReads.Load() && member.GetReachableState() != nil {
			idleCount++
		}
	}
	freeCount = min(freeCount, len(unusedOffsets))
	return freeCount + budget.acquireHedges(max(min(missingCount, idleCount)-freeCount, 0))
}

// SendHedged calls RequiredCount members, one more after each rejected
// response, and as many as are still required after each hedge delay, within the hedge
// budget. byteCount is the payload of one call. It reports whether RequiredCount responses were
// accepted before the members were exhausted or ctx ended. After a rejection it
// does not wait for silent members, so that the caller can retry the others.
func (f *Fanout) SendHedged(ctx context.Context, latency *LatencyEstimator, byteCount int) bool {
	offsets := make([]int, len(f.Members))
	for offset := range offsets {
		offsets[offset] = offset
	}
	completed := make(chan *Call, len(offsets))
	calls := make([]*Call, 0, len(offsets))
	defer func() { cancelCalls(calls) }()
	startCalls := func(count int) {
		f.sortByResponsiveness(offsets[len(calls):])
		for _, offset := range offsets[len(calls):min(len(calls)+count, len(offsets))] {
			calls = append(calls, f.Members[offset].StartCall(f.NewRequest(offset), offset, completed))
		}
	}
	hedgeDelay := latency.getHedgeDelay(byteCount)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	startCalls(f.RequiredCount)
	for acceptedCount, rejectedCount, hedgeCount := 0, 0, 0; len(offsets)-rejectedCount >= f.RequiredCount; {
		select {
		case <-ctx.Done():
			return false
		case <-hedgeTimer.C:
			if len(calls) == len(offsets) && rejectedCount > 0 && f.hasReachableCall(calls, true) && !f.hasReachableCall(calls, false) {
				return false
			}
			missingCount := f.RequiredCount - acceptedCount
			allowedCount := f.countHedges(calls, offsets[len(calls):], missingCount, &latency.budget)
			startCalls(allowedCount)
			hedgeCount++
			delay := hedgeDelay << min(hedgeCount, maxHedgeDoublings)
			if allowedCount < missingCount {
				// The next heartbeat can show that a member is stalled.
				delay = min(delay, TickInterval)
			}
			hedgeTimer.Reset(delay)
		case answered := <-completed:
			answered.isAnswered = true
			if !f.AcceptResponse(answered.Offset, answered.Response) {
				rejectedCount++
				startCalls(1)
				continue
			}
			if acceptedCount++; acceptedCount == f.RequiredCount {
				latency.budget.recordSuccess()
				latency.recordLatency(time.Since(answered.startTime))
				f.markOverdueCalls(calls, answered.startTime.Add(-hedgeDelay/2))
				return true
			}
		}
	}
	return false
}

// SendToAll calls every member, and waits for all responses or the end of ctx.
func (f *Fanout) SendToAll(ctx context.Context) {
	completed := make(chan *Call, len(f.Members))
	calls := make([]*Call, len(f.Members))
	defer cancelCalls(calls)
	for offset, member := range f.Members {
		calls[offset] = member.StartCall(f.NewRequest(offset), offset, completed)
	}
	for range calls {
		select {
		case <-ctx.Done():
			return
		case answered := <-completed:
			f.AcceptResponse(answered.Offset, answered.Response)
		}
	}
}

func cancelCalls(calls []*Call) {
	for _, started := range calls {
		if !started.isAnswered {
			started.Cancel()
		}
	}
}

// markOverdueCalls marks the unanswered calls that started before cutoff.
func (f *Fanout) markOverdueCalls(calls []*Call, cutoff time.Time) {
	for _, started := range calls {
		if started.startTime.Before(cutoff) {
			f.Members[started.Offset].markOverdue(started)
		}
	}
}
