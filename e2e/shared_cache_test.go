package e2e

import (
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/launcher"
)

func TestGatewaysReadEachSegmentOnceAndSurviveTheLossOfItsOwner(t *testing.T) {
	t.Parallel()
	const gatewayCount, titleCount, segmentBytes = 4, 48, 200_000
	cluster := startCluster(t, "--encoder", "fake", "--fake-cost", "1ms", "--fake-segment-bytes", "200000", "--gateways", "4",
		"--restart=false")
	sumMetric := func(name string) float64 {
		sum, err := cluster.SumMetric(t.Context(), launcher.RoleGateway, "playhead_gateway_"+name)
		require.NoError(t, err)
		return sum
	}
	first := &client.Client{BaseURL: cluster.Gateways[0]}
	var paths []string
	var segments []client.Segment
	for number := range titleCount {
		paths = append(paths, findSegmentPath(t, first, number, 100))
		received, err := first.GetSegment(t.Context(), client.SegmentRequest{URL: paths[number]})
		require.NoError(t, err)
		segments = append(segments, received)
	}
	require.Zero(t, sumMetric("peer_reads_total"), "a cold segment takes no extra hop")
	const peerCount = gatewayCount * (gatewayCount - 1)
	require.Eventually(t, func() bool { return sumMetric("cache_peers") == peerCount }, startTimeout, time.Second)
	requireSegments := func(gatewayIndex, start, end int) {
		for number := start; number < end; number++ {
			startedAt, gateway := time.Now(), &client.Client{BaseURL: cluster.Gateways[gatewayIndex]}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.BaseURL+paths[number], nil)
			require.NoError(t, err)
			request.Header.Set("Range", "bytes=100-199")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, segments[number].Data[100:200], body)
			require.Equal(t, "bytes 100-199/200000", response.Header.Get("Content-Range"))
			received, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: paths[number]})
			require.NoError(t, err)
			require.Equal(t, segments[number].Digest, received.Digest)
			require.Less(t, time.Since(startedAt), demand.MustDeadline)
		}
	}
	for gatewayIndex := range gatewayCount {
		requireSegments(gatewayIndex, 0, titleCount/2)
	}
	require.LessOrEqual(t, sumMetric("store_read_bytes_total"), float64((titleCount+titleCount/2)*segmentBytes))

	require.NoError(t, cluster.SignalNode("gateway-2", syscall.SIGSTOP))
	require.NoError(t, cluster.StopNode(t.Context(), "gateway-3", syscall.SIGKILL))
	requireSegments(1, titleCount/2, titleCount)
	require.NoError(t, cluster.SignalNode("gateway-2", syscall.SIGCONT))
}
