package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseIsNoClockStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseLength = time.Hour
		var steps clockSteps
		observeOffset := func(offset, duration time.Duration) (returnedOffset time.Duration) {
			for range duration / clockCheckInterval {
				time.Sleep(clockCheckInterval)
				returnedOffset = time.Until(steps.observeTime(time.Now().Add(offset), true))
			}
			return returnedOffset
		}
		observeOffset(0, time.Second)
		time.Sleep(pauseLength)
		require.Zero(t, observeOffset(-pauseLength, time.Second), "the peers' states predate the pause")
		observeOffset(0, 2*maxClockError)
		require.Empty(t, steps.lags)

		time.Sleep(pauseLength)
		require.Equal(t, 24*time.Hour, observeOffset(24*time.Hour, 2*maxClockError), "the clocks were stepped during the pause")
		require.Len(t, steps.lags, 1)
	})
}
