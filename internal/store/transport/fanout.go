package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
)

const (
	minHedgeDelay = 25 * time.Millisecond
	maxHedgeDelay = time.Second
	// maxHedgeDoublings limits the backoff between the hedges of one request.
	maxHedgeDoublings = 3
	// transferTimePerByte allows for a link of 50 MB/s.
	transferTimePerByte = 20 * time.Nanosecond
	// minStragglerTimeout is above the hedge delay because giving up on a
	// straggler costs a second round of writes now and a recode later.
	minStragglerTimeout = 75 * time.Millisecond
)

// LatencyEstimator derives a hedge delay from the latencies of one kind of
// request, as TCP derives its retransmission timeout. When all nodes slow down
// the delay grows, and until it has, a budget limits the hedges. The zero value is ready.
type LatencyEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	budget          hedgeBudget
}

func (e *LatencyEstimator) recordLatency(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / 16
	e.mean += (latency - e.mean) / 16
}

func (e *LatencyEstimator) getHedgeDelay(byteCount int) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return min(minHedgeDelay+2*e.mean+4*e.deviation, maxHedgeDelay) + time.Duration(byteCount)*transferTimePerByte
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
// slow ones, then those that have not answered yet. After an election every live member is slow.
func (f *Fanout) sortByResponsiveness(offsets []int) {
	responsive := offsets[:0]
	var slow, silent []int
	for _, offset := range offsets {
		switch member := f.Members[offset]; {
		case member.IsResponsive():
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
func (f *Fanout) hasReachableCall(calls []*call, isAnswered bool) bool {
	return slices.ContainsFunc(calls, func(started *call) bool {
		return started.isAnswered == isAnswered && f.Members[started.offset].GetReachableState() != nil
	})
}

// countHedges returns how many of missingCount responses to request again. The
// replacement of a call to a stalled member is free. Other hedges are taken from budget.
func (f *Fanout) countHedges(calls []*call, missingCount, byteCount int, budget *hedgeBudget) int {
	freeCount := missingCount
	for _, started := range calls {
		if freeCount > 0 && !started.isAnswered && !f.Members[started.offset].isStalled() {
			freeCount--
		}
	}
	hedgeCount := min(missingCount, len(f.Members)-len(calls))
	freeCount = min(freeCount, hedgeCount)
	return freeCount + budget.acquireHedges(hedgeCount-freeCount, byteCount)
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
	completed := make(chan *call, len(offsets))
	calls := make([]*call, 0, len(offsets))
	startCalls := func(count int) {
		f.sortByResponsiveness(offsets[len(calls):])
		for _, offset := range offsets[len(calls):min(len(calls)+count, len(offsets))] {
			calls = append(calls, f.Members[offset].startCall(f.NewRequest(offset), offset, completed))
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
			allowedCount := f.countHedges(calls, missingCount, byteCount, &latency.budget)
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
			if !f.AcceptResponse(answered.offset, answered.response) {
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

// SendToAll calls every member and waits for all responses. Once RequiredCount
// are accepted, it waits for the stragglers only for a multiple of the time so far.
func (f *Fanout) SendToAll(ctx context.Context) {
	startTime := time.Now()
	completed := make(chan *call, len(f.Members))
	calls := make([]*call, len(f.Members))
	for offset, member := range f.Members {
		calls[offset] = member.startCall(f.NewRequest(offset), offset, completed)
	}
	var stragglerTimeout <-chan time.Time
	acceptedCount := 0
	for range calls {
		select {
		case <-ctx.Done():
			return
		case <-stragglerTimeout:
			f.markOverdueCalls(calls, time.Now())
			return
		case answered := <-completed:
			if !f.AcceptResponse(answered.offset, answered.response) {
				continue
			}
			if acceptedCount++; acceptedCount == f.RequiredCount {
				stragglerTimeout = time.After(minStragglerTimeout + 2*time.Since(startTime))
			}
		}
	}
}

// markOverdueCalls marks the unanswered calls that started before cutoff.
func (f *Fanout) markOverdueCalls(calls []*call, cutoff time.Time) {
	for _, started := range calls {
		if started.startTime.Before(cutoff) {
			f.Members[started.offset].markOverdue(started)
		}
	}
}
