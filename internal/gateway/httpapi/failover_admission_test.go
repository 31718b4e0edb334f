package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/sessions"
)

func TestASessionThatPlayedOnAnotherGatewayNeedsNoAdmissionToAnOriginal(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		announceSession := func(id sessions.ID) { h.Sessions.AddRemoteSessions([]uint64{uint64(id.ComputeHash())}) }
		isWaiting := func() bool {
			return decodeResponse[client.DemandResult](h, h.putDemand(originalStatement)).Waiting != nil
		}
		h.setRemuxLoad(1)
		announceSession(sessions.ID{Name: "s", Scope: "other"})
		require.True(h, isWaiting(), "the announced session has another scope")

		announceSession(sessions.ID{Name: "s"})
		announceSession(sessions.ID{Name: "minted_moved"})
		startTime := time.Now()
		require.False(h, isWaiting())
		require.Zero(h, time.Since(startTime))
		require.Equal(h, http.StatusOK, h.sendGet(formatFilmURL("original/30.m4s?session=minted_moved")).Code)
	})
}
