package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
)

func TestDueTimeLeavesOutTheTransitDelay(t *testing.T) {
	const age, transitDelay = time.Second, 300 * time.Millisecond
	for name, test := range map[string]struct{ elapsed, reading, expectedAge time.Duration }{
		"empty queue":              {time.Second, time.Second, age},
		"full queue":               {time.Second + transitDelay, time.Second, age + transitDelay},
		"heartbeat that queued":    {time.Second - transitDelay, time.Second, age},
		"client without a reading": {time.Second + transitDelay, 0, age},
		"slow clock":               {time.Hour + time.Second, time.Hour, age},
		"stopped clock":            {time.Minute, time.Second, age + maxTransitDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock clientClock
			clock.recordReading(0)
			time.Sleep(test.elapsed)
			request := &storepb.Request{AgeMilliseconds: int32(age.Milliseconds()), ClockMilliseconds: test.reading.Milliseconds()}
			require.WithinDuration(t, time.Now().Add(-test.expectedAge), clock.computeDueTime(request), time.Millisecond, name)
		})
	}
}
