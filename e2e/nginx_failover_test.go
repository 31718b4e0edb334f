package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/localcluster"
)

// proxiedSessionCount makes it unlikely that nginx assigns no session to one of two gateways.
const proxiedSessionCount = 16

// startProxiedCluster returns a cluster with two gateways, a client of its nginx, and a probed title.
func startProxiedCluster(t *testing.T, arguments ...string) (*localcluster.Cluster, *client.Client, *client.Title) {
	requirePrograms(t, "nginx")
	cluster := startCluster(t, append(arguments,
		"--encoder=fake", "--fake-cost=1ms", "--fake-segment-bytes=1000", "--gateways=2", "--schedulers=1", "--restart=false")...)
	proxy := &client.Client{BaseURL: startNginx(t, cluster.Gateways).baseURL}
	title, err := proxy.GetTitle(t.Context(), "synthetic-1")
	require.NoError(t, err)
	return cluster, proxy, title
}

// requireMissingSegments has stock players and stating sessions each get one missing segment from firstIndex on.
func requireMissingSegments(t *testing.T, proxy *client.Client, title *client.Title, firstIndex int, timeout time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var group errgroup.Group
	for number := range proxiedSessionCount {
		group.Go(func() (err error) {
			index, track := firstIndex+number, title.Renditions[0]
			session := fmt.Sprint(sessions.MintedPrefix, index)
			if number%2 == 0 {
				session = fmt.Sprint("stating-", index)
				_, err = proxy.PutDemand(ctx, session, client.Demand{
					Title: title.ID, Rendition: track.Name, PositionSeconds: float64(2 * index),
					Windows: []client.Window{{Tier: client.TierMust, StartSeconds: float64(2 * index), EndSeconds: float64(2*index + 2)}},
				})
			}
			if err == nil {
				_, err = proxy.GetSegment(ctx, client.SegmentRequest{URL: track.FormatSegmentURL(index), SessionID: session})
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func checkNginxLeavesASilentGateway(t *testing.T) {
	cluster, proxy, title := startProxiedCluster(t)
	require.NoError(t, cluster.SignalNode("gateway-0", syscall.SIGSTOP))
	defer func() { require.NoError(t, cluster.SignalNode("gateway-0", syscall.SIGCONT)) }()
	// The signal reaches the threads one by one.
	direct := &client.Client{BaseURL: cluster.Gateways[0], HTTPClient: &http.Client{Timeout: 300 * time.Millisecond}}
	require.Eventually(t, func() bool {
		_, err := direct.GetTitle(t.Context(), title.ID)
		return err != nil
	}, time.Minute, serverPollInterval)
	requireMissingSegments(t, proxy, title, 0, demand.MustDeadline)

	// Gateways that are all slow are marked as failed too, and must still get the requests.
	require.NoError(t, cluster.SignalNode("gateway-1", syscall.SIGSTOP))
	time.AfterFunc(3*time.Second, func() {
		_, _ = cluster.SignalNode("gateway-0", syscall.SIGCONT), cluster.SignalNode("gateway-1", syscall.SIGCONT)
	})
	requireMissingSegments(t, proxy, title, 100, time.Minute)
}

func checkNginxMovesHeldRequests(t *testing.T) {
	for holdDuration, timeout := range map[time.Duration]time.Duration{
		300 * time.Millisecond: demand.MustDeadline, 5 * time.Second: 5*time.Second + demand.MustDeadline,
	} {
		t.Run(holdDuration.String(), func(t *testing.T) {
			cluster, proxy, title := startProxiedCluster(t, "--workers=1")
			require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGSTOP))
			defer func() { require.NoError(t, cluster.SignalNode("gateway-0", syscall.SIGCONT)) }()
			time.AfterFunc(holdDuration, func() {
				_, _ = cluster.SignalNode("gateway-0", syscall.SIGSTOP), cluster.SignalNode("worker-0", syscall.SIGCONT)
			})
			requireMissingSegments(t, proxy, title, 0, timeout)
		})
	}
}

func TestNginxHoldsARequestBeyondItsLimitOfRedirects(t *testing.T) {
	t.Parallel()
	cluster, proxy, title := startProxiedCluster(t, "--workers=1")
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGSTOP))
	time.AfterFunc(7*time.Second, func() { _ = cluster.SignalNode("worker-0", syscall.SIGCONT) })
	url := proxy.BaseURL + title.Renditions[0].FormatSegmentURL(50) + "?session=" + sessions.MintedPrefix + "1"
	result := sendRequest(t, http.MethodGet, url, nil)
	require.Equal(t, http.StatusOK, result.Status)
	require.Len(t, result.Header["Cache-Control"], 1, "nginx keeps this header of each redirect")
}

func TestDrainingGatewaysFinishTheRequestsOfNginx(t *testing.T) {
	t.Parallel()
	cluster, proxy, title := startProxiedCluster(t, "--workers=1")
	require.NoError(t, cluster.StopNode(t.Context(), "worker-0", syscall.SIGKILL))
	go func() {
		for count := 0.0; count == 0 && t.Context().Err() == nil; time.Sleep(serverPollInterval) {
			count, _ = cluster.SumMetric(t.Context(), "gateway", "playhead_gateway_held_requests")
		}
		_, _ = cluster.SignalNode("gateway-0", syscall.SIGTERM), cluster.SignalNode("gateway-1", syscall.SIGTERM)
	}()
	_, err := proxy.GetSegment(t.Context(), client.SegmentRequest{URL: title.Renditions[0].FormatSegmentURL(50)})
	require.ErrorContains(t, err, "503 busy")
}

// startRelay forwards connections to target until cutLink is called.
func startRelay(t *testing.T, target string) (address string, cutLink func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cutLink := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			context.AfterFunc(ctx, func() { _ = inbound.Close() })
			if outbound, err := net.Dial("tcp", target); err == nil {
				context.AfterFunc(ctx, func() { _ = outbound.Close() })
				go func() { _, _ = io.Copy(inbound, outbound) }()
				go func() { _, _ = io.Copy(outbound, inbound) }()
			}
		}
	}()
	return listener.Addr().String(), cutLink
}

