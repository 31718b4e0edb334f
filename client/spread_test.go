package client

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/wait"
)

// fleetTransport models gateways whose host names are their indexes. Each answers with its name, after the returned delay.
type fleetTransport func(gatewayIndex int) (delay time.Duration, isIsolated bool)

func (f fleetTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := strconv.Atoi(request.URL.Host)
	delay, isIsolated := f(index)
	if err := wait.Sleep(request.Context(), max(delay, 0)+2*time.Millisecond); err != nil {
		return nil, err
	}
	status, body := http.StatusOK, `{"name": "`+request.URL.Host+`"}`
	if isIsolated {
		status, body = http.StatusServiceUnavailable, `{"code": "busy", "isolated": true}`
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// callFromGateway0 starts two calls of each viewer, one viewer each millisecond. It returns the viewers on each gateway, and
// the sorted durations of the calls.
func callFromGateway0(t *testing.T, transport fleetTransport, gatewayCount, viewerCount int) (map[string]int, []time.Duration) {
	// The race detector of Go 1.26 crashes if two threads run timers of one bubble at once: https://go.dev/issue/78156.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var durations []time.Duration
	gatewayByViewer, viewerCounts := map[int]string{}, map[string]int{}
	for viewer := range viewerCount {
		api := &Client{BaseURL: "http://0", HTTPClient: &http.Client{Transport: transport}}
		for index := 1; index < gatewayCount; index++ {
			api.FallbackURLs = append(api.FallbackURLs, fmt.Sprint("http://", index))
		}
		for range 2 {
			calls.Go(func() {
				startTime := time.Now()
				title, err := api.GetTitle(t.Context(), "film")
				mutex.Lock()
				defer mutex.Unlock()
				if durations = append(durations, time.Since(startTime)); !assert.NoError(t, err) {
					return
				}
				if name, isSet := gatewayByViewer[viewer]; isSet {
					assert.Equal(t, name, title.Name, "the calls of one viewer")
				} else {
					gatewayByViewer[viewer] = title.Name
					viewerCounts[title.Name]++
				}
			})
		}
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	time.Sleep(time.Minute) // The last health checks outlast their calls.
	slices.Sort(durations)
	return viewerCounts, durations
}

func TestViewersOfALostZoneSpreadEvenlyWithoutTryingSilentGatewaysInTurn(t *testing.T) {
	const gatewayCount, lostCount, viewerCount = 12, 4, 2400
	for name, test := range map[string]struct {
		isFirstIsolated bool
		maxDuration     time.Duration
	}{"silent": {false, 950 * time.Millisecond}, "isolated": {true, 200 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			viewerCounts, durations := callFromGateway0(t, func(index int) (time.Duration, bool) {
				if index >= lostCount || index == 0 && test.isFirstIsolated {
					return 0, index == 0
				}
				return time.Hour, false
			}, gatewayCount, viewerCount)
			require.Len(t, viewerCounts, gatewayCount-lostCount, name)
			require.Less(t, slices.Max(slices.Collect(maps.Values(viewerCounts))), viewerCount/(gatewayCount-lostCount)*3/2, name)
			require.Less(t, slices.Max(durations), test.maxDuration, name)
		})
	}
}

func TestAPauseOfAllGatewaysMovesNobody(t *testing.T) {
	for _, gatewayCount := range []int{2, 3, 30} {
		for _, pause := range []time.Duration{time.Second, 2 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				resumeTime, viewerCount := time.Now().Add(pause), int(pause.Milliseconds())
				viewerCounts, _ := callFromGateway0(t, func(index int) (time.Duration, bool) {
					if index == 0 { // It takes longest to answer its backlog.
						return time.Until(resumeTime.Add(300 * time.Millisecond)), false
					}
					return time.Until(resumeTime), false
				}, gatewayCount, viewerCount)
				require.Equal(t, map[string]int{"0": viewerCount}, viewerCounts, "%d gateways pause for %s", gatewayCount, pause)
			})
		}
	}
}

func TestConcurrentCallsToASlowGatewayShareTheirHealthChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, latency = 12, 8 * time.Second
		var requestCount atomic.Int32
		api := &Client{BaseURL: "http://0", FallbackURLs: []string{"http://1"}, HTTPClient: &http.Client{
			Transport: fleetTransport(func(int) (time.Duration, bool) {
				requestCount.Add(1)
				return latency, false
			}),
		}}
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				_, err := api.GetTitle(t.Context(), "film")
				assert.NoError(t, err)
			})
			time.Sleep(30 * time.Millisecond)
		}
		calls.Wait()
		time.Sleep(time.Minute)
		require.Less(t, int(requestCount.Load())-callCount, int(latency/healthCheckInterval))
	})
}
