package workerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/hedge"
)

func markStalled(member *worker) {
	member.latestStall.Store(&stalledRequest{latencySample: latencySample{time.Second, time.Now()}})
}

func TestTitlesOfAStalledZoneSpreadOverAllOtherWorkers(t *testing.T) {
	const workerCount, titleCount = 12, 16_000
	pool, stalled := startPool(t, workerCount), map[*worker]bool{}
	for _, member := range pool.workers {
		if len(stalled) < workerCount/3 {
			stalled[member] = true
			markStalled(member)
		}
	}
	titleCounts := map[*worker]int{}
	for title := range uint64(titleCount) {
		titleCounts[pool.selectWorker(title, nil)]++
	}
	for member, count := range titleCounts {
		require.False(t, stalled[member], "a stalled worker has %d titles", count)
		require.InEpsilon(t, titleCount/(workerCount-len(stalled)), count, 0.2)
	}
	for _, member := range pool.workers {
		markStalled(member)
	}
	require.NotNil(t, pool.selectWorker(0, nil))
}

// startCall returns a call that has sent its first request.
func startCall(pool *Pool) (*remuxCall, *worker) {
	call := &remuxCall{pool: pool}
	member := call.takeNextWorker()
	call.recordRequest(member)
	return call, member
}

func TestTimeoutsHaveABudgetUnlessLaterRequestsAreAnswered(t *testing.T) {
	pool := startPool(t, 3)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		countMoves := func() (moveCount int) {
			for range 100 {
				if call, member := startCall(pool); call.shouldLeave(member, startTime, minRequestTimeout) {
					moveCount++
				}
			}
			return moveCount
		}
		require.Zero(t, countMoves())
		time.Sleep(minRequestTimeout)
		require.Equal(t, hedge.MaxCredit, countMoves())
		pool.recordAnswer(time.Now(), true)
		require.Equal(t, 100, countMoves())
	})
}

func TestRequestLeavesEachWorkerThatAnotherCallFindsStalled(t *testing.T) {
	pool := startPool(t, 3)
	call, member := startCall(pool)
	for _, hasAlternative := range []bool{true, true, false} {
		require.False(t, call.shouldLeave(member, time.Now(), time.Hour))
		markStalled(member)
		require.Equal(t, hasAlternative, call.shouldLeave(member, time.Now(), time.Hour))
		if member = call.takeNextWorker(); member != nil {
			call.recordRequest(member)
		}
	}
}
