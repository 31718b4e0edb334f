package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestSessionsLearnOfTheirWaitAndItsEnd(t *testing.T) {
	t.Parallel()
	gateway := &client.Client{BaseURL: startCluster(t, "--encoder", "fake", "--workers", "1", "--worker-slots", "1").Gateways[0]}
	const sessionCount = 8
	requireWaitingSessions := func(firstSession int, expectsWaiting bool) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			var waitingCount int64
			for session := firstSession; session < sessionCount; session++ {
				stated := client.Demand{Title: fmt.Sprint("synthetic-", session), Rendition: "720p", Rate: 1}
				result, err := gateway.PutDemand(t.Context(), fmt.Sprint("viewer-", session), stated)
				require.NoError(collect, err)
				require.Equal(collect, client.StatusAccepted, result.Windows[0].Status)
				if result.Waiting != nil {
					waitingCount++
				}
			}
			status, err := gateway.GetStatus(t.Context())
			require.NoError(collect, err)
			require.Equal(collect, waitingCount, status.WaitingSessionCount)
			require.Equal(collect, expectsWaiting, waitingCount > 0)
		}, startTimeout, serverPollInterval)
	}
	requireWaitingSessions(0, true)
	for session := range sessionCount - 1 {
		require.NoError(t, gateway.DeleteSession(t.Context(), fmt.Sprint("viewer-", session)))
	}
	requireWaitingSessions(sessionCount-1, false)
}
