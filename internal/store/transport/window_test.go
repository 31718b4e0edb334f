package transport

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func runAttempts(ctx context.Context, window *Window, count int, latency time.Duration) {
	var attempts sync.WaitGroup
	for range count {
		attempts.Go(func() { window.RunAttempt(ctx, false, 0, func(Batch) bool { time.Sleep(latency); return true }) })
	}
	attempts.Wait()
}

func TestWindowShrinksWithQueueingDelayAndRegrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow()
		runAttempts(t.Context(), window, initialWindowSize-1, time.Millisecond)
		require.EqualValues(t, initialWindowSize, window.size, "a window that is not full must not grow")
		runAttempts(t.Context(), window, 100, time.Second)
		require.EqualValues(t, minWindowSize, window.size)
		runAttempts(t.Context(), window, 1000, time.Millisecond)
		require.Greater(t, int(window.size), initialWindowSize)
	})
}

func TestWindowAdmitsUrgentAttemptsFirstAndRemovesCanceledOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, startTime := NewWindow(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		go runAttempts(ctx, window, 1000, time.Second)
		synctest.Wait()
		require.True(t, window.RunAttempt(ctx, true, 0, func(Batch) bool { return true }))
		require.Equal(t, time.Second, time.Since(startTime))
		time.Sleep(3 * time.Second)
		synctest.Wait()
		require.Zero(t, window.inFlightWeight)
		require.Zero(t, window.otherWaiters.Len())
	})
}

func TestFullWindowAdmitsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 60
		window, batches := NewWindow(), make(chan Batch, initialWindowSize+waiterCount)
		var attempts sync.WaitGroup
		for offset := range cap(batches) {
			attempts.Go(func() {
				window.RunAttempt(t.Context(), true, 0, func(batch Batch) bool {
					batches <- batch
					time.Sleep(time.Duration(1000+offset) * time.Microsecond)
					return true
				})
			})
		}
		attempts.Wait()
		lengths := map[Batch]int{}
		for range cap(batches) {
			lengths[<-batches]++
		}
		require.Equal(t, initialWindowSize, lengths[Batch{}])
		require.LessOrEqual(t, len(lengths)-1, waiterCount/minBatchWeight)
	})
}
