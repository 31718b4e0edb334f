package cold

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowCommitsLowerTheConcurrencyOfMovesUntilTheyRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle moveThrottle
		updateAfter := func(delay time.Duration, shouldYield bool) int {
			time.Sleep(delay)
			return throttle.updateWeight(maxConcurrentMoves, func() bool { return shouldYield })
		}
		require.Equal(t, 1, updateAfter(0, false))
		require.Equal(t, 1, updateAfter(throttleInterval/2, true))
		for _, expected := range []int{4, maxConcurrentMoves, maxConcurrentMoves} {
			require.Equal(t, expected, updateAfter(throttleInterval, true))
		}
		require.Equal(t, maxConcurrentMoves-1, updateAfter(throttleInterval, false))
		require.Equal(t, 1, updateAfter(time.Minute, false))
	})
}
