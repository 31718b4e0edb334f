package hedge

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/wait"
)

const expected = 40 * time.Millisecond

// runRequest returns the number of attempts, and whether the hedge won.
func runRequest(t *testing.T, policy *Policy, firstDuration, hedgeDuration time.Duration) (int32, bool) {
	var attemptCount atomic.Int32
	durations := map[bool]time.Duration{false: firstDuration, true: hedgeDuration}
	hasHedgeWon, err := Run(t.Context(), policy, expected, func(ctx context.Context, isHedge bool) (bool, error) {
		defer attemptCount.Add(1)
		return isHedge, wait.Sleep(ctx, durations[isHedge])
	})
	require.NoError(t, err)
	return attemptCount.Load(), hasHedgeWon
}

func TestFasterAttemptWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		_, hasHedgeWon := runRequest(t, &Policy{}, time.Hour, expected)
		require.True(t, hasHedgeWon)
		require.Equal(t, 140*time.Millisecond, time.Since(startTime))
		attemptCount, hasHedgeWon := runRequest(t, &Policy{}, 3*expected, time.Hour)
		require.False(t, hasHedgeWon)
		require.EqualValues(t, 2, attemptCount)
		require.Equal(t, 260*time.Millisecond, time.Since(startTime))
	})
}

func TestStalledOrFailedHedgeIsHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int32
		startTime := time.Now()
		_, err := Run(t.Context(), &Policy{}, expected, func(ctx context.Context, _ bool) (bool, error) {
			switch attemptCount.Add(1) {
			case 1, 2:
				return false, wait.Sleep(ctx, time.Hour)
			case 3:
				return false, io.ErrUnexpectedEOF
			}
			return true, nil
		})
		require.NoError(t, err)
		require.Equal(t, 300*time.Millisecond, time.Since(startTime))
	})
}

func TestSlowServerGetsFewHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// No hedge timer fires at duration, when the responses earn new credit.
		const requestCount, duration = 100, 1050 * time.Millisecond
		var policy Policy
		for _, expectedHedgeCount := range []int32{MaxCredit, 0} {
			var total atomic.Int32
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(func() {
					attemptCount, _ := runRequest(t, &policy, duration, duration)
					total.Add(attemptCount)
				})
			}
			requests.Wait()
			require.Equal(t, requestCount+expectedHedgeCount, total.Load())
		}
	})
}
