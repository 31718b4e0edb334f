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
