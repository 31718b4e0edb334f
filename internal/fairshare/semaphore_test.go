package fairshare

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysThatNeverReleaseLeaveCapacityToOthers(t *testing.T) {
	checkHeldCounts(t, NewSemaphore[int](32), []int32{21, 24, 25, 26, 27, 28, 29, 30, 31})
}

func TestExtraReserveLeavesTheCapacityToBusyKeys(t *testing.T) {
	checkHeldCounts(t, NewSemaphoreWithExtraReserve[int](32), []int32{21, 28, 31, 32, 33, 34, 35, 36, 37, 38, 39})
}

// checkHeldCounts compares the total held weight after each further key has taken all that it may.
func checkHeldCounts(t *testing.T, semaphore *Semaphore[int], expectedCounts []int32) {
	synctest.Test(t, func(t *testing.T) {
		var heldCount atomic.Int32
		for key, expectedCount := range expectedCounts {
			for range 100 {
				go func() {
					if semaphore.Acquire(t.Context(), key, 1) == nil {
						heldCount.Add(1)
					}
				}()
			}
			synctest.Wait()
			require.Equal(t, expectedCount, heldCount.Load())
		}
		require.NoError(t, semaphore.Acquire(t.Context(), -1, 1))
	})
}

func TestLargeWeightWaitsForCapacityAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore[string](10)
		require.NoError(t, semaphore.Acquire(t.Context(), "first", 1))
		result := make(chan error)
		go func() { result <- semaphore.Acquire(t.Context(), "large", 10) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, semaphore.Acquire(ctx, "later", 1), context.DeadlineExceeded)
		semaphore.Release("first", 1)
		require.NoError(t, <-result)
		semaphore.Release("large", 10)
		require.Empty(t, semaphore.heldWeights)
		require.Zero(t, semaphore.waiters.Len())
	})
}
