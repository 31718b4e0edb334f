package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/knownbug"
)

// mintSessionQuery returns the query that a stock player adds to its requests.
func (h *harness) mintSessionQuery() string {
	return regexp.MustCompile(`\?session=[\w-]+`).FindString(h.sendGet(filmURL + "/playlist.m3u8").Body.String())
}

// disconnectAfter sends a request that is still held when its client closes it after timeout.
func (h *harness) disconnectAfter(timeout time.Duration, url string) {
	ctx, cancel := context.WithCancel(h.Context())
	time.AfterFunc(timeout, cancel)
	require.Nil(h, h.startRequest(ctx, http.MethodGet, url, "")())
}

func (h *harness) measureTimeToRefusal(url string) time.Duration {
	startedAt := time.Now()
	h.requireProblem(h.sendGet(url), 503, "busy")
	return time.Since(startedAt)
}

func TestOnlyStockPlayersAreHeldLonger(t *testing.T) {
	t.Parallel()
	runTest(t, func(h *harness) {
		url := formatTrackURL(film, "7.m4s"+h.mintSessionQuery())
		time.Sleep(time.Hour)
		require.Zero(h, h.Sessions.CountSessions())
		require.Equal(h, 90*time.Second, h.measureTimeToRefusal(url))
		h.disconnectAfter(10*time.Second, url)
		require.Equal(h, 8*time.Second, h.measureTimeToRefusal(url), "hls.js retries more refusals than timeouts")

		h.sendGet(filmURL + "/playlist.m3u8?session=s")
		require.Equal(h, 90*time.Second, h.measureTimeToRefusal(formatTrackURL(film, "7.m4s?session=s")))
		h.putDemand(`"position_s": 14`)
		require.Equal(h, 8*time.Second, h.measureTimeToRefusal(formatTrackURL(film, "7.m4s?session=s")))
		require.Equal(h, 8*time.Second, h.measureTimeToRefusal(formatTrackURL(film, "7.m4s?session=other")))
	})
}

func TestDemandOutlivesADisconnectUntilTheRetry(t *testing.T) {
	for _, url := range []string{
		formatTrackURL(film, "7.m4s"), formatTrackURL(film, "7.m4s?session=s"),
		"/v1/titles/new.mp4", "/v1/titles/new.mp4/playlist.m3u8",
	} {
		runTest(t, func(h *harness) {
			h.catalog.setRevision("new.mp4", "first")
			// These are the retry delays of ExoPlayer.
			for _, delay := range []time.Duration{0, time.Second, 2 * time.Second} {
				h.disconnectAfter(2*time.Second, url)
				time.Sleep(delay)
				require.NotEmpty(h, h.schedulers.listDemands(), url)
			}
			time.Sleep(10 * time.Second)
			require.Empty(h, h.schedulers.listDemands(), url)
		})
	}
}

func TestProxyAuthorizationDoesNotChangeDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, file := range []string{"7.m4s", "8.m4s", "9.m4s", "40.m4s", "41.m4s"} {
			h.sendRequest(http.MethodHead, formatTrackURL(film, file+"?session=proxied"), "", proxyHeader, proxyAuthorize)
			waitForProxied := h.startHeldGet(formatTrackURL(film, file+"?session=proxied"))
			waitForDirect := h.startHeldGet(formatTrackURL(film, file+"?session=direct"))
			demands := h.schedulers.listDemands()
			require.Len(h, demands, 2)
			demands[1].Session.ID = demands[0].Session.ID
			require.Equal(h, demands[0], demands[1])
			waitForProxied()
			waitForDirect()
		}
	})
}

func TestSessionHasOneIDOnAllGateways(t *testing.T) {
	var sessionIDs []demand.ID
	for _, earlierSession := range []string{"s", "other"} {
		runTest(t, func(h *harness) {
			h.sendGet(filmURL + "/playlist.m3u8?session=" + earlierSession)
			h.putDemand(`"position_s": 0`)
			sessionIDs = append(sessionIDs, h.requireOneDemand().Session.ID)
		})
	}
	require.Equal(t, sessionIDs[0], sessionIDs[1])
}

func TestOnlyAReadySegmentStartsPlaybackBehindAProxy(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(1)
		for index, expected := range []demand.Stage{demand.Newcomer, demand.Playing} {
			h.putDemand(`"position_s": 0`)
			time.Sleep(time.Second)
			h.sendRequest(http.MethodHead, formatTrackURL(film, fmt.Sprint(index, ".m4s?session=s")), "", proxyHeader, proxyAuthorize)
			h.putDemand(`"position_s": 1`)
			require.Equal(h, expected, h.requireOneDemand().Session.Stage)
		}
	})
}

func TestAPausedStockPlayerResumesOnAnotherGatewayAsOneThatHasPlayed(t *testing.T) {
	var symptom error
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		playlist := h.sendGet(formatTrackURL(film, "playlist.m3u8?session=s")).Body.String()
		query := regexp.MustCompile(`\?session=[^"\s]+`).FindString(playlist)
		require.Equal(h, http.StatusOK, h.sendGet(formatTrackURL(film, "0.m4s"+query)).Code)
		time.Sleep(time.Minute)
		resumeOn := func(gateway *harness) demand.Stage {
			defer gateway.startHeldGet(formatTrackURL(film, "7.m4s"+query))()
			demands := gateway.schedulers.listDemands()
			require.NotEmpty(h, demands)
			return demands[0].Session.Stage
		}
		if resumeOn(h.restartGateway()) != demand.Playing {
			symptom = errors.New("the other gateway states the demand of a newcomer")
		}
		require.Equal(h, demand.Playing, resumeOn(h))
	})
	knownbug.Expect(t, symptom)
}

func TestAStockPlayerWithItsOwnSessionIDIsRecognizedByAGatewayWithoutItsSession(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, url := range []string{filmURL + "/playlist.m3u8?session=s", formatTrackURL(film, "playlist.m3u8?session=s")} {
			query := regexp.MustCompile(`\?session=[^"\s]+`).FindString(h.sendGet(url).Body.String())
			time.Sleep(time.Minute)
			require.Zero(h, h.Sessions.CountSessions())
			require.Equal(h, 90*time.Second, h.measureTimeToRefusal(formatTrackURL(film, "7.m4s"+query)))
		}
	})
}
