package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/knownbug"
)

func TestViewersWhoRaiseTheirRateStallNobodyElse(t *testing.T) {
	for name, tested := range map[string]struct {
		viewerCount, changedCount int
		change                    trace.Line
		// The last fastCount viewers start at rate 2. A request of every second one precedes its statement.
		fastCount int
	}{
		"rate":                  {32, 20, trace.Line{Rate: new(2.0)}, 0},
		"rendition":             {34, 24, trace.Line{Rendition: "1080p"}, 0},
		"rate to 165% of load":  {36, 30, trace.Line{Rate: new(2.0)}, 0},
		"beside fast newcomers": {36, 10, trace.Line{Rate: new(2.0)}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, _ := buildCheckedConfig(t, 20, 2)
			var lines []trace.Line
			for index := range tested.viewerCount {
				lines = append(lines, createSession(index, float64(index), 400, index, 0)...)
				if index >= tested.viewerCount-tested.fastCount {
					lines[len(lines)-2].Rate = new(2.0)
				}
				if change := tested.change; index < tested.changedCount {
					change.AtSeconds, change.Viewer = new(60.0), new(float64(index))
					lines = append(lines, change)
				}
			}
			config.Trace = buildTrace(t, lines)
			config.IsExcluded = func(title *trace.Title) bool { return title.Number < tested.changedCount }
			unchanged := simulate(t, config)
			require.Zero(t, unchanged.StalledViewerCount)
			requireNoneLate(t, unchanged)

			config.IsExcluded = func(title *trace.Title) bool { return title.Number >= tested.changedCount }
			require.Less(t, simulate(t, config).RebufferRatio, 0.5, "the admission covers at least half of the new demand")
		})
	}
}

func TestAFastViewerKeepsItsAdmissionThroughAShortPause(t *testing.T) {
	t.Parallel()
	resumed := simulatePauseOfFastViewers(t, 10)
	require.Zero(t, resumed.StalledViewerCount)
	requireNoneLate(t, resumed)
}

func TestAFastViewerKeepsItsAdmissionThroughALongPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectExcess(t, "the rebuffer ratio after the pause", simulatePauseOfFastViewers(t, 45).RebufferRatio, 0.01, 0.15)
}

// simulatePauseOfFastViewers scores four viewers at rate 2, who pause for pauseSeconds while newcomers wait.
func simulatePauseOfFastViewers(t *testing.T, pauseSeconds float64) *report.Report {
	const viewerCount, fastCount = 60, 4
	config, _ := buildCheckedConfig(t, 20, 2)
	var lines []trace.Line
	for index := range viewerCount {
		lines = append(lines, createSession(index, float64(index), 400, index, 0)...)
		if viewer := new(float64(index)); index < fastCount {
			lines[len(lines)-2].Rate = new(2.0)
			lines = append(lines, trace.Line{AtSeconds: new(90.0), Viewer: viewer, Rate: new(0.0)},
				trace.Line{AtSeconds: new(90 + pauseSeconds), Viewer: viewer, Rate: new(2.0)})
		}
	}
	config.Trace = buildTrace(t, lines)
	config.IsExcluded = func(title *trace.Title) bool { return title.Number >= fastCount }
	return simulate(t, config)
}
