package load

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// testCluster answers for gateways "a" and "b" in memory. Only segments 0 to 4 are ready at the start.
type testCluster struct {
	// intercept, if set, can answer a request first, or fail it.
	intercept func(http.ResponseWriter, *http.Request) (isAnswered bool, err error)
	// editHeader and editBody, if set, change a segment before its ETag is computed.
	editHeader func(*fake.Header, *http.Request)
	editBody   func([]byte)
	// corruptsRanges changes a range response after its ETag is computed.
	corruptsRanges bool
	isAllReady     bool
}

func (c testCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if c.intercept != nil {
		if isAnswered, err := c.intercept(response, request); err != nil {
			return nil, err
		} else if isAnswered {
			return response.Result(), nil
		}
	}
	var document any = client.DemandResult{Windows: []client.WindowStatus{{Status: client.StatusBusy}}}
	switch path := request.URL.Path; {
	case strings.HasPrefix(path, "/segments/"):
		err := c.writeSegment(response, request)
		return response.Result(), err
	case path == "/v1/status":
		document = client.Status{WorkerSlots: 1, Encoder: client.EncoderSettings{Name: "fake", FakeCostSeconds: 1}}
	case strings.HasSuffix(path, "/timeline"):
		document = client.Timeline{Tracks: []client.TrackTimeline{{Name: "720p", Ready: []client.IndexRange{{End: 5}}}}}
	case strings.HasPrefix(path, "/v1/titles/"):
		document = client.Title{
			DurationSeconds: 1200, Renditions: []client.Track{{Name: "720p", SegmentCount: 600, SegmentURLTemplate: "/segments/{index}"}},
		}
	}
	err := json.NewEncoder(response).Encode(document)
	return response.Result(), err
}

func (c testCluster) writeSegment(response http.ResponseWriter, request *http.Request) error {
	var index uint32
	if _, err := fmt.Sscanf(request.URL.Path, "/segments/%d", &index); err != nil {
		return err
	}
	header := fake.NewHeader(0, segment.Track720p, index, 1)
	if c.editHeader != nil {
		c.editHeader(&header, request)
	}
	body, err := fake.BuildBody(header, 2*prefixBytes)
	if c.editBody != nil {
		c.editBody(body)
	}
	if index >= 5 && !c.isAllReady {
		time.Sleep(time.Second)
		response.Header().Set("Server-Timing", "encode-wait;dur=1000")
	}
	response.Header().Set("ETag", `"`+segment.ComputeDigest(body).String()+`"`)
	if c.corruptsRanges && request.Header.Get("Range") != "" {
		body[prefixBytes-1]++
	}
	http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(body))
	return err
}

func (c testCluster) openGateways(t *testing.T) *Gateways {
	gateways, err := NewGateways([]string{"http://a", "http://b"}, "")
	require.NoError(t, err)
	for _, gateway := range gateways.clients {
		gateway.HTTPClient.Transport = c
	}
	return gateways
}

// replayTrace runs two viewers, one on each gateway, from 3 s to 20.5 s of virtual time.
func replayTrace(t *testing.T, cluster testCluster, config Config) (result *report.Report) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		config.Trace, err = trace.Read(strings.NewReader(`{"at_s": 3, "viewer": 1, "title": "synthetic-0"}
			{"at_s": 3, "viewer": 2, "title": "synthetic-0"}
			{"at_s": 20.5, "viewer": 1, "end": "vanish"}`))
		require.NoError(t, err)
		config.Gateways, config.Logger = cluster.openGateways(t), slog.New(slog.DiscardHandler)
		measured, err := Run(t.Context(), config)
		require.NoError(t, err)
		result = report.Build(config.Trace, measured)
		time.Sleep(time.Minute) // The client's last health checks outlast their calls.
	})
	return result
}

// countExchanges returns an observer and its counts by method.
func countExchanges() (func(Exchange), map[string]int) {
	var mutex sync.Mutex
	counts := map[string]int{}
	return func(exchange Exchange) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[exchange.Method]++
	}, counts
}

func TestRunMeasuresCorrectCluster(t *testing.T) {
	observer, counts := countExchanges()
	result := replayTrace(t, testCluster{}, Config{Observer: observer})
	require.Equal(t, map[string]int{"GET": 22, "PUT": 18, "DELETE": 1}, counts)
	require.Equal(t, []int64{22, 12, 6, 18, 0}, []int64{
		result.MustWait.Count, result.ColdMustWait.Count, result.EncodeTime.Count, result.BusyWindowCount, result.ViolationCount,
	})
	require.InDelta(t, 1, result.ColdMustWait.P50, 0)
	require.Empty(t, result.ErrorCounts)
}

