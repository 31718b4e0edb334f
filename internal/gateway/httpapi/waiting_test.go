package httpapi

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/ramp"
)

// requireRetryDelay states demand in session "s", and checks that the client is told to close its connection and wait.
func (h *harness) requireRetryDelay(isStarted bool) time.Duration {
	response := h.putDemand(`"position_s": 14`)
	result := decodeResponse[client.DemandResult](h, response)
	if isStarted {
		require.Equal(h, client.WindowStatus{
			Window: client.Window{Tier: client.TierMust, StartSeconds: 14, EndSeconds: 18}, Status: client.StatusAccepted,
		}, result.Windows[0])
	} else {
		require.Empty(h, result.Windows)
	}
	require.Equal(h, "close", response.Header().Get("Connection"))
	require.GreaterOrEqual(h, result.Waiting.GetRetryDelay(), time.Second)
	return result.Waiting.GetRetryDelay()
}

func TestWaitingSessionHoldsNoRequestAndKeepsItsDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		url := formatTrackURL(film, "7.m4s?session=s")
		h.putDemand(`"position_s": 14`)
		h.schedulers.setWaiting(h.requireOneDemand().Session.ID)
		require.Equal(h, maxHeldWait, h.measureTimeToRefusal(url))
		require.Zero(h, h.measureTimeToRefusal(url))
		require.Contains(h, h.sendGet(url).Body.String(), `"waiting":true`)
		require.Equal(h, "close", h.sendGet(url).Header().Get("Connection"))
		require.Empty(h, h.sendGet(url, proxyHeader, "forward").Header().Get("Connection"))
		for range 10 {
			time.Sleep(2 * h.requireRetryDelay(true))
			h.requireOneDemand()
		}

		h.schedulers.setWaiting(0)
		require.Nil(h, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 14`)).Waiting)
		require.Equal(h, 8*time.Second, h.measureTimeToRefusal(url))
	})
}

func TestWaitingStockPlayerStaysHeld(t *testing.T) {
	runTest(t, func(h *harness) {
		h.schedulers.setWaiting(sessions.ID{Name: "minted_a"}.ComputeHash())
		require.Equal(h, 90*time.Second, h.measureTimeToRefusal(formatTrackURL(film, "7.m4s?session=minted_a")))
	})
}

func TestSaturatedGatewayServesOnlyStartedSessions(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(7)
		url := formatTrackURL(film, "7.m4s?session=")
		for number := range ramp.MinSessionCount {
			h.Sessions.AddDelaySample(0, time.Second)
			require.Equal(h, http.StatusOK, h.sendGet(url+strconv.Itoa(number)).Code)
		}
		h.Sessions.AddDelaySample(0, time.Second)
		require.Equal(h, http.StatusOK, h.sendGet(url+"0").Code)
		require.Zero(h, h.measureTimeToRefusal(url+"s"))
		require.Equal(h, time.Second, h.requireRetryDelay(false).Round(time.Second))
		for number := range 5 * ramp.MinSessionCount {
			h.sendGet(url + "new" + strconv.Itoa(number))
		}
		waitForStockResponse := h.startHeldGet(url + "minted_a")
		require.Greater(h, h.requireRetryDelay(false), 10*time.Second, "a long queue retries less often")
		time.Sleep(20 * time.Second)
		require.Empty(h, h.schedulers.listDemands())
		require.EqualValues(h, 1, h.Sessions.CountHeldRequests())

		for range time.Second / ramp.UpdateInterval * 6 {
			h.Sessions.AddDelaySample(0, 0)
		}
		require.Nil(h, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 14`)).Waiting)
		require.Equal(h, http.StatusOK, waitForStockResponse().Code)
	})
}
