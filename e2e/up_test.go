package e2e

import (
	"context"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

func buildFakeArguments(extra ...string) []string {
	return append([]string{"--encoder", "fake", "--fake-cost", "5ms", "--worker-slots", "1"}, extra...)
}

func fetchSyntheticSegment(t *testing.T, cluster *localcluster.Cluster, index int) client.Segment {
	t.Helper()
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "synthetic-1")
	require.NoError(t, err)
	segment, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Renditions[0].FormatSegmentURL(index)})
	require.NoError(t, err)
	return segment
}

func waitUntilNodeIsReady(t *testing.T, node launcher.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	require.NoError(t, node.WaitUntilReady(ctx))
}

func TestUpRestartsKilledNodesAndStopsAllOnSignal(t *testing.T) {
	cluster := startCluster(t, buildFakeArguments()...)
	killed, err := cluster.ListNodes("")
	require.NoError(t, err)
	require.Len(t, killed, 8)
	for _, node := range killed {
		require.DirExists(t, node.DataDir)
		require.NoError(t, cluster.StopNode(t.Context(), node.Name, syscall.SIGKILL))
	}
	for _, node := range killed {
		waitUntilNodeIsReady(t, node)
	}
	require.True(t, fetchSyntheticSegment(t, cluster, 0).WasCold)

	restarted, err := cluster.ListNodes("")
	require.NoError(t, err)
	require.NoError(t, cluster.Stop())
	require.NoFileExists(t, filepath.Join(cluster.DataDirectory, launcher.ClusterFileName))
	for offset, node := range restarted {
		require.NotEqual(t, killed[offset].PID, node.PID)
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}
}

func TestArgvBringsBackANodeThatStaysDead(t *testing.T) {
	cluster := startCluster(t, buildFakeArguments("--restart=false", "--workers=1", "--schedulers=1")...)
	for index, name := range []string{"store-0", "scheduler-0", "worker-0", "gateway-0"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
		time.Sleep(200 * time.Millisecond)
		require.ErrorIs(t, cluster.SignalNode(name, 0), syscall.ESRCH)
		node, err := cluster.StartNode(name)
		require.NoError(t, err)
		waitUntilNodeIsReady(t, node)
		require.True(t, fetchSyntheticSegment(t, cluster, 100*index).WasCold)
	}
}

func TestUpNamesWhatIsWrong(t *testing.T) {
	requireFailure := func(dataDirectory, expected string, arguments ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
		defer cancel()
		arguments = append([]string{"up", "--listen", "127.0.0.1:0", "--data-dir", dataDirectory}, arguments...)
		output, err := exec.CommandContext(ctx, playheadPath, arguments...).CombinedOutput()
		require.EqualError(t, err, "exit status 1")
		require.Contains(t, string(output), expected)
	}
	requireFailure(t.TempDir(), "SOURCE is missing")
	requireFailure(t.TempDir(), "absent-directory", filepath.Join(t.TempDir(), "absent-directory"))
	requireFailure(t.TempDir(), "--workers is 0", buildFakeArguments("--workers=0")...)
	requireFailure(t.TempDir(), "--fake-slow-ratio is 2", buildFakeArguments("--fake-slow-ratio=2")...)

	cluster := startCluster(t, buildFakeArguments()...)
	gateway, err := cluster.FindNode("gateway-0")
	require.NoError(t, err)
	requireFailure(t.TempDir(), "address already in use", buildFakeArguments("--listen", gateway.Address)...)
	requireFailure(cluster.DataDirectory, "in use by another cluster", buildFakeArguments()...)
	require.NoError(t, cluster.Stop())
	requireFailure(cluster.DataDirectory, "a store of 3 nodes", buildFakeArguments("--stores=1")...)
}
