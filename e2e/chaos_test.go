package e2e

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/checker"
)

var shouldPlantBugs = flag.Bool("plant-bugs", false, "test that chaos runs catch bugs compiled into playhead; takes minutes")

// runChaos makes one run on two workers.
func runChaos(t *testing.T, arguments string) (result checker.Result) {
	t.Helper()
	probe := exec.CommandContext(t.Context(), "unshare", "-rnpf", "--mount-proc", "sh", "-c", ": <>/dev/fuse <>/dev/net/tun")
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("chaos needs user namespaces, /dev/fuse and /dev/net/tun: %v: %s", err, output)
	}
	directory := t.TempDir()
	common := []string{"chaos", "--safety-only", "--workers", "2", "--output-dir", directory}
	output, runErr := exec.CommandContext(t.Context(), benchPath, append(common, strings.Fields(arguments)...)...).CombinedOutput()
	t.Logf("%s", output)
	paths, _ := filepath.Glob(filepath.Join(directory, "*", "result.json"))
	require.Len(t, paths, 1)
	encoded, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &result))
	require.Equal(t, len(result.ListViolatedPromises(true)) > 0, runErr != nil, "the exit status must match the result")
	return result
}

func requireSafeRun(t *testing.T, result checker.Result) {
	t.Helper()
	require.Empty(t, result.ListViolatedPromises(true))
	require.NotEmpty(t, result.Faults)
	require.Equal(t, result.ReadyCount, result.AuditedCount)
}

const (
	powerLossArguments    = "--scenario power-loss --seed 3 --duration 12s"
	pausedWorkerArguments = "--scenario paused-worker --seed 9 --duration 15s --fake-cost 300ms"
)

func TestSafetyPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string]string{
		"random":             "--seed 4 --duration 12s",
		"power-loss":         powerLossArguments,
		"paused-worker":      pausedWorkerArguments,
		"paused-coordinator": "--scenario paused-coordinator --seed 3 --duration 9s --patch commit-hook",
	} {
		t.Run(name, func(t *testing.T) {
			result := runChaos(t, arguments)
			requireSafeRun(t, result)
		})
	}
}

func TestCheckerCatchesPlantedBugs(t *testing.T) {
	if !*shouldPlantBugs {
		t.Skip("needs -plant-bugs")
	}
	t.Parallel()
	const noFaultsArguments = "--scenario no-faults --seed 3 --duration 8s"
	for patch, test := range map[string]struct{ arguments, promise string }{
		"last-write-wins":         {pausedWorkerArguments, checker.SingleVersion},
		"acknowledge-before-sync": {powerLossArguments, checker.Durability},
		"one-shard-too-few":       {noFaultsArguments, checker.Durability},
		"index-off-by-one":        {noFaultsArguments, checker.Integrity},
		"ready-off-by-one":        {noFaultsArguments, checker.Durability},
	} {
		t.Run(patch, func(t *testing.T) {
			t.Parallel()
			result := runChaos(t, test.arguments+" --patch "+patch)
			require.Contains(t, result.ListViolatedPromises(true), test.promise)
		})
	}
}
