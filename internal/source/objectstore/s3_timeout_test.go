package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

// pacedTransport answers each request in memory, with an endless body. It is called before each
// read of a body, with the number of earlier reads, and returns the size of that read after any delay.
type pacedTransport func(request *http.Request, readCount int) (byteCount int, _ error)

type pacedBody struct {
	transport pacedTransport
	request   *http.Request
	// remainingBytes is the rest of the last result of transport.
	readCount, remainingBytes int
}

func (p pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
	body := io.NopCloser(&pacedBody{transport: p, request: request})
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: body}, nil
}

func (b *pacedBody) Read(buffer []byte) (count int, err error) {
	if b.remainingBytes == 0 {
		if b.remainingBytes, err = b.transport(b.request, b.readCount); err != nil {
			return 0, err
		}
		b.readCount++
	}
	count = min(len(buffer), b.remainingBytes)
	b.remainingBytes -= count
	return count, nil
}

// runWithPacedStore calls test in a synctest bubble, with a store that has no credit for hedges.
func runWithPacedStore(t *testing.T, transport pacedTransport, test func(t *testing.T, store Store)) {
	startMock(t, func(http.ResponseWriter, *http.Request) { t.Error("a request has bypassed pacedTransport") })
	synctest.Test(t, func(t *testing.T) {
		store := openMockStore(t).(*s3Store)
		store.transport = transport
		require.NoError(t, store.selectRegion(store.clients.Load().endpoint, store.clients.Load().region))
		store.hedging.TakeCredit(hedge.MaxCredit)
		test(t, store)
	})
}

// scanObject reads byteCount bytes of name, and returns the time from its start to the end of each failed attempt.
func scanObject(ctx context.Context, store Store, name string, byteCount int64) (failureTimes []time.Duration, _ error) {
	var mutex sync.Mutex
	startTime := time.Now()
	_, err := store.ScanRange(ctx, Object{Name: name}, source.Range{End: byteCount}, func(body io.Reader) ([]byte, error) {
		_, err := io.CopyN(io.Discard, body, byteCount)
		if !body.(meteredBody).client.isHedge && err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			failureTimes = append(failureTimes, time.Since(startTime))
		}
		return nil, err
	})
	return failureTimes, err
}

func TestSlowResponseThatKeepsArrivingIsNotRestarted(t *testing.T) {
	const byteCount, byteInterval = 15, 100 * time.Millisecond
	runWithPacedStore(t, func(request *http.Request, _ int) (int, error) {
		return 1, wait.Sleep(request.Context(), byteInterval)
	}, func(t *testing.T, store Store) {
		failureTimes, err := scanObject(t.Context(), store, "film.mp4", byteCount)
		require.NoError(t, err)
		require.Empty(t, failureTimes)
	})
}

func TestTricklingOrStalledResponseIsRestartedAtItsTimeout(t *testing.T) {
	const byteCount, timeout = minBytesPerSecond, firstAttemptTimeout + time.Second
	for name, transport := range map[string]pacedTransport{
		"trickling": func(request *http.Request, _ int) (int, error) {
			return 1000, wait.Sleep(request.Context(), 100*time.Millisecond)
		},
		"stalled": func(request *http.Request, readCount int) (int, error) {
			return byteCount - 1, wait.Sleep(request.Context(), time.Duration(readCount)*time.Hour)
		},
	} {
		runWithPacedStore(t, transport, func(t *testing.T, store Store) {
			failureTimes, err := scanObject(t.Context(), store, "film.mp4", byteCount)
			require.ErrorIs(t, err, context.DeadlineExceeded, name)
			require.Len(t, failureTimes, maxAttempts, name)
			require.Equal(t, timeout, failureTimes[0], name)
			require.Less(t, failureTimes[maxAttempts-1], 15*timeout+time.Second, name)
		})
	}
}

func TestSaturatedStoreRestartsOnlyResponsesThatDoNotEnd(t *testing.T) {
	// Each response has an eighth of minBytesPerSecond, so it takes four times its timeout.
	const requestCount, byteCount, timeout = 20, minBytesPerSecond, firstAttemptTimeout + time.Second
	runWithPacedStore(t, func(request *http.Request, _ int) (int, error) {
		switch {
		case strings.HasSuffix(request.URL.Path, "stalled"):
			return 0, wait.Sleep(request.Context(), time.Hour)
		case strings.HasSuffix(request.URL.Path, "trickling"):
			return 1, wait.Sleep(request.Context(), time.Second)
		}
		return byteCount / 80, wait.Sleep(request.Context(), 100*time.Millisecond)
	}, func(t *testing.T, store Store) {
		var requests sync.WaitGroup
		var hasEnded atomic.Bool
		defer requests.Wait()
		defer hasEnded.Store(true)
		for index := range requestCount {
			requests.Go(func() {
				for !hasEnded.Load() {
					failureTimes, err := scanObject(t.Context(), store, fmt.Sprint(index), byteCount)
					assert.NoError(t, err)
					// The last requests end at different times, and the store is then no longer saturated.
					assert.True(t, len(failureTimes) == 0 || hasEnded.Load(), "restarts after %v", failureTimes)
				}
			})
		}
		for name, maxFirstTime := range map[string]time.Duration{"stalled": (maxIdleRatio + 1) * timeout, "trickling": 15 * timeout} {
			failureTimes, err := scanObject(t.Context(), store, name, byteCount)
			require.ErrorIs(t, err, context.DeadlineExceeded, name)
			require.LessOrEqual(t, failureTimes[0], maxFirstTime, name)
			require.Less(t, failureTimes[maxAttempts-1], 30*timeout, name)
		}
	})
}

func TestHungOrThrottledBodiesDelayNoRetryBesideFastResponses(t *testing.T) {
	const slowBodyCount, byteCount, timeout = 100, minBytesPerSecond, firstAttemptTimeout + time.Second
	for _, slowBytesPerRead := range []int{0, 10_000} {
		runWithPacedStore(t, func(request *http.Request, _ int) (int, error) {
			switch {
			case strings.HasSuffix(request.URL.Path, "stalled"):
				return 0, wait.Sleep(request.Context(), time.Hour)
			case strings.HasSuffix(request.URL.Path, "slow"):
				return slowBytesPerRead, wait.Sleep(request.Context(), 100*time.Millisecond)
			}
			return byteCount, wait.Sleep(request.Context(), 100*time.Millisecond)
		}, func(t *testing.T, store Store) {
			ctx, cancel := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			defer requests.Wait()
			defer cancel()
			for _, name := range append(slices.Repeat([]string{"slow"}, slowBodyCount), "fast") {
				requests.Go(func() {
					for ctx.Err() == nil {
						_, _ = scanObject(ctx, store, name, byteCount)
					}
				})
			}
			failureTimes, _ := scanObject(ctx, store, "stalled", byteCount)
			require.Equal(t, timeout, failureTimes[0], "slowBytesPerRead %d", slowBytesPerRead)
		})
	}
}
