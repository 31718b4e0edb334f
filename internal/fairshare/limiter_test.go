package fairshare

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/wait"
)

const testCapacity, requestTimeout = 32, 8 * time.Second

var testLimits = StallLimits{RetryWeight: testCapacity / 2, OverflowWeight: 8 * testCapacity}

// backend counts the requests that hold a permit.
type backend struct {
	limiter                           *Limiter[int]
	openCount, peakCount, answerCount atomic.Int64
}

func newBackend() *backend {
	return &backend{limiter: NewLimiter(NewSemaphore[int](testCapacity), &Stalls[int]{}, testLimits)}
}

// sendRequest returns the time for which it has waited for a permit.
func (b *backend) sendRequest(ctx context.Context, key int, latency time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	startTime := time.Now()
	permit, err := b.limiter.AcquirePermit(ctx, key, 1, nil)
	queueTime := time.Since(startTime)
	if err == nil {
		for count := b.openCount.Add(1); count > b.peakCount.Load(); {
			b.peakCount.Store(count)
		}
		if err = wait.Sleep(ctx, latency); err == nil {
			b.answerCount.Add(1)
		}
		b.openCount.Add(-1)
		permit.Release(err == nil)
	}
	return queueTime
}

// startClients repeats requests for the keys from 0 on, until stopClients. Their starts are spread over two seconds.
func (b *backend) startClients(ctx context.Context, keyCount, clientsPerKey int, latency time.Duration) (stopClients func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index := range keyCount * clientsPerKey {
		clients.Go(func() {
			_ = wait.Sleep(ctx, 2*time.Second*time.Duration(index)/time.Duration(keyCount*clientsPerKey))
			for ctx.Err() == nil {
				b.sendRequest(ctx, index%keyCount, latency)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func TestStalledKeysHoldABoundedWeightAndDelayNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalledCount = 100
		backend := newBackend()
		stopClients := backend.startClients(t.Context(), stalledCount, 5, time.Hour)
		for second := range 60 {
			time.Sleep(time.Second)
			if queueTime := backend.sendRequest(t.Context(), -1, time.Millisecond); second < 5 {
				require.Less(t, queueTime, 3*time.Second)
			} else {
				require.Zero(t, queueTime)
				require.LessOrEqual(t, backend.openCount.Load(), testLimits.RetryWeight+testLimits.OverflowWeight)
			}
		}
		stopClients()
		require.Zero(t, backend.limiter.overflowWeight)
	})
}

func TestAnAnswerReturnsTheWaitersOfItsKeyToTheSharedPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := newBackend()
		defer backend.startClients(t.Context(), 100, 5, time.Hour)()
		time.Sleep(time.Minute)
		go backend.sendRequest(t.Context(), -1, 2*minStallTime)
		time.Sleep(3 * minStallTime / 2)
		require.Equal(t, minStallTime/2, backend.sendRequest(t.Context(), -1, time.Millisecond))
	})
}

func TestASlowBackendKeepsItsThroughputAndItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 3 * time.Second
		backend := newBackend()
		defer backend.startClients(t.Context(), 48, 1, latency)()
		time.Sleep(time.Minute)
		backend.peakCount.Store(0)
		backend.answerCount.Store(0)
		time.Sleep(time.Minute)
		require.EqualValues(t, testCapacity, backend.peakCount.Load())
		require.InDelta(t, testCapacity*int(time.Minute/latency), backend.answerCount.Load(), testCapacity)
	})
}

func TestAHolderThatDoesNotWaitForTheBackendKeepsItsPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newBackend().limiter
		permit, err := limiter.AcquirePermit(t.Context(), 0, testCapacity, func() time.Duration { return 0 })
		require.NoError(t, err)
		time.AfterFunc(time.Minute, func() { permit.Release(true) })
		require.Equal(t, requestTimeout, (&backend{limiter: limiter}).sendRequest(t.Context(), 1, 0))
		time.Sleep(time.Minute)
	})
}

func TestAnUnusedKeyIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalls Stalls[int]
		stalls.RecordWait(0)
		time.Sleep(idleLifetime + time.Second)
		require.False(t, stalls.IsMarked(0))
	})
}
