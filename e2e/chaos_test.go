package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/chaos"
	"github.com/dimora/playhead/internal/bench/chaos/patch"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/failpoint"
)

var buildFailpointProgram = sync.OnceValues(func() (string, error) {
	return patch.BuildProgram(context.Background(), filepath.Join(filepath.Dir(playheadPath), failpoint.BuildTag), nil)
})

// runChaos makes one run, on two workers unless arguments say otherwise.
func runChaos(t *testing.T, arguments string) (result checker.Result) {
	t.Helper()
	probe := exec.CommandContext(t.Context(), "unshare", "-rnpf", "--mount-proc", "sh", "-c", ": <>/dev/fuse <>/dev/net/tun")
	if output, err := probe.CombinedOutput(); err != nil {
		skipOutsideCI(t, "chaos needs user namespaces, /dev/fuse and /dev/net/tun: %v: %s", err, output)
	}
	directory := t.TempDir()
	common := []string{"chaos", "--safety-only", "--workers", "2", "--output-dir", directory}
	if strings.Contains(arguments, "--patch") {
		program, err := buildFailpointProgram()
		require.NoError(t, err)
		common = append(common, "--playhead", program)
	}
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

const (
	purgeArguments        = "--scenario purge --seed 3 --duration 6s"
	valuePurgeArguments   = purgeArguments + " --fake-segment-bytes 200"
	mergeArguments        = restoreArguments + " --cold-tier directory --fake-segment-bytes 200"
	restoreArguments      = "--scenario restore --seed 3 --duration 10s --load 0.4"
	rejoinArguments       = "--scenario rejoin --seed 3 --load 0.4"
	powerLossArguments    = "--scenario power-loss --seed 3 --duration 12s"
	pausedWorkerArguments = "--scenario paused-worker --seed 9 --duration 15s --fake-cost 300ms"
)

func TestSafetyPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	// Each counter must be positive, which shows that the run has covered its path.
	for name, test := range map[string]struct {
		arguments     string
		counters      []string
		minFaultCount int
	}{
		"random":             {arguments: "--seed 4 --duration 12s", counters: []string{checker.OriginalsCounter}},
		"purge":              {arguments: purgeArguments},
		"purge-values":       {arguments: valuePurgeArguments},
		"restore":            {arguments: restoreArguments, minFaultCount: 2},
		"restore-merged":     {arguments: mergeArguments, counters: []string{"playhead_store_cold_merges_total"}, minFaultCount: 2},
		"power-loss":         {arguments: powerLossArguments},
		"paused-worker":      {arguments: pausedWorkerArguments},
		"paused-coordinator": {arguments: "--scenario paused-coordinator --seed 3 --duration 9s --patch commit-hook"},
		"operator":           {arguments: "--scenario random-operator --seed 3 --duration 20s --load 0.4"},
		"hung-source":        {arguments: "--scenario hung-source --seed 3 --workers 3 --load 0.4"},
		"reuse-id":           {arguments: "--scenario reuse-id --seed 3 --load 0.4", minFaultCount: 2},
		"rejoin": {
			arguments:     rejoinArguments + " --patch small-buffers",
			counters:      []string{"playhead_consensus_snapshots_installed_total"},
			minFaultCount: 2,
		},
		"cold-moves": {
			arguments:     "--scenario cold-moves --seed 3 --load 0.6 --patch commit-hook",
			counters:      []string{"playhead_store_cold_read_bytes_total"},
			minFaultCount: 7,
		},
		"split-sealed": {
			arguments:     "--scenario split-workers --seed 75 --duration 18s --workers 6 --load 0.4 --patch eager-splits",
			counters:      []string{checker.OriginalsCounter, chaos.DecodedSegmentsCounter, "playhead_scheduler_splits_total"},
			minFaultCount: 4,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runChaos(t, test.arguments)
			require.Empty(t, result.ListViolatedPromises(true))
			require.GreaterOrEqual(t, len(result.Faults), max(test.minFaultCount, 1))
			require.Equal(t, result.ReadyCount, result.AuditedCount)
			for _, counter := range test.counters {
				require.Positive(t, result.Counters[counter], counter)
			}
		})
	}
}

// TestTimingPromisesHoldUnderFaults is not parallel, so that only its own clusters, with fake encoders, share the cores.
func TestTimingPromisesHoldUnderFaults(t *testing.T) {
	// A fake encode takes CPU time, so each cluster needs idle cores.
	const coresPerCluster = 4
	permits := make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerCluster, 1))
	runOnIdleCores := func(name string, check func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			permits <- struct{}{}
			t.Cleanup(func() { <-permits })
			check(t)
		})
	}
	runOnIdleCores("two-playing-sessions", checkTwoPlayingSessionsKeepTheirAdmission)
	runOnIdleCores("silent-gateway", checkNginxLeavesASilentGateway)
	runOnIdleCores("held-requests", checkNginxMovesHeldRequests)
	for scenario, promise := range map[string]string{"partial-faults": checker.Deadline, "scheduler-failover": checker.Resumption} {
		runOnIdleCores(scenario, func(t *testing.T) {
			result := runChaos(t, "--seed 12 --workers 3 --scenario "+scenario)
			require.Empty(t, result.ListViolatedPromises(false))
			require.Positive(t, result.Verdicts[promise].CheckedCount)
		})
	}
}

// deletedPackPattern matches the advice of the status and the error of a read.
var deletedPackPattern = regexp.MustCompile(`pack (is missing or damaged in the cold tier|in the cold tier is damaged)`)

func TestCheckerCatchesPlantedBugs(t *testing.T) {
	t.Parallel()
	const noFaultsArguments = "--scenario no-faults --seed 3 --duration 5s"
	for bug, test := range map[failpoint.Name]struct{ arguments, promise string }{
		failpoint.LastWriteWins:         {pausedWorkerArguments, checker.SingleVersion},
		failpoint.AcknowledgeBeforeSync: {powerLossArguments, checker.Durability},
		failpoint.OneShardTooFew:        {noFaultsArguments, checker.Durability},
		failpoint.IndexOffByOne:         {noFaultsArguments, checker.Integrity},
		failpoint.ReadyOffByOne:         {noFaultsArguments, checker.Durability},
		failpoint.CommitBeforeUpload:    {"--scenario interrupted-move --seed 3", checker.Durability},
		failpoint.URLIgnoresEpoch:       {restoreArguments, checker.SingleVersion},
		failpoint.StartTrustsOldDisk:    {rejoinArguments, checker.Durability},
		failpoint.PurgeKeepsShards:      {purgeArguments, checker.Retirement},
		failpoint.MergeDeletesPacks:     {mergeArguments, checker.Durability},
		failpoint.PurgeKeepsValues:      {valuePurgeArguments, checker.Retirement},
		failpoint.PurgeOfAllTitles:      {purgeArguments, checker.Durability},
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			result := runChaos(t, test.arguments+" --patch "+string(bug))
			// If a deleted pack holds the segment with which the run tests its recovery, the run ends before its audit.
			// A dead end with another cause, such as a timeout, is no evidence of the planted bug.
			deadEnds := strings.Join(result.Verdicts[checker.DeadEnd].Examples, "\n")
			if bug != failpoint.MergeDeletesPacks || !deletedPackPattern.MatchString(deadEnds) {
				require.Contains(t, result.ListViolatedPromises(true), test.promise)
			}
		})
	}
}
