package objectstore

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

// throttlingTransport refuses each request whose number is a multiple of refusalInterval.
type throttlingTransport struct{ requestCount, refusalInterval atomic.Int64 }

func (s *throttlingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("")), Header: http.Header{
		"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}, "Etag": {`"1"`},
	}}
	if s.requestCount.Add(1)%s.refusalInterval.Load() == 0 {
		response.StatusCode = http.StatusServiceUnavailable
	}
	return response, nil
}

func TestThrottlingPausesBackgroundReadsAndAddsFewRetries(t *testing.T) {
	const callCount = 1000
	startMock(t, func(http.ResponseWriter, *http.Request) { t.Error("a request has bypassed throttlingTransport") })
	synctest.Test(t, func(t *testing.T) {
		store, server := openMockStore(t).(*s3Store), &throttlingTransport{}
		store.transport = server
		require.NoError(t, store.selectRegion(store.clients.Load().endpoint, store.clients.Load().region))
		isPaused := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return store.WaitForHeadroom(ctx) != nil
		}
		server.refusalInterval.Store(10)
		for range callCount {
			_, err := store.Stat(t.Context(), "film.mp4")
			require.NoError(t, err)
		}
		require.False(t, isPaused())

		server.refusalInterval.Store(1)
		server.requestCount.Store(0)
		var calls sync.WaitGroup
		for range callCount {
			time.Sleep(10 * time.Millisecond)
			calls.Go(func() {
				_, err := store.Stat(t.Context(), "film.mp4")
				require.ErrorIs(t, err, source.ErrThrottled)
			})
		}
		calls.Wait()
		require.Less(t, server.requestCount.Load(), int64(1.05*callCount))
		require.True(t, isPaused())
		time.Sleep(maxRetryTokens / 2 * time.Second)
		require.False(t, isPaused())
	})
}
