package gateway

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/store/storeclient"
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestInvalidConfigNamesItsFlag(t *testing.T) {
	for expected, config := range map[string]Config{
		"pass --token-keys or --token-jwks, or --insecure": {Listen: ":0"},
		"--token-keys: ": {Tokens: token.Config{KeysPath: t.TempDir()}},
		"--cors-origins": {Listen: "127.0.0.1:0", CORSOrigins: []string{"https://example.com/"}},
		"--cache-bytes":  {Listen: "127.0.0.1:0"},
	} {
		require.ErrorContains(t, Run(t.Context(), node.New("gateway", discardLogger), config), expected)
	}
}

func TestOnlyListedOriginsPassPreflight(t *testing.T) {
	for _, test := range []struct {
		origins  []string
		expected string
	}{
		{nil, ""},
		{[]string{"https://other.example"}, ""},
		{[]string{"https://*.site.example"}, "https://www.site.example"},
		{[]string{"*"}, "*"},
	} {
		require.NoError(t, validateOrigins(test.origins))
		request, response := httptest.NewRequest(http.MethodOptions, "/v1/sessions/s/demand", nil), httptest.NewRecorder()
		request.Header.Set("Origin", "https://www.site.example")
		request.Header.Set("Access-Control-Request-Method", http.MethodPut)
		request.Header.Set("Access-Control-Request-Headers", "authorization,cmcd-request,content-type")
		allowOrigins(http.NotFoundHandler(), test.origins).ServeHTTP(response, request)
		require.Equal(t, test.expected, response.Header().Get("Access-Control-Allow-Origin"))
	}
}

func TestDrainFinishesShortRequestsAndFailsLongOnes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	arrivals, segmentReady := make(chan struct{}), map[string]chan struct{}{"/short": make(chan struct{})}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		arrivals <- struct{}{}
		select {
		case <-segmentReady[request.URL.Path]:
			_, _ = io.WriteString(writer, "segment")
		case <-request.Context().Done():
			_, _ = io.WriteString(writer, context.Cause(request.Context()).Error())
		}
	})
	ctx, stop := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() error { return serveUntilDrained(ctx, handler, listener, discardLogger) })
	var bodies [2][]byte
	for offset, path := range []string{"/short", "/long"} {
		group.Go(func() error {
			response, err := http.Get("http://" + listener.Addr().String() + path)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			bodies[offset], err = io.ReadAll(response.Body)
			return err
		})
		<-arrivals
	}
	stop()
	isListenerClosed := func() bool { return listener.(*net.TCPListener).SetDeadline(time.Time{}) != nil }
	require.Eventually(t, isListenerClosed, time.Minute, time.Millisecond)
	close(segmentReady["/short"])
	require.NoError(t, group.Wait())
	require.Equal(t, "segment", string(bodies[0]))
	require.Equal(t, errDraining.Error(), string(bodies[1]))
}

func TestIsolationIgnoresAShortOutageAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReachable atomic.Bool
		cluster := newConnectivity(httpapi.ErrIsolated)
		go cluster.monitorCluster(t.Context(), isReachable.Load)
		time.Sleep(connectivityCheckInterval / 2)
		for _, step := range []struct {
			isReachable bool
			checkCount  time.Duration
			expected    error
		}{{false, 2, nil}, {true, 1, nil}, {false, 2, nil}, {false, 1, httpapi.ErrIsolated}, {true, 1, nil}} {
			isReachable.Store(step.isReachable)
			time.Sleep(step.checkCount * connectivityCheckInterval)
			require.Equal(t, step.expected, context.Cause(cluster.getContext()))
		}
	})
}

func TestCacheAndResponsesFitIntoTheMemoryLimit(t *testing.T) {
	cacheBytes, maxResponseBytes := fitIntoMemory(1<<30, 4<<30, slog.New(slog.DiscardHandler))
	require.EqualValues(t, 512<<20, cacheBytes)
	require.EqualValues(t, 256<<20, maxResponseBytes)
}

// fakeCluster has three store nodes without a leader.
type fakeCluster struct {
	httpapi.Store
	reachableStoreCount       int
	hasScheduler, isAccepting bool
}

