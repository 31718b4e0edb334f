//go:build race

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
)

func init() { buildFlags = []string{"-race"} }

func TestClusterUnderLoadHasNoDataRace(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("GORACE", "log_path="+filepath.Join(directory, "race"))
	cluster := startCluster(t, "--encoder", "fake", "--fake-cost", "40ms", "--fake-segment-bytes", "20000", "--fake-originals",
		"--fake-gops", "2s,8s", "--workers", "3", "--worker-slots", "2", "--gateways", "2")
	tracePath := filepath.Join(directory, "trace.jsonl")
	trace := runProgram(t, benchPath, "trace", "scatter", "--viewers", "60", "--seconds", "20", "--original-share", "0.5")
	require.NoError(t, os.WriteFile(tracePath, []byte(trace), 0o600))
	var result report.Report
	output := runProgram(t, benchPath, "load", "--trace", tracePath, "--gateway", cluster.Gateways[0]+","+cluster.Gateways[1])
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Empty(t, result.Violations)
	require.Positive(t, result.ColdSeekWait.Count)
	require.NoError(t, cluster.Stop())

	paths, err := filepath.Glob(filepath.Join(directory, "race.*"))
	require.NoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Errorf("%s", text)
	}
}
