package transport

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/hedge"
)

const (
	maxHedgeDelay   = time.Second
	hedgesPerSecond = 2
	// maxHedgeDoublings limits the backoff between the hedges of one request.
	maxHedgeDoublings = 3
	// A call is expected to take expectedCallDuration, and its bytes to cross a link of 1 Gbit/s.
	expectedCallDuration    = 10 * time.Millisecond
	expectedDurationPerByte = 8 * time.Nanosecond
)

// NewHedgePolicy returns the policy for one kind of request.
func NewHedgePolicy() *hedge.Policy { return &hedge.Policy{CreditPerSecond: hedgesPerSecond} }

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
// slow or busy ones, shortest queue first, then those that have not answered yet.
// After an election every live member is slow.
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
	slices.SortStableFunc(slow, func(left, right int) int { return f.Members[left].countCalls() - f.Members[right].countCalls() })
	copy(offsets[len(responsive):], append(slow, silent...))
}

// hasReachableCall reports whether one of calls has the given isAnswered and a member that is not silent.
func (f *Fanout) hasReachableCall(calls []*Call, isAnswered bool) bool {
	return slices.ContainsFunc(calls, func(started *Call) bool {
		return started.isAnswered == isAnswered && f.Members[started.Offset].GetReachableState() != nil
	})
}

// countHedges returns how many of missingCount responses to request again. The
// replacement of a call to a stalled member is free. Other hedges are taken from the credit of policy,
// and go only to those of the members at unusedOffsets that have no queue.
func (f *Fanout) countHedges(calls []*Call, unusedOffsets []int, missingCount int, policy *hedge.Policy) int {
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
	return freeCount + policy.TakeCredit(max(min(missingCount, idleCount)-freeCount, 0))
}

// SendHedged calls RequiredCount members, one more after each rejected
// response, and as many as are still required after each hedge delay, within the hedge
// budget. byteCount is the payload of one call. It reports whether RequiredCount responses were
// accepted before the members were exhausted or ctx ended. After a rejection it
// does not wait for silent members, so that the caller can retry the others.
func (f *Fanout) SendHedged(ctx context.Context, policy *hedge.Policy, byteCount int) bool {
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
	expected := expectedCallDuration + time.Duration(byteCount)*expectedDurationPerByte
	hedgeDelay := min(policy.ComputeDelay(expected), maxHedgeDelay+expected)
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
			allowedCount := f.countHedges(calls, offsets[len(calls):], missingCount, policy)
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
				policy.RecordSuccess(time.Since(answered.startTime), expected)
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

// markOverdueCalls marks the unanswered calls that started before cutoff, unless their node has reported a queue.
func (f *Fanout) markOverdueCalls(calls []*Call, cutoff time.Time) {
	for _, started := range calls {
		if started.startTime.Before(cutoff) && !f.Members[started.Offset].hasQueuedReads.Load() {
			f.Members[started.Offset].markOverdue(started)
		}
	}
}