func (c fakeCluster) GetStatus(context.Context) (status client.StoreStatus, _ error) {
	status.Members = slices.Repeat([]client.StoreMember{{State: storeclient.StateUnreachable}}, 3)
	for offset := range c.reachableStoreCount {
		status.Members[offset].State = storeclient.StateRecovering
	}
	return status, nil
}

func (c fakeCluster) HasReachableScheduler() bool { return c.hasScheduler }

func (c fakeCluster) HasAcceptingScheduler() bool { return c.isAccepting }

func TestGatewayWithoutAStoreMajorityIsIsolatedUnlessSchedulersConfirmTheOutage(t *testing.T) {
	for cluster, expected := range map[fakeCluster][2]bool{
		{reachableStoreCount: 2}:                                        {true, true},
		{reachableStoreCount: 1}:                                        {false, false},
		{reachableStoreCount: 1, hasScheduler: true}:                    {true, true},
		{reachableStoreCount: 1, hasScheduler: true, isAccepting: true}: {true, false},
		{reachableStoreCount: 2, hasScheduler: true, isAccepting: true}: {true, true},
	} {
		isReachable := newReachabilityCheck(t.Context(), cluster, cluster, func() int64 { return 2 })
		for range maxDisagreementCount {
			require.Equal(t, expected[0], isReachable(), "%+v", cluster)
		}
		require.Equal(t, expected[1], isReachable(), "%+v", cluster)
	}
}

func TestGatewayThatLosesTheStoreWithOtherGatewaysIsIsolated(t *testing.T) {
	for checksBeforeStoreLoss, expected := range map[int]bool{0: false, 10: false, peerMemoryCount: true} {
		cluster, peerCount := &fakeCluster{reachableStoreCount: 3, hasScheduler: true}, int64(5)
		isReachable := newReachabilityCheck(t.Context(), cluster, cluster, func() int64 { return peerCount })
		require.True(t, isReachable())
		peerCount = 1
		for range checksBeforeStoreLoss {
			require.True(t, isReachable())
		}
		cluster.reachableStoreCount = 1
		for range 1000 {
			require.Equal(t, expected, isReachable(), "the gateways were lost %d checks before the store", checksBeforeStoreLoss)
		}
		peerCount = 5
		require.True(t, isReachable(), "the store is down for all")
	}
}

func TestGatewayThatServesNothingIsNotReady(t *testing.T) {
	checkReadiness := newReadinessCheck(t.Context(), httpapi.Contacts{}, nil, nil, func() bool { return true })
	require.Equal(t, storeview.ErrCutOff, checkReadiness())
}

func TestLossOfAllSchedulersIsTheGatewaysFaultOnlyIfAPeerReachesOne(t *testing.T) {
	for _, test := range []struct{ hasScheduler, hasPeer, expected bool }{
		{false, false, true}, {false, true, false}, {true, false, true}, {true, true, true},
	} {
		isReachable := newSchedulerLinkCheck(fakeCluster{hasScheduler: test.hasScheduler}, func(hasScheduler bool) bool {
			require.Equal(t, test.hasScheduler, hasScheduler)
			return test.hasPeer
		})
		for range maxDisagreementCount {
			require.True(t, isReachable(), "%+v", test)
		}
		require.Equal(t, test.expected, isReachable(), "%+v", test)
	}
}

func TestHeadersAreLimitedTo16KiB(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = serveUntilDrained(t.Context(), http.NotFoundHandler(), listener, discardLogger) }()
	for byteCount, expected := range map[int]int{16_000: http.StatusNotFound, 17_000: http.StatusRequestHeaderFieldsTooLarge} {
		connection := sendRawRequest(t, listener, "GET / HTTP/1.0\r\nPadding: "+strings.Repeat("a", byteCount)+"\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
	}
}

func TestSegmentsBeingSentPermitLittleGarbage(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	budget := sendbudget.New(1 << 30)
	defer budget.EndTransfer(budget.StartTransfer(make([]byte, 256<<20)))
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		go paceCollector(t.Context(), func() int64 { return 0 }, budget)
		time.Sleep(time.Second)
	})
	require.Less(t, debug.SetGCPercent(100), 50)
}
