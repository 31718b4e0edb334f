package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/hedge"
)

var minHedgeDelay = NewHedgePolicy().ComputeDelay(expectedCallDuration)

// delayedNode answers each request after a fixed latency, like a node with a disk of that speed.
type delayedNode struct {
	latency      time.Duration
	code         storepb.Code
	requestCount atomic.Int32
}

func (n *delayedNode) GetState() *storepb.NodeState { return &storepb.NodeState{} }

func (n *delayedNode) HandleRequest(_ *storepb.Request, respond func(*storepb.Response)) {
	n.requestCount.Add(1)
	time.AfterFunc(n.latency, func() { respond(&storepb.Response{Code: n.code}) })
}

func newTestFanout(requiredCount int, nodes ...*delayedNode) *Fanout {
	fanout := &Fanout{
		RequiredCount:  requiredCount,
		NewRequest:     func(int) *storepb.Request { return &storepb.Request{} },
		AcceptResponse: func(_ int, response *storepb.Response) bool { return response.Code == storepb.Code_OK },
	}
	for _, node := range nodes {
		fanout.Members = append(fanout.Members, Member{Connection: &Connection{local: node, calls: map[uint64]*Call{}}})
	}
	return fanout
}

func TestSlowNodeDelaysFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast := &delayedNode{latency: time.Millisecond}
		fanout := newTestFanout(2, &delayedNode{latency: 500 * time.Millisecond}, fast, fast)
		policy := NewHedgePolicy()
		delayedCount := 0
		for range 10_000 {
			startTime := time.Now()
			require.True(t, fanout.SendHedged(t.Context(), policy, 0))
			require.Less(t, time.Since(startTime), 2*minHedgeDelay)
			if time.Since(startTime) > fast.latency {
				delayedCount++
			}
		}
		require.InDelta(t, 4, delayedCount, 2, "the slow node must be retried once in each penalty period")
	})
}

func TestUniformSlowdownStopsHedging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &delayedNode{latency: 300 * time.Millisecond}
		fanout := newTestFanout(1, slow, slow, slow)
		policy := NewHedgePolicy()
		for range 100 {
			require.True(t, fanout.SendHedged(t.Context(), policy, 0))
		}
		require.Less(t, slow.requestCount.Load(), int32(110))
	})
}

func TestRejectionMovesOnWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failing, startTime := &delayedNode{code: storepb.Code_UNAVAILABLE}, time.Now()
		require.True(t, newTestFanout(1, failing, failing, &delayedNode{}).SendHedged(t.Context(), NewHedgePolicy(), 0))
		require.False(t, newTestFanout(2, failing, failing, &delayedNode{}).SendHedged(t.Context(), NewHedgePolicy(), 0))
		require.Zero(t, time.Since(startTime))
	})
}

func TestSilentNodeComesAfterSlowOnesAndIsNotAwaitedAfterARejection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, slow := &delayedNode{latency: time.Minute}, &delayedNode{}
		fanout, startTime := newTestFanout(1, silent, slow), time.Now()
		fanout.Members[0].overdueCount = 1
		fanout.Members[1].penaltyEnd = startTime.Add(maxPenalty)
		require.True(t, fanout.SendHedged(t.Context(), NewHedgePolicy(), 0))
		require.Zero(t, silent.requestCount.Load())

		fanout.Members[0].isSilent.Store(true)
		slow.code = storepb.Code_UNAVAILABLE
		require.False(t, fanout.SendHedged(t.Context(), NewHedgePolicy(), 0))
		require.Equal(t, minHedgeDelay, time.Since(startTime))
	})
}

func sendConcurrently(t *testing.T, fanout *Fanout, count int) {
	policy := NewHedgePolicy()
	var requests sync.WaitGroup
	for range count {
		requests.Go(func() { fanout.SendHedged(t.Context(), policy, 0) })
	}
	requests.Wait()
}

func TestSuddenSlowdownOfAllNodesStaysWithinTheHedgeBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &delayedNode{latency: 990 * time.Millisecond}
		sendConcurrently(t, newTestFanout(1, slow, slow, slow, slow, slow), 200)
		require.LessOrEqual(t, slow.requestCount.Load(), int32(200+hedge.MaxCredit+hedgesPerSecond))
	})
}

func TestAllCallsLeaveAPausedNodeOnceOneHedgeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		sendConcurrently(t, newTestFanout(1, &delayedNode{latency: time.Minute}, &delayedNode{latency: time.Millisecond}), 200)
		require.Less(t, time.Since(startTime), 4*minHedgeDelay)
	})
}

func TestLargeRequestPassesAStalledMinorityWithinTheHedgeBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled, startTime := &delayedNode{latency: time.Minute}, time.Now()
		fanout := newTestFanout(1, stalled, stalled, stalled, stalled, &delayedNode{latency: time.Millisecond})
		require.True(t, fanout.SendHedged(t.Context(), NewHedgePolicy(), 750_000))
		require.Less(t, time.Since(startTime), time.Second)
	})
}
