package workload

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/profile"
)

var testCluster = report.Cluster{WorkerSlots: 100, Encoder: profile.Settings{Name: profile.NameFake, FakeCost: time.Second}}

func buildTrace(t *testing.T, config Config) *trace.Trace {
	generated, err := BuildTrace(config)
	require.NoError(t, err)
	require.Equal(t, config.Duration, generated.Duration)
	return generated
}

func computeWorkAtLoad(t *testing.T, name string, peakLoad float64) *report.MustWork {
	config := Config{Name: name, Duration: 200 * time.Second, Seed: 2}
	var err error
	config.ViewerCount, err = FindViewerCount(config, testCluster, peakLoad)
	require.NoError(t, err)
	work := report.ComputeMustWork(buildTrace(t, config), trace.Subset{}, testCluster)
	require.LessOrEqual(t, work.ComputePeakLoad(), peakLoad)
	require.InEpsilon(t, peakLoad, work.ComputePeakLoad(), 0.02)
	return work
}

func TestWorkloadsAreFrozen(t *testing.T) {
	checksum := crc32.NewIEEE()
	for _, name := range []string{"browse", "scatter", "archive", "storm", "overload"} {
		lines, err := Generate(Config{Name: name, ViewerCount: 200, Duration: 5 * time.Minute, Seed: 1})
		require.NoError(t, err)
		require.NoError(t, trace.Write(checksum, lines))
	}
	require.Equal(t, uint32(0xf6dfc8b0), checksum.Sum32())
}

func TestSteadyWorkloadsReachHighMeanBelowPeakLimit(t *testing.T) {
	for _, name := range []string{"browse", "scatter"} {
		work := computeWorkAtLoad(t, name, 0.9)
		require.Greater(t, work.ComputeMeanLoad(), 0.84, name)
		require.InDelta(t, 0.86, work.ComputeLoad(0, 10*time.Second), 0.1, name)
	}
}

func TestOverloadRisesAndFallsBack(t *testing.T) {
	work := computeWorkAtLoad(t, "overload", 1.5)
	require.Less(t, work.ComputeLoad(20*time.Second, 50*time.Second), 0.85)
	require.Greater(t, work.ComputeLoad(75*time.Second, 120*time.Second), 1.35)
	require.Less(t, work.ComputeLoad(130*time.Second, 200*time.Second), 0.85)
}

func TestSeekIntervals(t *testing.T) {
	for name, expectedSeconds := range map[string]float64{"browse": 25, "scatter": 60} {
		var seekCount float64
		for _, event := range buildTrace(t, Config{Name: name, ViewerCount: 500, Duration: 600 * time.Second}).Events {
			if event.Title == nil && (event.HasPosition || event.HasSkip) {
				seekCount++
			}
		}
		require.InEpsilon(t, expectedSeconds, 500*600/seekCount, 0.05, name)
	}
}

func TestArchiveStaysOnPopularStretches(t *testing.T) {
	generated := buildTrace(t, Config{Name: "archive", ViewerCount: 2500, Duration: time.Minute})
	var playCount, popularCount float64
	for _, event := range generated.Events {
		if event.Title != nil {
			playCount++
		}
		if event.Title != nil && event.Title.Number < PopularTitleCount {
			popularCount++
		}
	}
	require.InDelta(t, 0.97, popularCount/playCount, 0.01)
	// This is one twentieth of 50,000 viewers on 800 workers.
	cluster := report.Cluster{WorkerSlots: 40, Encoder: testCluster.Encoder, ReadyAtStart: ListPopularSegments(generated)}
	require.InDelta(t, 0.86, report.ComputeMustWork(generated, trace.Subset{}, cluster).ComputeMeanLoad(), 0.07)
}

func TestStormMovesThirtyPercentWithinTwoSeconds(t *testing.T) {
	for name, stormAt := range map[string]time.Duration{"storm": 0, "archive": 30 * time.Second} {
		countsByPosition := map[time.Duration]int{}
		for _, event := range buildTrace(t, Config{Name: name, ViewerCount: 1000, Duration: time.Minute, StormAt: stormAt}).Events {
			if event.Title != nil && event.Title.ID == GetStormTitleID(0) {
				require.InDelta(t, 31, event.At.Seconds(), 1)
				countsByPosition[event.Position]++
			}
		}
		require.Equal(t, []int{300}, slices.Collect(maps.Values(countsByPosition)), name)
	}
}

