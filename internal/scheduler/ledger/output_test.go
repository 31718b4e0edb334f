package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
)

func TestLossOfStoreCapacitySuspendsSessionsAsSoonAsUrgentOutputIsBlocked(t *testing.T) {
	const sessionCount, storeRate = 70, 36
	c := newTestCluster(2, 1000)
	sessions := c.startSessions(sessionCount, 0, 0)
	c.advanceTime(10 * time.Second)
	c.capacity[Store] = storeRate
	advanceSaturatedStore := func(duration time.Duration) {
		for range duration / claim.TickInterval {
			for _, scheduler := range c.schedulers {
				scheduler.AccrueOutputCredit(storeRate, true)
			}
			c.advanceTime(claim.TickInterval)
		}
	}
	advanceSaturatedStore(10 * time.Second)
	require.Equal(t, sessionCount, countAdmitted(sessions), "the store may recover while the viewers play their ready segments")
	c.schedulers[0].RecordOutput(3 * storeRate)
	advanceSaturatedStore(time.Second)
	require.InDelta(t, defaults.TargetUtilization*storeRate, countAdmitted(sessions), 2)
	require.Equal(t, storeRate/2, countAdmitted(sessions[:storeRate/2]), "the earliest sessions must stay admitted")
}
