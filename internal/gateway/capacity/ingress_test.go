package capacity

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// linkModel starts 200 calls a second for 20 s. Their responses share a link that sends one at a time.
type linkModel struct {
	// getCall returns the time in the worker, and that on the link, of call number, which starts at now.
	getCall func(number int, now time.Duration) (workerTime, linkTime time.Duration)
	// slowWorkerInterval, if positive, is the number of calls of which one has a transfer of 2 s without using the link.
	slowWorkerInterval int
}

// linkResult has the longest times. Every fifth call is urgent, and the others have a slack of 2 s.
type linkResult struct{ urgentQueueTime, queueTime, transferTime, endTime time.Duration }

func (m linkModel) runCalls(t *testing.T) (result linkResult) {
	synctest.Test(t, func(t *testing.T) {
		var ingress Ingress
		var calls sync.WaitGroup
		var mutex sync.Mutex
		start, linkIdleAt, random := time.Now(), time.Now(), rand.New(rand.NewPCG(1, 1))
		for number := 0; time.Since(start) < 20*time.Second; number++ {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(5*time.Millisecond)))
			queuedAt, slack := time.Now(), 2*time.Second*time.Duration(min(number%5, 1))
			workerTime, linkTime := m.getCall(number, time.Since(start))
			calls.Go(func() {
				permit, _ := ingress.AcquirePermit(t.Context(), queuedAt.Add(slack))
				queueTime, transferTime := time.Since(queuedAt), 2*time.Second
				time.Sleep(workerTime)
				mutex.Lock()
				if m.slowWorkerInterval == 0 || number%m.slowWorkerInterval > 0 {
					transferTime = max(time.Until(linkIdleAt), 0) + linkTime
					linkIdleAt, result.transferTime = time.Now().Add(transferTime), max(result.transferTime, transferTime)
				}
				if result.queueTime = max(result.queueTime, queueTime); slack == 0 {
					result.urgentQueueTime = max(result.urgentQueueTime, queueTime)
				}
				mutex.Unlock()
				time.Sleep(transferTime)
				ingress.ReleasePermit(permit, transferTime)
			})
		}
		calls.Wait()
		result.endTime = time.Since(start)
		require.Zero(t, ingress.openCount)
	})
	return result
}

func TestAFullLinkStaysBusyWithAShortQueueAndServesUrgentCallsFirst(t *testing.T) {
	for _, workerTime := range []time.Duration{100 * time.Millisecond, time.Second} {
		// The link carries 91% of the load, so it needs 22 s.
		result := linkModel{getCall: func(int, time.Duration) (_, _ time.Duration) {
			return workerTime, 5500 * time.Microsecond
		}}.runCalls(t)
		require.Less(t, result.transferTime, 2*TargetTransferTime)
		require.Less(t, result.urgentQueueTime, 200*time.Millisecond)
		require.Greater(t, result.queueTime, time.Second)
		require.Less(t, result.endTime, 23*time.Second+workerTime)
	}
}

func TestASlowSourceAndAFewSlowWorkersLimitNoCall(t *testing.T) {
	result := linkModel{slowWorkerInterval: 5, getCall: func(_ int, now time.Duration) (_, _ time.Duration) {
		return now / 5, 2 * time.Millisecond
	}}.runCalls(t)
	require.Zero(t, result.queueTime)
}

func TestCallsForAHungTitleDoNotFillTheWindow(t *testing.T) {
	result := linkModel{getCall: func(number int, _ time.Duration) (_, _ time.Duration) {
		if number%10 == 1 {
			return time.Minute, 0
		}
		return 100 * time.Millisecond, 6 * time.Millisecond
	}}.runCalls(t)
	require.Less(t, result.urgentQueueTime, 500*time.Millisecond)
}

func TestACancelledWaiterLeavesTheQueueAndIdleTimeEndsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ingress := &Ingress{windowSize: 1, updatedAt: time.Now()}
		permit, _ := ingress.AcquirePermit(t.Context(), time.Now())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := ingress.AcquirePermit(ctx, time.Now())
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, ingress.HasWaiters())
		ingress.ReleasePermit(permit, 0)
		time.Sleep(idleTimeout)
		for range 100 {
			permit, err = ingress.AcquirePermit(ctx, time.Now())
			require.NoError(t, err)
			defer ingress.ReleasePermit(permit, 0)
		}
	})
}

func TestAPauseOfTheGatewayLimitsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ingress Ingress
		permits := make([]*Permit, 30)
		for index := range permits {
			permits[index], _ = ingress.AcquirePermit(t.Context(), time.Now())
		}
		time.Sleep(time.Second)
		for _, permit := range permits {
			ingress.ReleasePermit(permit, 900*time.Millisecond)
		}
		_, transferTime := ingress.GetDelays()
		require.Less(t, transferTime, TargetTransferTime)
		require.Zero(t, ingress.windowSize)
	})
}

func TestOverdueResponsesStartTheLimitBeforeAnyEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ingress Ingress
		for ingress.windowSize == 0 {
			permit, _ := ingress.AcquirePermit(t.Context(), time.Now())
			ingress.MarkOverdue(permit)
			require.Less(t, ingress.openCount, transferSpan)
		}
		start := time.Now()
		permit, _ := ingress.AcquirePermit(t.Context(), start)
		require.Equal(t, overduePermitTimeout, time.Since(start))
		ingress.ReleasePermit(permit, 0)
	})
}
