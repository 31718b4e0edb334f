package e2e

import (
	"errors"
	"net/http"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

func waitUntilRequestsAreHeld(t *testing.T, cluster *localcluster.Cluster, expectedCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		count, _ := cluster.SumMetric(t.Context(), launcher.RoleGateway, "playhead_gateway_held_requests")
		return int(count) == expectedCount
	}, startTimeout, 10*time.Millisecond)
}

func TestStormIsReadOncePerGatewayAndNeedsNoSchedulerAfterwards(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--gateways", "2", "--schedulers", "1", "--workers", "1", "--restart=false")...)
	gateways := []*client.Client{{BaseURL: cluster.Gateways[0]}, {BaseURL: cluster.Gateways[1]}}
	path := findSegmentPath(t, gateways[0], 1, 100)
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGSTOP))
	segments := make([]client.Segment, 200)
	var group errgroup.Group
	for number := range segments {
		group.Go(func() (err error) {
			request := client.SegmentRequest{URL: path, SessionID: strconv.Itoa(number)}
			segments[number], err = gateways[number%2].GetSegment(t.Context(), request)
			return err
		})
	}
	waitUntilRequestsAreHeld(t, cluster, len(segments))
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGCONT))
	require.NoError(t, group.Wait())
	for _, segment := range segments {
		require.True(t, segment.WasCold)
		require.Equal(t, segments[0].Digest, segment.Digest)
	}
	readCount, err := cluster.SumMetric(t.Context(), launcher.RoleGateway, "playhead_gateway_store_reads_total")
	require.NoError(t, err)
	require.EqualValues(t, len(gateways), readCount)

	path = findSegmentPath(t, gateways[0], 2, 0)
	expected := sendRequest(t, http.MethodGet, cluster.Gateways[0]+path, nil)
	require.NoError(t, cluster.StopNode(t.Context(), "scheduler-0", syscall.SIGKILL))
	actual, err := gateways[1].GetSegment(t.Context(), client.SegmentRequest{URL: path})
	require.NoError(t, err)
	require.Equal(t, expected.Body, actual.Data)
}

func TestTerminatedGatewayServesItsHeldRequests(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--workers", "1", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	path := findSegmentPath(t, gateway, 1, 100)
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGSTOP))
	var group errgroup.Group
	group.Go(func() error {
		_, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: path})
		return err
	})
	waitUntilRequestsAreHeld(t, cluster, 1)
	require.NoError(t, cluster.SignalNode("gateway-0", syscall.SIGTERM))
	require.Eventually(t, func() bool {
		_, err := gateway.ListTitles(t.Context(), client.ListOptions{})
		return err != nil
	}, startTimeout, time.Millisecond)
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGCONT))
	require.NoError(t, group.Wait())
}

func TestGatewayIsIsolatedOnlyWhileStoreAndSchedulersAreSilent(t *testing.T) {
	cluster := startCluster(t, buildFakeArguments("--stores", "1", "--schedulers", "1", "--workers", "1")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	isIsolated := func() bool {
		_, err := gateway.PutDemand(t.Context(), "s", client.Demand{Title: "synthetic-1", Rendition: "360p"})
		refusal, isRefused := errors.AsType[*client.Problem](err)
		return isRefused && refusal.IsIsolated
	}
	require.False(t, isIsolated())
	require.NoError(t, cluster.SignalNode("store-0", syscall.SIGSTOP))
	require.Never(t, isIsolated, 2*time.Second, 100*time.Millisecond)
	require.NoError(t, cluster.SignalNode("scheduler-0", syscall.SIGSTOP))
	require.Eventually(t, isIsolated, startTimeout, 10*time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(t, http.MethodGet, gateway.BaseURL+"/readyz", nil).Status)
	require.NoError(t, cluster.SignalNode("store-0", syscall.SIGCONT))
	require.NoError(t, cluster.SignalNode("scheduler-0", syscall.SIGCONT))
	require.Eventually(t, func() bool { return !isIsolated() }, startTimeout, 10*time.Millisecond)
}
