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
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore[int](32)
		var heldCount atomic.Int32
		for key, expectedCount := range []int32{21, 24, 25, 26, 27, 28, 29, 30, 31} {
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
