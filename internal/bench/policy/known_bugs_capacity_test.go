package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/knownbug"
)

func TestNoSegmentIsLateOnFourWorkers(t *testing.T) {
	t.Parallel()
	generated := workload.Config{Name: "scatter", Duration: 2 * time.Minute}
	knownbug.Expect(t, findLateWaits(t, buildResidentConfigs(t, generated, 4, 0.89, 2*time.Second)...))
}

func TestNoSegmentIsLateJustBelowCapacity(t *testing.T) {
	t.Parallel()
	generated := workload.Config{Name: "scatter", Duration: 150 * time.Second}
	knownbug.Expect(t, findLateWaits(t, buildResidentConfigs(t, generated, 100, 0.89, 2*time.Second)...))
}

func TestOverloadOfThreeWorkersDoesNotStallPlayingViewers(t *testing.T) {
	t.Parallel()
	var symptom error
	for seed := uint64(1); seed <= 12 && symptom == nil; seed++ {
		config, _ := buildCheckedConfig(t, 3, 2)
		require.NoError(t, config.ApplyHardware("ffmpeg"))
		fitWorkload(t, &config, workload.Config{Name: "arrivals", Duration: 4 * time.Minute, Seed: seed}, 1.5)
		if ratio := simulate(t, config).RebufferRatio; ratio > 0.01 {
			symptom = fmt.Errorf("viewers rebuffer %.2f%% with seed %d", 100*ratio, seed)
		}
	}
	knownbug.Expect(t, symptom)
}
