package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// hungCatalog lists nothing until the call is cancelled.
type hungCatalog struct{ source.Catalog }

func (hungCatalog) List(ctx context.Context, _ string, _ int) ([]string, string, error) {
	<-ctx.Done()
	return nil, "", ctx.Err()
}

func (h *harness) requireIsolation(url string) {
	h.Helper()
	response := h.sendGet(url, proxyHeader, "forward")
	require.Equal(h, http.StatusGatewayTimeout, response.Code, url)
	require.Contains(h, response.Body.String(), `"isolated":true`)
	require.Empty(h, response.Header().Get("Connection"))
	require.Equal(h, "close", h.sendGet(url).Header().Get("Connection"))
}

func TestEveryRetryableErrorOfAnIsolatedGatewayNamesTheIsolation(t *testing.T) {
	runTest(t, func(h *harness) {
		h.catalog.setHung(true)
		h.requireIsolation("/v1/titles")
		h.requireIsolation("/v1/titles/new.mp4/playlist.m3u8")
		h.requireProblem(h.sendGet("/v1/titles?limit=0"), 400, codeInvalidRequest)
	}, func(config *Config) {
		cluster, isolateGateway := context.WithCancelCause(context.Background())
		isolateGateway(ErrIsolated)
		config.Catalog, config.GetClusterContext = hungCatalog{config.Catalog}, func() context.Context { return cluster }
	})
}

func TestGatewayWhoseCacheHasExpiredIsIsolated(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		go h.View.MonitorStore(h.Context(), func() bool { return false })
		time.Sleep(time.Minute)
		h.requireIsolation(formatTrackURL(film, "0.m4s"))
	})
}

func TestListThatTimesOutIsBusy(t *testing.T) {
	runTest(t, func(h *harness) {
		h.requireProblem(h.sendGet("/v1/titles"), 503, "busy")
	}, func(config *Config) { config.Catalog = hungCatalog{} })
}

func TestWaitForTheSourceCountsTowardTheRequestTimeout(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
		h.catalog.setHung(true)
		time.Sleep(time.Minute)
		startedAt := time.Now()
		h.requireProblem(h.sendGet(formatTrackURL(film, "1.m4s")), 503, "busy")
		require.Equal(h, viewer.RequestTimeout, time.Since(startedAt))
	})
}

func TestRequestsLeaveAGatewayWithoutASchedulerOnlyIfAnotherMayServeThem(t *testing.T) {
	for _, hasPeerWithScheduler := range []bool{false, true} {
		var loseSchedulers context.CancelFunc
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			startedAt, readyURL, missingURL := time.Now(), formatTrackURL(film, "0.m4s"), formatTrackURL(film, "1.m4s?session=minted_1")
			waitForDirect := h.startHeldGet(missingURL)
			waitForProxied := h.startHeldGet(missingURL, proxyHeader, proxyForwardWithFailover)
			loseSchedulers()
			for _, response := range []*httptest.ResponseRecorder{
				waitForProxied(), h.sendGet(readyURL, proxyHeader, proxyForwardWithFailover),
			} {
				require.Equal(h, http.StatusGatewayTimeout, response.Code)
				require.Equal(h, lastResortLocation, response.Header().Get("X-Accel-Redirect"))
				require.Empty(h, response.Header().Get("Cache-Control"), "nginx copies it to the final response")
				require.NotContains(h, response.Header()["Vary"], "*", "nginx would not cache the next gateway's response")
			}
			require.Equal(h, 200, h.sendGet(readyURL, proxyHeader, "forward").Code)
			body := waitForDirect().Body.String()
			require.Equal(h, hasPeerWithScheduler, strings.Contains(body, `"isolated":true`), body)
			require.Equal(h, hasPeerWithScheduler, time.Since(startedAt) == 0)
		}, func(config *Config) {
			var schedulers context.Context
			schedulers, loseSchedulers = context.WithCancel(context.Background())
			if config.GetSchedulerContext = func() context.Context { return schedulers }; hasPeerWithScheduler {
				config.GetSchedulerLinkContext = config.GetSchedulerContext
			}
		})
	}
}

func TestAuthorizationWithFailoverNeverOutlastsItsTimeout(t *testing.T) {
	runTest(t, func(h *harness) {
		unprobed := segment.NewTitleRef("new.mp4", "first", profile, 0)
		h.catalog.setRevision(unprobed.ID, unprobed.Revision)
		for _, title := range []segment.TitleRef{unprobed, film} {
			startedAt, url := time.Now(), formatTrackURL(title, "0.m4s?session=minted_1")
			h.requireProblem(h.sendGet(url, proxyHeader, proxyAuthorizeWithFailover), 503, "busy")
			require.Equal(h, failoverAuthorizationTimeout, time.Since(startedAt))
			h.catalog.setHung(true)
		}
		time.Sleep(10 * time.Second) // The calls of the hung source time out.
	})
}

func TestAuthorizationOfAStockPlayerEndsBeforeTheTimeoutOfAProxy(t *testing.T) {
	runTest(t, func(h *harness) {
		unprobed, startedAt := segment.NewTitleRef("new.mp4", "first", profile, 0), time.Now()
		h.catalog.setRevision(unprobed.ID, unprobed.Revision)
		h.requireProblem(h.sendGet(formatTrackURL(unprobed, "0.m4s?session=minted_1"), proxyHeader, proxyAuthorize), 503, "busy")
		require.Equal(h, viewer.RequestTimeout, time.Since(startedAt))
	})
}

func TestViewersOfOriginalsLeaveAGatewayThatReachesNoWorker(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.requireIsolation(formatFilmURL("original/1.m4s"))
		require.Contains(h, h.sendGet("/v1/status").Body.String(), "reaches no worker")
		for rendition, expected := range map[string]string{"original": client.StatusBusy, "720p": client.StatusAccepted} {
			result := decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0, "rendition": "`+rendition+`"`))
			require.Equal(h, expected, result.Windows[0].Status, rendition)
		}
		stockURL := formatFilmURL("original/2.m4s?session=minted_1")
		require.Equal(h, http.StatusGatewayTimeout, h.sendGet(stockURL, proxyHeader, proxyForwardWithFailover).Code)
		require.Equal(h, http.StatusOK, h.sendGet(stockURL).Code, "a stock player without another gateway stays held")
	}, func(config *Config) {
		workers, loseWorkers := context.WithCancel(context.Background())
		loseWorkers()
		config.GetWorkerLinkContext = func() context.Context { return workers }
	})
}

func TestNewTitlesLeaveAGatewayThatAloneLacksTheSource(t *testing.T) {
	runTest(t, func(h *harness) {
		h.catalog.setHung(true)
		h.requireIsolation("/v1/titles/new.mp4/playlist.m3u8")
	}, func(config *Config) {
		link, loseLink := context.WithCancel(context.Background())
		loseLink()
		config.GetSourceLinkContext = func() context.Context { return link }
	})
}
