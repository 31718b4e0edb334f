package httpapi

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

func TestViewersOfOriginalsAreCounted(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.putDemand(`"rendition": "original", "position_s": 0, "rate": 0`)
		time.Sleep(5 * time.Second)
		require.Equal(h, map[string]int{filmID: 1}, h.Sessions.CountOriginalViewers())
		require.Zero(h, h.Sessions.CountWatchSeconds())
		require.Equal(h, time.Second, h.Monitor.RemuxWaits.MergeWaits().Max)

		h.putDemand(`"rendition": "original", "position_s": 0`)
		h.sendGet(formatFilmURL("original/5.m4s?session=stock"))
		time.Sleep(4 * time.Second)
		require.Equal(h, map[string]int{filmID: 2}, h.Sessions.CountOriginalViewers())
		require.InDelta(h, 4, h.Sessions.CountWatchSeconds(), 1, "only the stock player, since the stated playhead has not moved")

		h.putDemand(`"position_s": 5`)
		require.Equal(h, map[string]int{filmID: 1}, h.Sessions.CountOriginalViewers(), "the schedulers count viewers of encodes")
		time.Sleep(viewer.TTL)
		require.Empty(h, h.Sessions.CountOriginalViewers())
	})
}

func TestAccessLogHasTheTitleOfRefusedRequests(t *testing.T) {
	var log strings.Builder
	runTest(t, func(h *harness) {
		query := "?token=" + h.mintToken(token.Grant{TitleID: "other"})
		h.requireProblem(h.sendGet(filmURL), 401, codeUnauthorized)
		h.requireProblem(h.sendGet(filmURL+query), 403, codeForbidden)
		response := h.sendRequest(http.MethodPut, "/v1/sessions/s/demand"+query, formatDemand(`"position_s": 0`))
		h.requireProblem(response, 403, codeForbidden)
		require.Equal(h, 3, strings.Count(log.String(), " title="+filmID+" "), log.String())
	}, requireTokens(t), func(config *Config) { config.AccessLog = slog.New(slog.NewTextHandler(&log, nil)) })
}

func TestViewersGetNoOperatorInstructions(t *testing.T) {
	runTest(t, func(h *harness) {
		waitForResponse := h.startHeldGet(formatFilmURL("360p/0.m4s"))
		h.View.FailFetch(film.Key(segment.Track360p, 0), problem.Errorf(problem.StoreFull, "%w", model.ErrFull))
		require.NotContains(h, h.requireProblem(waitForResponse(), 507, problem.StoreFull), "playhead purge")
		require.Empty(h, h.Monitor.DescribeFault(), "a full store is no fault of the gateway")
	})
}
