package httpapi

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestAuthorizationOfAStockPlayerEndsBeforeTheTimeoutOfAProxy(t *testing.T) {
	runTest(t, func(h *harness) {
		unprobed, startedAt := segment.NewTitleRef("new.mp4", "first", profile, 0), time.Now()
		h.catalog.setRevision(unprobed.ID, unprobed.Revision)
		h.requireProblem(h.sendGet(formatTrackURL(unprobed, "0.m4s?session=minted_1"), proxyHeader, proxyAuthorize), 503, "busy")
		require.Equal(h, viewer.RequestTimeout, time.Since(startedAt))
	})
}
