package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
)

func TestShardedLoadVerifiesClusterAndAccountsForReadySegments(t *testing.T) {
	t.Parallel()
	clusterFlags := []string{"--workers", "2", "--worker-slots", "1", "--fake-cost", "20ms"}
	cluster := startCluster(t, append(clusterFlags, "--encoder", "fake", "--fake-segment-bytes", "4096", "--gateways", "2")...)
	gatewayURLs, directory := strings.Join(cluster.Gateways, ","), t.TempDir()
	tracePath := filepath.Join(directory, "trace.jsonl")
	lines := runProgram(t, benchPath, "trace", "storm", "--viewers", "20", "--seconds", "6")
	require.NoError(t, os.WriteFile(tracePath, []byte(lines), 0o600))
	runBench := func(arguments ...string) (result report.Report) {
		require.NoError(t, json.Unmarshal([]byte(runProgram(t, benchPath, append(arguments, "--trace", tracePath)...)), &result))
		return result
	}

	startAt, mergeArguments := fmt.Sprint(time.Now().Unix()+5), []string{"merge"}
	var shards []*exec.Cmd
	for index := range 2 {
		path := filepath.Join(directory, fmt.Sprint(index))
		shard := exec.CommandContext(t.Context(), benchPath, "load", "--gateway", gatewayURLs, "--trace", tracePath,
			"--shard", fmt.Sprint(index, "/2"), "--start-at", startAt, "--measurements", path)
		shard.Stderr = t.Output()
		require.NoError(t, shard.Start())
		shards, mergeArguments = append(shards, shard), append(mergeArguments, path)
	}
	for _, shard := range shards {
		require.NoError(t, shard.Wait())
	}
	cold := runBench(mergeArguments...)
	require.Empty(t, cold.Violations)
	require.Positive(t, cold.ColdSeekWait.Count)
	require.Equal(t, runBench(append([]string{"simulate"}, clusterFlags...)...).Work, cold.Work)

	warm := runBench("load", "--gateway", gatewayURLs, "--stock", "--cmcd")
	require.Empty(t, warm.Violations)
	require.Less(t, warm.Load, cold.Load)
}
