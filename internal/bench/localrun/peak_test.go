package localrun

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/sealed"
)

// newTestPeak returns the run of a generator, with 21 gateways in three zones and 100 workers.
func newTestPeak(t *testing.T) *peakRun {
	text := "generator outside viewers scheduler" + strings.Repeat(" worker", 100)
	for index := range 21 {
		text += fmt.Sprintf("\nhost%d zone%d gateway store", index, index%3)
	}
	layout, err := ParseLayout(text)
	require.NoError(t, err)
	return newPeakRun(Config{
		TitleDuration: 3 * time.Hour, Format: "chunks", Preparation: "copy", CalibrationPath: filepath.Join(t.TempDir(), "costs.json"),
		Workload: workload.Config{Name: "scatter", ViewerCount: 6250},
	}, PeakConfig{Layout: layout, Host: "generator", Phases: PeakPhases, EncodeViewerCount: -1, HasSlowNodes: true})
}

func TestPeakTraceHasTheSharesOfThePeak(t *testing.T) {
	r, costs := newTestPeak(t), calibration.File{Format: 1}
	for index, clip := range r.clips {
		costs.Videos = append(costs.Videos, calibration.Video{
			DurationSeconds: (r.TitleDuration / clip.durationDivisor).Seconds(), EncodeCPUSeconds: []float64{1, 1, 1},
			Names: []string{r.formatPlainName(index)},
		})
	}
	encoded, err := json.Marshal(costs)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(r.CalibrationPath, encoded, 0o600))
	for r.Workload.Seed = range 4 {
		require.NoError(t, r.generatePeakTrace(t.Context()))
		counts := map[string]float64{}
		for _, event := range r.trace.Events {
			if event.Title == nil {
				continue
			}
			require.Less(t, event.Position, event.Title.Duration)
			if counts[event.Title.Group]++; event.Title.Group != groupStorm {
				counts["plays"]++
				counts[event.Title.Duration.String()]++
			}
			if r.trace.ViewerIDs[event.ViewerIndex] < 6250 && event.At < time.Minute {
				counts[fmt.Sprint("viewer ", event.ViewerIndex)] = 1
			}
		}
		require.Greater(t, counts["3h0m0s"]/counts["plays"], 1.0/3)
		require.InDelta(t, counts["plays"], counts["3h0m0s"]+counts["1h30m0s"]+counts["30m0s"], 0)
		require.InDelta(t, 0.02, counts[groupUnopened]/counts["plays"], 0.005)
		require.InDelta(t, 0.005, counts[groupEncodes]/counts["plays"], 0.002)
		require.InDelta(t, 0.3, counts[groupStorm]/6250, 0.005)
		require.InDelta(t, 0.5, float64(len(counts)-8)/6250, 0.02) // The other keys are viewers of the first minute.
	}
}

func TestSlowNodesAreOneGatewayInTenAndAStoreOutsideTheCut(t *testing.T) {
	var names []string
	for _, slow := range newTestPeak(t).listSlowNodes() {
		names = append(names, slow.getName())
	}
	require.Equal(t, []string{"gateway-1", "gateway-11", "store-1"}, names)
}

func TestStopsAndStealTogetherTakeHalfOfTheTime(t *testing.T) {
	for stealShare, expected := range map[float64]float64{0: 0.5, 0.2: 0.375, 0.5: 0, 0.9: 0, 1: 0} {
		require.InDelta(t, expected, computeStopShare(stealShare), 1e-9)
	}
}

func TestMovesCountSessionsThatLeaveTheCutZoneAndThoseThatFailTo(t *testing.T) {
	r, start := newTestPeak(t), time.Now()
	cutStart, _ := findPhase(r.Phases, phaseCut)
	observe := r.observeMoves(start)
	send := func(sessionID, host string, offset time.Duration, err error) {
		end := start.Add(cutStart + offset)
		observe(load.Exchange{SessionID: sessionID, GatewayURL: "http://" + host + ":7402", End: end, Err: err})
	}
	for _, sessionID := range []string{"moved", "unmoved"} {
		send(sessionID, "host0", -time.Second, nil)
		send(sessionID, "host0", time.Second, context.DeadlineExceeded)
	}
	send("moved", "host1", 2*time.Second, nil)
	send("moved", "host1", 4*time.Second, nil)
	send("other", "host1", 5*time.Second, nil)
	require.Equal(t, "{count 1 p50 2.000 p90 2.000 p99 2.000 max 2.000}", formatQuantiles(r.result.MoveTimes))
	require.Equal(t, 1, r.result.UnmovedCount)
}

func TestTailNamesTheLastRow(t *testing.T) {
	var rows []rankedRow
	for index := range 20 {
		rows = append(rows, rankedRow{float64(20 - index), fmt.Sprint("host", index)})
	}
	require.Equal(t, "10.000\t18.000\t20.000\thost0", formatTail(rows))
}

func TestDigestGroupsCoverEveryPositionThatAViewerCanReach(t *testing.T) {
	// A group lasts 1,000 s.
	title := &trace.Title{Group: groupOriginals, Duration: 10_500 * time.Second, Cost: &trace.Cost{BytesPerSecond: 268_435.456}}
	groups := findDigestGroups(&trace.Trace{ViewerIDs: []int64{0}, Events: []trace.Event{
		{Title: title, HasPosition: true, Position: 2700 * time.Second, HasRate: true, Rate: 2},
		{At: 100 * time.Second, HasPosition: true, Position: 7100 * time.Second},
		{At: 120 * time.Second, HasSkip: true, Position: -30 * time.Second},
		{At: 130 * time.Second, End: trace.EndClose},
	}}, 16<<20)
	require.Equal(t, []uint32{0, 2, 3, 6, 7, 10}, slices.Sorted(maps.Keys(groups[title.ID])))
	unread := segment.Key{Track: segment.TrackBlockDigests, Index: sealed.MaxChunkCount + 1}
	require.False(t, groups.isNeeded(title.ID, unread))
	require.True(t, groups.isNeeded("encoded", unread))
	require.True(t, groups.isNeeded(title.ID, segment.Key{Track: segment.TrackSourceIndex, Index: unread.Index}))
}