func TestStockSubsetSendsOnlySegmentRequestsWithCMCD(t *testing.T) {
	observer, counts := countExchanges()
	cluster := testCluster{intercept: func(_ http.ResponseWriter, request *http.Request) (bool, error) {
		if query := request.URL.Query(); query.Has("session") != query.Has("CMCD") {
			return false, errors.New("CMCD is missing")
		}
		return false, nil
	}}
	config := Config{
		Observer: observer, Player: viewer.Player{IsStock: true, HasCMCD: true}, Subset: trace.Subset{Index: 1, Count: 2},
	}
	require.Empty(t, replayTrace(t, cluster, config).ErrorCounts)
	require.Equal(t, map[string]int{"GET": 5 + 18}, counts)
}

func TestRunDetectsEachKindOfViolation(t *testing.T) {
	for expected, cluster := range map[string]testCluster{
		"digest mismatch": {intercept: func(_ http.ResponseWriter, request *http.Request) (bool, error) {
			return request.URL.Path == "/segments/3", nil
		}},
		"header is":      {editHeader: func(header *fake.Header, _ *http.Request) { header.StartSeconds += 2 }},
		"the filler":     {editBody: func(body []byte) { body[len(body)-1]++ }},
		"no header line": {editBody: func(body []byte) { clear(body) }},
		"second version": {editHeader: func(header *fake.Header, request *http.Request) { header.Attempt = uint64(request.Host[0]) }},
	} {
		result := replayTrace(t, cluster, Config{})
		require.Positive(t, result.ViolationCount, expected)
		require.Contains(t, result.Violations[0], expected)
	}
}

func TestViewerLeavesFailedGateway(t *testing.T) {
	for cause, expectedMaxWait := range map[string]float64{"connection": 1, "timeout": 1} {
		cluster := testCluster{intercept: func(_ http.ResponseWriter, request *http.Request) (bool, error) {
			if request.Host == "a" {
				return false, nil
			}
			if cause == "timeout" {
				<-request.Context().Done()
			}
			return false, errors.Join(errors.New("no response"), request.Context().Err())
		}}
		result := replayTrace(t, cluster, Config{})
		require.Positive(t, result.ErrorCounts[cause])
		require.InDelta(t, expectedMaxWait, result.MustWait.Max, 0)
		require.Zero(t, result.RebufferRatio)
	}
}

func TestEncodeTimeIsUnknownAfterSchedulerRestart(t *testing.T) {
	for uptime, expectedSeconds := range map[time.Duration]float64{time.Hour: 20.5, 8 * time.Second: 0} {
		getStart := sync.OnceValue(time.Now)
		cluster := testCluster{intercept: func(response http.ResponseWriter, request *http.Request) (bool, error) {
			if request.URL.Path != "/v1/status" {
				return false, nil
			}
			var status client.Status
			status.EncodeTime.Must = (time.Since(getStart()) % uptime).Seconds()
			status.EncodeTime.Total = status.EncodeTime.Must
			return true, json.NewEncoder(response).Encode(status)
		}}
		require.InDelta(t, expectedSeconds, replayTrace(t, cluster, Config{}).SlotSeconds.Must, 0)
	}
}

func TestRefusalsCountAsColdWaiting(t *testing.T) {
	var start time.Time
	cluster := testCluster{intercept: func(response http.ResponseWriter, request *http.Request) (bool, error) {
		if request.URL.Path != "/segments/0" || time.Since(start) > 6*time.Second {
			return false, nil
		}
		return true, writeBusy(response)
	}}
	result := replayTrace(t, cluster, Config{OnStart: func(now time.Time) { start = now }})
	require.Equal(t, client.Distribution{Count: 2, P50: 4, P99: 4, P999: 4, Max: 4}, result.ColdSeekWait)
	require.EqualValues(t, 2, result.MustLateCount)
	require.Equal(t, map[string]int64{"busy": 4}, result.ErrorCounts)
}

func writeBusy(response http.ResponseWriter) error {
	response.Header().Set("Retry-After", "2")
	response.WriteHeader(http.StatusServiceUnavailable)
	return json.NewEncoder(response).Encode(client.Problem{Code: "busy"})
}

func TestWarmRequestsEveryPopularSegmentAndRetriesBusyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servedCount atomic.Int64
		start := time.Now()
		cluster := testCluster{
			editBody: func([]byte) { servedCount.Add(1) },
			intercept: func(response http.ResponseWriter, request *http.Request) (bool, error) {
				if request.URL.Path != "/segments/0" || time.Since(start) > 0 {
					return false, nil
				}
				return true, writeBusy(response)
			},
		}
		titles := workload.ListPopularTitles(nil)[:4]
		require.NoError(t, WarmPopularStretches(t.Context(), cluster.openGateways(t), titles, true, slog.New(slog.DiscardHandler)))
		require.EqualValues(t, 4*450*(1+2), servedCount.Load(), "once for the encode, and once for each gateway")
	})
}