func TestStockPlayersLeaveAGatewayWithoutSchedulers(t *testing.T) {
	t.Parallel()
	for _, sharesCache := range []bool{true, false} {
		t.Run(fmt.Sprint("share-cache=", sharesCache), func(t *testing.T) {
			t.Parallel()
			cluster, proxy, title := startProxiedCluster(t, fmt.Sprint("--share-cache=", sharesCache))
			scheduler, err := cluster.FindNode("scheduler-0")
			require.NoError(t, err)
			relayAddress, cutLink := startRelay(t, scheduler.Address)
			require.NoError(t, cluster.StopNode(t.Context(), "gateway-0", syscall.SIGKILL))
			gateway, err := cluster.FindNode("gateway-0")
			require.NoError(t, err)
			startServer(t, newChildCommand(t, "sh", "-c",
				"exec "+strings.ReplaceAll(strings.Join(gateway.Argv, " "), scheduler.Address, relayAddress)))
			waitForStatusOK(t, cluster.Gateways[0]+"/readyz")
			waitForReadiness := func(expected int) {
				require.Eventually(t, func() bool {
					return sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/readyz", nil).Status == expected
				}, time.Minute, serverPollInterval)
			}
			require.Eventually(t, func() bool {
				metrics := sendRequest(t, http.MethodGet, gateway.MetricsURL, nil).Body
				return !sharesCache || strings.Contains(string(metrics), "playhead_gateway_cache_peers 1")
			}, time.Minute, serverPollInterval)

			cutLink()
			requireMissingSegments(t, proxy, title, 0, time.Minute)
			if sharesCache {
				waitForReadiness(http.StatusServiceUnavailable)
			}

			// An outage of the schedulers removes no gateway, and keeps the cache of nginx in use.
			require.NoError(t, cluster.StopNode(t.Context(), scheduler.Name, syscall.SIGKILL))
			waitForReadiness(http.StatusOK)
			for startedAt := time.Now(); time.Since(startedAt) < 2*time.Second; time.Sleep(serverPollInterval) {
				require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, proxy.BaseURL+title.PlaylistURL, nil).Status)
				result := sendRequest(t, http.MethodGet, proxy.BaseURL+title.Renditions[0].FormatSegmentURL(1), nil)
				require.Equal(t, "HIT", result.Header.Get("X-Cache-Status"), "status %d", result.Status)
			}
		})
	}
}
