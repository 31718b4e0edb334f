package capacity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestTheStoreIsTheLimitOnlyIfCommitsTakeMostOfACall(t *testing.T) {
	const latency = 900 * time.Millisecond
	for commitTime, expectedLimit := range map[time.Duration]string{
		latency / 2: client.LimitSource, latency * 3 / 4: client.LimitStore,
	} {
		synctest.Test(t, func(t *testing.T) {
			var remuxes Remuxes
			for _, divisor := range []time.Duration{100, 1} {
				for range 300 {
					remuxes.AddCommit(commitTime/divisor, latency/divisor)
					time.Sleep(stepDuration)
				}
			}
			require.Equal(t, expectedLimit, remuxes.FindLimit(0.3))
			require.Equal(t, client.LimitWorkers, remuxes.FindLimit(0.95))
		})
	}
}
