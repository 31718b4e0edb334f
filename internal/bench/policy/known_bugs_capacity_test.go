package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/knownbug"
)

func TestNoSegmentIsLateOnFourWorkers(t *testing.T) {
	t.Parallel()
	generated := workload.Config{Name: "scatter", Duration: 2 * time.Minute}
	expectLateWaits(t, 3, buildResidentConfigs(t, generated, 4, 0.89, 2*time.Second)...)
}

func TestNoSegmentIsLateJustBelowCapacity(t *testing.T) {
	t.Parallel()
	generated := workload.Config{Name: "scatter", Duration: 150 * time.Second}
	expectLateWaits(t, 12, buildResidentConfigs(t, generated, 100, 0.89, 2*time.Second)...)
}

func TestOverloadOfThreeWorkersDoesNotStallPlayingViewers(t *testing.T) {
	t.Parallel()
	var stallingCount int
	for seed := uint64(1); seed <= 12; seed++ {
		config, _ := buildCheckedConfig(t, 3, 2)
		require.NoError(t, config.ApplyHardware("ffmpeg"))
		fitWorkload(t, &config, workload.Config{Name: "arrivals", Duration: 4 * time.Minute, Seed: seed}, 1.5)
		if simulate(t, config).RebufferRatio > 0.01 {
			stallingCount++
		}
	}
	knownbug.ExpectExcess(t, "the number of traces that rebuffer over 1%", stallingCount, 0, 5)
}
