package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

const viewInterval = 100 * time.Millisecond

// callAcrossViews calls a pool of nodes whose writable set takes the next value of writableSets in each viewInterval.
func callAcrossViews(t *testing.T, nodes []*delayedNode, writableSets ...model.NodeSet) (storepb.Code, time.Duration) {
	members, pool, startTime := newTestFanout(1, nodes...).Members, &Pool{}, time.Now()
	for index := range members {
		members[index].ID = model.NodeID(index + 1)
	}
	for index, writable := range writableSets {
		time.AfterFunc(time.Duration(index)*viewInterval, func() {
			view := &View{Reachable: model.AllNodes, Writable: writable, Outdated: make(chan struct{})}
			if previous := pool.view.Swap(view); previous != nil {
				close(previous.Outdated)
			}
		})
	}
	synctest.Wait()
	response := pool.CallCoordinator(t.Context(), func() []Member { return members },
		func(Member) *storepb.Request { return &storepb.Request{} })
	return response.Code, time.Since(startTime)
}

func TestCommitThatOutlastsAnElectionIsNotAwaitedTwice(t *testing.T) {
	const latency = 3 * viewInterval
	for _, firstWritable := range []model.NodeID{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			nodes := []*delayedNode{{latency: latency}, {latency: latency}}
			code, duration := callAcrossViews(t, nodes, model.NewNodeSet(1), 0, model.NewNodeSet(firstWritable))
			require.Equal(t, storepb.Code_OK, code)
			require.Equal(t, latency, duration)
		})
	}
}

func TestFailureOfAnEarlierCoordinatorIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*delayedNode{{latency: 2 * viewInterval, code: storepb.Code_UNAVAILABLE}, {latency: time.Second}}
		code, _ := callAcrossViews(t, nodes, model.NewNodeSet(1), model.NewNodeSet(2))
		require.Equal(t, storepb.Code_OK, code)
	})
}

func TestCoordinatorWithAnUnansweredCallGetsNoSecondOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*delayedNode{{latency: time.Second}, {latency: time.Second}}
		_, duration := callAcrossViews(t, nodes, model.NewNodeSet(1), model.NewNodeSet(2), model.NewNodeSet(1))
		require.Equal(t, time.Second, duration)
		require.EqualValues(t, 1, nodes[0].requestCount.Load())
	})
}

func TestCommitIsAlsoSentToALeaderThatReportsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*delayedNode{{latency: viewInterval}, {latency: time.Second}}
		_, duration := callAcrossViews(t, nodes, model.NewNodeSet(2), model.AllNodes)
		require.Equal(t, 2*viewInterval, duration)
	})
}
