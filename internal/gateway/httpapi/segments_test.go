package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// segmentZeroTag is the quoted output of `printf 'segment 0' | sha256sum`.
const segmentZeroTag = `"c0dafc1f67ee55a51c4920215b92cd209abb62615bff1ae83fd62f8d310d1289"`

func TestReadySegmentHasDigestsAndIsNoDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		for range 2 {
			response := h.sendGet(formatTrackURL(film, "0.m4s?session=s"))
			require.Equal(h, "segment 0", response.Body.String())
			require.Equal(h, http.Header{
				"Etag": {segmentZeroTag}, "Repr-Digest": {"sha-256=:wNr8H2fuVaUcSSAhW5LNIJq7YmFb/xroP9YvjTENEok=:"},
				"Cache-Control": {"public, max-age=31536000, immutable"}, "Accept-Ranges": {"bytes"},
				"Content-Type": {"video/mp4"}, "Content-Length": {"9"},
			}, response.Header())
		}
		require.EqualValues(h, 1, h.View.Counters.StoreReads.Load())
		require.Zero(h, h.schedulers.statementCount)
	})
}

func TestRangesAndConditionals(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		url := formatTrackURL(film, "0.m4s")
		for _, test := range []struct {
			headers []string
			status  int
			body    string
		}{
			{[]string{"Range", "bytes=1-3"}, 206, "egm"},
			{[]string{"Range", "BYTES=-3"}, 206, "t 0"},
			{[]string{"Range", "bytes=8-99"}, 206, "0"},
			{[]string{"Range", "frames=1-3"}, 200, "segment 0"},
			{[]string{"Range", "bytes=1-3", "If-Range", segmentZeroTag}, 206, "egm"},
			{[]string{"Range", "bytes=1-3", "If-Range", `"other"`}, 200, "segment 0"},
			{[]string{"If-None-Match", `"other", W/` + segmentZeroTag}, 304, ""},
			{[]string{"If-None-Match", `"other"`}, 200, "segment 0"},
			{[]string{"If-Match", segmentZeroTag}, 200, "segment 0"},
			{[]string{"If-Match", `"other"`, "If-Match", segmentZeroTag}, 200, "segment 0"},
			{[]string{"If-None-Match", `"other"`, "If-None-Match", segmentZeroTag}, 304, ""},
			{[]string{"Range", "bytes=8-18446744073709551615"}, 206, "0"},
			{[]string{"Range", "bytes=0-1, -0"}, 206, "se"},
		} {
			response := h.sendGet(url, test.headers...)
			require.Equal(h, test.status, response.Code, test.headers)
			require.Equal(h, test.body, response.Body.String(), test.headers)
			require.Equal(h, segmentZeroTag, response.Header().Get("ETag"))
		}
		h.requireProblem(h.sendGet(url, "If-Match", `"other"`), 412, "precondition_failed")
		for _, unsatisfiable := range []string{"bytes=9-", "bytes=-0"} {
			response := h.sendGet(url, "Range", unsatisfiable)
			h.requireProblem(response, 416, "range_not_satisfiable")
			require.Equal(h, "bytes */9", response.Header().Get("Content-Range"))
		}
		require.Equal(h, "9", h.sendRequest(http.MethodHead, url, "").Header().Get("Content-Length"))
	})
}

func TestHeldRequestsAreMustDemandAndShareOneRead(t *testing.T) {
	runTest(t, func(h *harness) {
		waiters := []func() *httptest.ResponseRecorder{h.startHeldGet(formatTrackURL(film, "7.m4s"))}
		expected := viewer.BuildRequestDemand(viewer.Title{TitleRef: film}, film.Key(segment.Track360p, 7), 0, demand.Must, 0)
		expected.Session.Client = hashClient("", netip.MustParseAddr("192.0.2.1")) // The peer of httptest.NewRequest.
		require.Equal(h, expected, h.requireOneDemand())
		for number := range 500 {
			waiters = append(waiters, h.startHeldGet(formatTrackURL(film, fmt.Sprint("7.m4s?session=", number))))
		}
		readCount := h.View.Counters.StoreReads.Load()
		time.Sleep(1500 * time.Millisecond)
		h.publishSegment(7)
		for _, waitForResponse := range waiters {
			response := waitForResponse()
			require.Equal(h, "segment 7", response.Body.String())
			require.Equal(h, "encode-wait;dur=1500.0", response.Header().Get("Server-Timing"))
		}
		require.Equal(h, readCount+1, h.View.Counters.StoreReads.Load())

		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(h, h.schedulers.listDemands())
		require.Empty(h, h.store.subscribed)
		require.Zero(h, h.Sessions.CountSessions()+h.Sessions.CountHeldRequests())
	})
}

func TestTimeoutIsBusyAndRemainsDemandUntilTheRetry(t *testing.T) {
	runTest(t, func(h *harness) {
		startedAt := time.Now()
		response := h.sendGet(formatTrackURL(film, "7.m4s"))
		h.requireProblem(response, 503, "busy")
		require.Equal(h, "1", response.Header().Get("Retry-After"))
		require.Equal(h, 8*time.Second, time.Since(startedAt))
		time.Sleep(9 * time.Second)
		h.requireOneDemand()
		time.Sleep(2 * time.Second)
		require.Empty(h, h.schedulers.listDemands())
	})
}

