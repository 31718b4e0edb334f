package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/knownbug"
)

// Any changed decision draws these figures anew. So each upper bound is the highest of several runs
// with slightly different constants: see journal/scheduler-ablation.md.

// countLateWaits sums the scored late waits of configs, whose load must be below 90%.
func countLateWaits(t *testing.T, configs ...simulator.Config) (lateCount int64) {
	for _, config := range configs {
		result := simulate(t, config)
		require.Less(t, result.PeakLoad, 0.9)
		lateCount += result.MustLateCount
	}
	return lateCount
}

func expectLateWaits(t *testing.T, upperBound int64, configs ...simulator.Config) {
	t.Helper()
	knownbug.ExpectExcess(t, "the number of late waits", countLateWaits(t, configs...), 0, upperBound)
}

func TestNoSegmentOfASlowTitleIsLateBelowCapacity(t *testing.T) {
	t.Parallel()
	var configs []simulator.Config
	for _, seed := range []uint64{37, 6, 7, 8, 18, 43, 44, 47} {
		config, _ := buildShape(t, seed, 0.1)
		configs = append(configs, config)
	}
	expectLateWaits(t, 15, configs...)
}

func TestNoSegmentOfAStockPlayerWithoutCMCDIsLateBelowCapacity(t *testing.T) {
	t.Parallel()
	config := buildConfig(t, nil, Config{Name: Deadline, SchedulerCount: 2}, 100)
	fitWorkload(t, &config, workload.Config{Name: "scatter", Duration: 200 * time.Second, Seed: 41}, 0.89)
	config.Player.IsStock = true
	expectLateWaits(t, 1334, config)
}

// buildResidentConfigs returns a configuration for each of three seeds, on the model of real single-core workers.
func buildResidentConfigs(
	t *testing.T, generated workload.Config, workerCount int, peakLoad float64, gop time.Duration,
) (configs []simulator.Config) {
	for generated.Seed = 1; generated.Seed <= 3; generated.Seed++ {
		config, _ := buildCheckedConfig(t, workerCount, 2)
		require.NoError(t, config.ApplyHardware("resident"))
		config.Cluster.Encoder.FakeGOPs = []time.Duration{gop}
		fitWorkload(t, &config, generated, peakLoad)
		configs = append(configs, config)
	}
	return configs
}

var scatterForAMinute = workload.Config{Name: "scatter", Duration: time.Minute}

func TestNoSegmentOfALongGOPIsLateBelowCapacity(t *testing.T) {
	t.Parallel()
	expectLateWaits(t, 13, buildResidentConfigs(t, scatterForAMinute, 100, 0.7, 8*time.Second)...)
}

func TestNoSegmentIsLateWhileAllViewersArrive(t *testing.T) {
	t.Parallel()
	var lateCount int64
	for _, config := range buildResidentConfigs(t, scatterForAMinute, 100, 0.89, 2*time.Second) {
		lateCount += simulate(t, config).UnscoredLateCount
	}
	knownbug.ReportExcess(t, "the number of late waits in the first seconds", lateCount, 0, 1)
}

func TestAnAdmittedPeakThatLastsDoesNotStallPlayingViewers(t *testing.T) {
	t.Parallel()
	var highestRatio float64
	generated := workload.Config{Name: "linear-arrivals", Duration: 150 * time.Second}
	for _, config := range buildResidentConfigs(t, generated, 50, 1.09, 2*time.Second) {
		highestRatio = max(highestRatio, simulate(t, config).RebufferRatio)
	}
	knownbug.ReportExcess(t, "the highest rebuffer ratio", highestRatio, 0.001, 0.0103)
}

func TestALatePauseOfOneOfTwoWorkersMakesNoSegmentLate(t *testing.T) {
	t.Parallel()
	replayed := parseTrace(t,
		`{"at_s": 2, "viewer": 1, "title": "synthetic-9", "position_s": 7.5, "rendition": "1080p", "rate": 0.25}
		{"at_s": 12, "viewer": 1}`)
	config := buildConfig(t, replayed, Config{Name: Deadline, SchedulerCount: 1}, 2)
	require.Zero(t, countLateWaits(t, config))
	config.Faults = []simulator.Fault{{Kind: simulator.FaultPause, Share: 0.5, At: 3500 * time.Millisecond, Duration: time.Minute}}
	knownbug.ExpectExcess(t, "the longest wait in seconds", simulate(t, config).MustWait.Max, 3, 3.75)
}
