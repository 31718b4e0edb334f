package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/trace"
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

func TestViewersWhoRaiseTheirRateStallNobodyElse(t *testing.T) {
	t.Parallel()
	config, _ := buildCheckedConfig(t, 20, 2)
	var lines []trace.Line
	const viewerCount, fasterCount = 32, 20
	for index := range viewerCount {
		lines = append(lines, createSession(index, float64(index), 400, index, 0)...)
		if index < fasterCount {
			lines = append(lines, trace.Line{AtSeconds: new(60.0), Viewer: new(float64(index)), Rate: new(2.0)})
		}
	}
	config.Trace = buildTrace(t, lines)
	var symptom error
	if result := simulate(t, config); result.StalledViewerCount > fasterCount {
		symptom = fmt.Errorf("%d of %d viewers stall, and they rebuffer %.1f%%",
			result.StalledViewerCount, viewerCount, 100*result.RebufferRatio)
	}
	knownbug.Expect(t, symptom)
}
