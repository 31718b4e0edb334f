package longpoll

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/wait"
)

// newEchoHandler returns a handler that holds each request for holdDuration, and the causes that ended those waits.
func newEchoHandler(holdDuration time.Duration) (http.Handler, <-chan error) {
	causes := make(chan error, 10)
	return WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Etag", "tag")
		_ = wait.Sleep(request.Context(), holdDuration)
		causes <- context.Cause(request.Context())
		_, _ = io.Copy(writer, request.Body)
	})), causes
}

func sendPoll(ctx context.Context, handler http.Handler, target, value string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(ctx, http.MethodPut, target, strings.NewReader("body"))
	response := httptest.NewRecorder()
	request.Header.Set(pollHeader, value)
	handler.ServeHTTP(response, request)
	return response
}

func TestHandlerRunsOnceThroughAllPolls(t *testing.T) {
	for holdDuration, expectedCount := range map[time.Duration]int{0: 0, 1200 * time.Millisecond: 2, time.Minute: maxPollCount} {
		synctest.Test(t, func(t *testing.T) {
			handler, causes := newEchoHandler(holdDuration)
			startedAt, redirectCount := time.Now(), 0
			response := sendPoll(t.Context(), handler, "/", "id")
			for response.Code != http.StatusOK {
				redirectCount++
				suffixes := map[string]string{pollLocation: strings.Repeat("+", redirectCount), lastPollLocation: lastPollSuffix}
				response = sendPoll(t.Context(), handler, "/", "id"+suffixes[response.Header().Get("X-Accel-Redirect")])
			}
			require.Equal(t, expectedCount, redirectCount)
			require.Equal(t, holdDuration, time.Since(startedAt))
			require.Equal(t, "tag body", response.Header().Get("Etag")+" "+response.Body.String())
			require.Len(t, causes, 1)
		})
	}
}

func TestWaitsCoverTheLongestHoldWithShortTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holdDuration = 90 * time.Second
		handler, causes := newEchoHandler(holdDuration)
		startedAt, response := time.Now(), sendPoll(t.Context(), handler, "/", "id")
		for pollCount := 1; response.Code != http.StatusOK; pollCount++ {
			require.Equal(t, pollLocation, response.Header().Get("X-Accel-Redirect"))
			for location, waitCount := waitLocation, 1; location != ""; waitCount++ {
				require.LessOrEqual(t, waitCount, 11, "nginx allows 10 redirects")
				suffix := strings.Repeat("+", waitCount) + map[string]string{longWaitLocation: longWaitSuffix}[location]
				location = sendPoll(t.Context(), handler, "/", "id+"+waitMarker+suffix).Header().Get("X-Accel-Redirect")
			}
			response = sendPoll(t.Context(), handler, "/", "id"+strings.Repeat("+", pollCount))
		}
		require.Equal(t, holdDuration, time.Since(startedAt))
		require.Len(t, causes, 1)
	})
}

func TestWaitOfAHeadRequestFindsItsPollThatNginxHasConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _ := newEchoHandler(1200 * time.Millisecond)
		for _, step := range []struct{ method, value, location string }{
			{http.MethodGet, "id", pollLocation}, {http.MethodHead, "id+" + waitMarker + "+", waitLocation}, {http.MethodGet, "id+", ""},
		} {
			request, response := httptest.NewRequestWithContext(t.Context(), step.method, "/", nil), httptest.NewRecorder()
			request.Header.Set(pollHeader, step.value)
			handler.ServeHTTP(response, request)
			require.Equal(t, step.location, response.Header().Get("X-Accel-Redirect"), step.value)
		}
	})
}

func TestRequestEndsWithoutAPollThatHasItsCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, causes := newEchoHandler(time.Minute)
		targets := []string{"/?token=a", "/?token=b"}
		for _, target := range targets {
			sendPoll(t.Context(), handler, target, "id")
		}
		time.Sleep(resumeTimeout + time.Millisecond)
		require.Len(t, causes, len(targets))
		require.ErrorIs(t, <-causes, context.Canceled)
	})
}

func TestCancellationOfALaterPollReachesTheHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, causes := newEchoHandler(time.Minute)
		sendPoll(t.Context(), handler, "/", "id")
		ctx, cancel := context.WithTimeoutCause(t.Context(), pollDuration/2, io.ErrClosedPipe)
		defer cancel()
		require.Equal(t, http.StatusOK, sendPoll(ctx, handler, "/", "id+").Code)
		require.ErrorIs(t, <-causes, io.ErrClosedPipe)
	})
}

func TestPanicOfTheHandlerAbortsItsPoll(t *testing.T) {
	handler := WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { sendPoll(t.Context(), handler, "/", "id"+lastPollSuffix) })
}
