package e2e

import (
	"bytes"
	"context"
	"os"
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
	t.Parallel()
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
	t.Parallel()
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

func TestUpGrowsTheStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--stores=1")...)
	expected := fetchSyntheticSegment(t, cluster, 0)
	require.NoError(t, cluster.Stop())
	requireStartFailure(t, "--log-level", cluster.DataDirectory, buildFakeArguments("--stores=3", "--log-level=none")...)
	cluster = startClusterIn(t, cluster.DataDirectory, buildFakeArguments()...)
	require.Contains(t, runProgram(t, playheadPath, "verify", "--data-dir", cluster.DataDirectory), "any 1 of 3 nodes",
		"an interrupted growth resumes")
	require.NoError(t, cluster.Stop())

	cluster = startClusterIn(t, cluster.DataDirectory, buildFakeArguments("--stores=7", "--restart=false")...)
	for _, name := range []string{"store-0", "store-1", "store-2"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	require.True(t, bytes.Equal(expected.Data, fetchSyntheticSegment(t, cluster, 0).Data), "the segment changed")
}

func TestUpNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	requireStartFailure(t, "SOURCE is missing", t.TempDir())
	requireStartFailure(t, "absent-directory", t.TempDir(), filepath.Join(t.TempDir(), "absent-directory"))
	requireStartFailure(t, "--stores is 16", t.TempDir(), buildFakeArguments("--stores=16")...)
	requireStartFailure(t, "--workers is 0", t.TempDir(), buildFakeArguments("--workers=0")...)
	requireStartFailure(t, "--fake-slow-ratio is 2", t.TempDir(), buildFakeArguments("--fake-slow-ratio=2")...)

	cluster := startCluster(t, buildFakeArguments()...)
	gateway, err := cluster.FindNode("gateway-0")
	require.NoError(t, err)
	requireStartFailure(t, "address already in use", t.TempDir(), buildFakeArguments("--listen", gateway.Address)...)
	require.Contains(t, runFailingProgram(t, "up", "--encoder=fake", "--listen=127.0.0.1:0", "--data-dir", cluster.DataDirectory),
		"in use by another cluster")
	require.NoError(t, cluster.Stop())
	requireStartFailure(t, "a store of 3 nodes", cluster.DataDirectory, buildFakeArguments("--stores=1")...)

	keyFile := filepath.Join(cluster.DataDirectory, "segment.keys")
	require.NoError(t, os.Remove(keyFile))
	requireStartFailure(t, "segment.keys is missing", cluster.DataDirectory, buildFakeArguments()...)
	require.NoFileExists(t, keyFile)
}