func TestWorkloadsFitRealTitles(t *testing.T) {
	videos := []calibration.Video{
		{Names: []string{"too-short"}, DurationSeconds: 5, EncodeCPUSeconds: []float64{1}},
		{Names: []string{"small"}, DurationSeconds: 30, EncodeCPUSeconds: []float64{3}},
		{Names: []string{"film-1", "film-2", "film-3"}, DurationSeconds: 10000, EncodeCPUSeconds: []float64{4000, 8000, 12000}},
	}
	titles, err := calibration.NewCatalog([]*calibration.File{{Videos: videos}})
	require.NoError(t, err)
	config := Config{Name: "scatter", Duration: time.Minute, Titles: titles}
	config.ViewerCount, err = FindViewerCount(config, testCluster, 0.55)
	require.NoError(t, err)
	require.InDelta(t, 0.54, report.ComputeMustWork(buildTrace(t, config), trace.Subset{}, testCluster).ComputePeakLoad(), 0.01)
	for _, config.Name = range ListNames() {
		generated := buildTrace(t, config)
		require.Len(t, generated.Titles, 4)
		for _, event := range generated.Events {
			if event.Title != nil {
				require.Less(t, event.Position, event.Title.Duration)
				require.NotEqual(t, "too-short", event.Title.ID)
			}
		}
	}
	config.Titles, err = calibration.NewCatalog([]*calibration.File{{Videos: videos[:1]}})
	require.NoError(t, err)
	_, err = Generate(config)
	require.ErrorContains(t, err, "no title of at least 20s")
}

func TestViewersOfOriginalsArriveEvenly(t *testing.T) {
	const viewerCount = 2000
	lines, err := Generate(Config{
		Name: "scatter", ViewerCount: viewerCount, Duration: 61 * time.Second, ArrivalDuration: time.Minute, OriginalShare: 0.99,
	})
	require.NoError(t, err)
	var earlyCount, encodedCount int
	hasArrived := map[float64]bool{}
	for _, line := range lines {
		if *line.Viewer >= viewerCount || hasArrived[*line.Viewer] {
			continue
		}
		if hasArrived[*line.Viewer] = true; *line.AtSeconds < 15 {
			earlyCount++
		}
		if line.Rendition != "original" {
			encodedCount++
		}
	}
	require.InDelta(t, viewerCount/4, earlyCount, 60)
	require.InDelta(t, 20, encodedCount, 2)
}

func TestRealArchiveFitsItsWarmShareAndKeepsItsLoadAfterAStorm(t *testing.T) {
	video := calibration.Video{DurationSeconds: 3600, EncodeCPUSeconds: []float64{1600, 2800, 4000}}
	for number := range 300 {
		video.Names = append(video.Names, fmt.Sprint(number))
	}
	titles, err := calibration.NewCatalog([]*calibration.File{{Videos: []calibration.Video{video}}})
	require.NoError(t, err)
	config := Config{Name: "real-archive", ViewerCount: 2500, Duration: 100 * time.Second, StormAt: 50 * time.Second, Titles: titles}
	cluster := report.Cluster{WorkerSlots: 40}
	config.PopularShare, err = FindPopularShare(config, cluster, 0.89)
	require.NoError(t, err)
	require.InDelta(t, 0.984, config.PopularShare, 0.005)
	generated := buildTrace(t, config)
	cluster.ReadyAtStart = ListPopularSegments(generated)
	require.Len(t, cluster.ReadyAtStart, 10*3)
	work := report.ComputeMustWork(generated, trace.Subset{}, cluster)
	require.InDelta(t, 0.87, work.ComputePeakLoad(), 0.02)
	require.InDelta(t, 0.85, work.ComputeLoad(55*time.Second, 85*time.Second), 0.05)

	config.Name = "scatter"
	_, err = FindPopularShare(config, cluster, 0.89)
	require.ErrorContains(t, err, "need an archive workload")
}
