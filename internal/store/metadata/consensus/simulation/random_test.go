package simulation

import (
	"flag"
	"log/slog"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seedCount       = flag.Uint64("seed-count", 30, "number of random fault schedules; 1 also prints the log")
	shouldKeepGoing = flag.Bool("keep-going", false, "run the remaining schedules after a violation")
	firstSeed       = flag.Uint64("first-seed", 1, "seed of the first schedule")

	discardLogger = slog.New(slog.DiscardHandler)
)

func simulateRandomFaults(seed uint64, logger *slog.Logger) (*cluster, error) {
	nodeCounts := []int{3, 3, 3, 3, 5, 5, 5, 4, 1, 9}
	return simulate(seed, nodeCounts[seed%uint64(len(nodeCounts))], logger, runRandomFaults)
}

func TestRandomFaultsViolateNoProperty(t *testing.T) {
	logger := discardLogger
	if *seedCount == 1 {
		logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	var mutex sync.Mutex
	coverage := map[string]int{}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && (*shouldKeepGoing || !t.Failed()); seed++ {
		runs.Go(func() error {
			sim, violation := simulateRandomFaults(seed, logger)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range sim.coverage {
				coverage[name] += count
			}
			coverage["election"] += len(sim.checker.leaders)
			if violation != nil {
				t.Error(violation)
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	t.Log(coverage)
	for _, name := range []string{
		"removed node", "interrupted growth", "unmounted disks", "restored", "moved disks", "erased log", "reused ID",
		"snapshot", "damaged disk", "declared lost", "added node", "collected shard", "index.Commit applied",
		"index.Commit conflict", "index.Commit not durable", "index.Commit retired", "index.ReplacePlacement applied",
		"index.CommitPack applied", "index.MergePacks applied",
	} {
		require.True(t, coverage[name] > 0 || *seedCount == 1, "no schedule reached %q", name)
	}
}

func TestSeedDeterminesEveryMessage(t *testing.T) {
	computeTrace := func(seed uint64) uint64 {
		sim, violation := simulateRandomFaults(seed, discardLogger)
		require.NoError(t, violation)
		return sim.trace.Sum64()
	}
	traces := map[uint64]bool{}
	for seed := range *seedCount/20 + 1 {
		trace := computeTrace(seed)
		require.Equal(t, trace, computeTrace(seed), "seed %d", seed)
		require.NotContains(t, traces, trace)
		traces[trace] = true
	}
}
