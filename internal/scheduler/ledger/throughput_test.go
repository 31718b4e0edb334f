package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
)

func TestASaturatedSchedulerAdmitsOnlyItsThroughput(t *testing.T) {
	c := newTestCluster(1, 100_000)
	claimBytes := func(duration time.Duration, bytesPerSecond float64, isSaturated bool) {
		for range duration / claim.TickInterval {
			c.schedulers[0].RecordOutput(bytesPerSecond * claim.TickInterval.Seconds())
			c.schedulers[0].MeasureThroughput(claim.TickInterval, isSaturated, 10)
			c.advanceTime(claim.TickInterval)
		}
	}
	claimBytes(time.Second, 1000, true)
	sessions := c.startSessions(3000, 0, 0)
	claimBytes(time.Minute, 1000, true)
	require.InDelta(t, 995, countAdmitted(sessions), 5)
	require.Zero(t, countAdmitted(c.startSessions(100, 0, 1)), "through a gateway that has just reconnected")

	claimBytes(2*claim.TickInterval, 1000, false)
	require.InDelta(t, 1000, countAdmitted(sessions), 10, "after a moment without a queue")

	c.isLagging = true
	claimBytes(20*time.Second, 600, true)
	require.InDelta(t, 600, countAdmitted(c.sessions), 10, "after a loss of capacity")

	c.isLagging = false
	claimBytes(4*time.Second, 600, false)
	require.Equal(t, 3100, countAdmitted(c.sessions))
}