func TestAbortedRequestWithdrawsOnlyItsOwnDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		ctx, cancel := context.WithCancel(h.Context())
		waitForAborted := h.startRequest(ctx, http.MethodGet, formatTrackURL(film, "7.m4s"), "")
		synctest.Wait()
		waitForOther := h.startHeldGet(formatTrackURL(film, "7.m4s"))
		cancel()
		require.Nil(h, waitForAborted())
		h.requireOneDemand()
		h.publishSegment(7)
		require.Equal(h, "segment 7", waitForOther().Body.String())
	})
}

func TestFailureEndsOnlyTheRequestsForItsSegment(t *testing.T) {
	runTest(t, func(h *harness) {
		waitForDamaged, waitForIntact := h.startHeldGet(formatTrackURL(film, "7.m4s")), h.startHeldGet(formatTrackURL(film, "8.m4s"))
		h.View.FailFetch(film.Key(segment.Track360p, 7), problem.Errorf(problem.SourceDamaged, "chunk 3 is damaged"))
		require.Equal(h, "chunk 3 is damaged", h.requireProblem(waitForDamaged(), 422, "source_damaged"))
		h.publishSegment(8)
		require.Equal(h, "segment 8", waitForIntact().Body.String())
	})
}

func TestRequestAfterAFailureRestatesTheDemandThatCoversIt(t *testing.T) {
	runTest(t, func(h *harness) {
		h.putDemand(`"position_s": 14`)
		h.View.FailFetch(film.Key(segment.Track360p, 7), problem.Errorf(problem.SourceUnavailable, "timeout"))
		waitForResponse := h.startHeldGet(formatTrackURL(film, "7.m4s?session=s"))
		require.Equal(h, 2, h.schedulers.statementCount)
		h.publishSegment(7)
		require.Equal(h, "segment 7", waitForResponse().Body.String())
	})
}

func TestCMCDSelectsTheSessionAndTheTier(t *testing.T) {
	for query, headers := range map[string][]string{
		"?CMCD=bl%3D20000%2Csid%3D%22a%22": nil,
		"":                                 {"CMCD-Request", "bl=20000", "CMCD-Session", `sid="a"`},
	} {
		runTest(t, func(h *harness) {
			waitForResponse := h.startHeldGet(formatTrackURL(film, "50.m4s"+query), headers...)
			require.Equal(h, 80*time.Second, h.requireOneDemand().Position)
			require.Equal(h, demand.Soon, h.requireOneDemand().Windows[0].Tier)
			h.publishSegment(50)
			require.Equal(h, "segment 50", waitForResponse().Body.String())
		})
	}
}

func TestSessionPastItsHeldLimitIsRefusedAtOnce(t *testing.T) {
	runTest(t, func(h *harness) {
		for index := range viewer.MaxHeldSegments {
			h.startHeldGet(formatTrackURL(film, fmt.Sprintf("%d.m4s?session=s", 5*index)))
		}
		require.Contains(h, h.requireProblem(h.sendGet(formatTrackURL(film, "499.m4s?session=s")), 503, "busy"), "limit of 60")
	})
}

// blockedWriter is a client that reads nothing until unblock is closed.
type blockedWriter struct {
	http.ResponseWriter
	unblock chan struct{}
}

func (w blockedWriter) Write(data []byte) (int, error) {
	<-w.unblock
	return len(data), nil
}

func TestSlowClientsHoldABoundedNumberOfBytes(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h.publishSegment(1)
		writer := blockedWriter{httptest.NewRecorder(), make(chan struct{})}
		go h.mux.ServeHTTP(writer, httptest.NewRequest(http.MethodGet, formatTrackURL(film, "0.m4s"), nil))
		synctest.Wait()
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code, "a shared segment counts once")
		h.requireProblem(h.sendGet(formatTrackURL(film, "1.m4s")), 503, "busy")
		close(writer.unblock)
		synctest.Wait()
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "1.m4s")).Code)
	}, func(config *Config) { config.SendBudget = sendbudget.New(10) })
}

func TestIsolatedGatewayServesOnlyItsCache(t *testing.T) {
	var cluster context.Context
	runTest(t, func(h *harness) {
		var isolateGateway context.CancelCauseFunc
		cluster, isolateGateway = context.WithCancelCause(h.Context())
		h.publishSegment(0)
		h.sendGet(formatTrackURL(film, "0.m4s"))
		startedAt, waitForHeld := time.Now(), h.startHeldGet(formatTrackURL(film, "1.m4s"))
		isolateGateway(ErrIsolated)
		for _, response := range []*httptest.ResponseRecorder{
			waitForHeld(), h.sendGet(formatTrackURL(film, "2.m4s")), h.putDemand(`"position_s": 0`),
		} {
			h.requireProblem(response, 503, "busy")
			require.Contains(h, response.Body.String(), `"isolated":true`)
		}
		require.Zero(h, time.Since(startedAt))
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
	}, func(config *Config) { config.GetClusterContext = func() context.Context { return cluster } })
}

func TestRequestForAMissingTrackIsNoDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		waitForResponse := h.startHeldGet(formatTrackURL(film, "5.m4s?session=minted_1"))
		h.publishSegment(5)
		require.Equal(h, 200, waitForResponse().Code)
		h.requireProblem(h.sendGet(formatFilmURL("1080p/6.m4s?session=minted_1")), 404, codeTrackNotFound)
		time.Sleep(time.Second)
		require.Equal(h, []segment.Track{segment.Track360p}, h.requireOneDemand().Tracks)
	})
}
