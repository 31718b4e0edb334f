package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/knownbug"
)

// findLateWaits returns an error for the first simulation of configs that has a late wait below 90% load.
func findLateWaits(t *testing.T, configs ...simulator.Config) error {
	for _, config := range configs {
		result := simulate(t, config)
		require.Less(t, result.PeakLoad, 0.9)
		if result.MustLateCount > 0 {
			return fmt.Errorf("%d must waits are late, the longest with %.2f s", result.MustLateCount, result.MustWait.Max)
		}
	}
	return nil
}

func TestNoSegmentOfASlowTitleIsLateBelowCapacity(t *testing.T) {
	t.Parallel()
	var configs []simulator.Config
	for _, seed := range []uint64{37, 6, 7, 8, 18, 43, 44, 47} {
		config, _ := buildShape(t, seed, 0.1)
		configs = append(configs, config)
	}
	knownbug.Expect(t, findLateWaits(t, configs...))
}

func TestNoSegmentOfAStockPlayerWithoutCMCDIsLateBelowCapacity(t *testing.T) {
	t.Parallel()
	config := buildConfig(t, nil, Config{Name: Deadline, SchedulerCount: 2}, 100)
	fitWorkload(t, &config, workload.Config{Name: "scatter", Duration: 200 * time.Second, Seed: 41}, 0.89)
	config.Player.IsStock = true
	knownbug.Expect(t, findLateWaits(t, config))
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
	knownbug.Expect(t, findLateWaits(t, buildResidentConfigs(t, scatterForAMinute, 100, 0.7, 8*time.Second)...))
}

func TestNoSegmentIsLateWhileAllViewersArrive(t *testing.T) {
	t.Parallel()
	var symptom error
	for _, config := range buildResidentConfigs(t, scatterForAMinute, 100, 0.89, 2*time.Second) {
		if lateCount := simulate(t, config).UnscoredLateCount; lateCount > 0 {
			symptom = fmt.Errorf("%d must waits of the first seconds are late", lateCount)
			break
		}
	}
	knownbug.Expect(t, symptom)
}

func TestAnAdmittedPeakThatLastsDoesNotStallPlayingViewers(t *testing.T) {
	t.Parallel()
	var symptom error
	generated := workload.Config{Name: "linear-arrivals", Duration: 150 * time.Second}
	for _, config := range buildResidentConfigs(t, generated, 50, 1.09, 2*time.Second) {
		if result := simulate(t, config); result.RebufferRatio > 0.001 {
			symptom = fmt.Errorf("%d must waits are late, and viewers rebuffer %.2f%%", result.MustLateCount, 100*result.RebufferRatio)
			break
		}
	}
	knownbug.Expect(t, symptom)
}

func TestALatePauseOfOneOfTwoWorkersMakesNoSegmentLate(t *testing.T) {
	t.Parallel()
	replayed := parseTrace(t,
		`{"at_s": 2, "viewer": 1, "title": "synthetic-9", "position_s": 7.5, "rendition": "1080p", "rate": 0.25}
		{"at_s": 12, "viewer": 1}`)
	config := buildConfig(t, replayed, Config{Name: Deadline, SchedulerCount: 1}, 2)
	require.NoError(t, findLateWaits(t, config))
	config.Faults = []simulator.Fault{{Kind: simulator.FaultPause, Share: 0.5, At: 3500 * time.Millisecond, Duration: time.Minute}}
	knownbug.Expect(t, findLateWaits(t, config))
}
