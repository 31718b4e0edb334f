package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder/fake"
)

func createSession(viewerIndex int, startSeconds, endSeconds float64, titleNumber int, positionSeconds float64) []trace.Line {
	viewerID := float64(viewerIndex)
	return []trace.Line{
		{AtSeconds: &startSeconds, Viewer: &viewerID, Title: fake.FormatTitleID(titleNumber), PositionSeconds: &positionSeconds},
		{AtSeconds: &endSeconds, Viewer: &viewerID, End: trace.EndClose},
	}
}

func buildTrace(t *testing.T, lines []trace.Line) *trace.Trace {
	trace.SortLines(lines)
	built, err := trace.Build(lines)
	require.NoError(t, err)
	return built
}

// buildCheckedConfig returns a configuration with reordered demand, and a function that
// returns the highest 30 s mean of the admitted load in its simulation, over the slots.
func buildCheckedConfig(t *testing.T, workerCount, schedulerCount int, faults ...string) (simulator.Config, func() float64) {
	const periodSeconds = 30
	totals := []float64{0}
	config := buildConfig(t, nil, Config{Name: Deadline, SchedulerCount: schedulerCount, OnCharged: func(slots float64, _ int64) {
		totals = append(totals, totals[len(totals)-1]+slots/float64(workerCount))
	}}, workerCount)
	config.GatewayCount, config.DemandDelay = 2, 20*time.Millisecond
	for _, text := range faults {
		fault, err := simulator.ParseFault(text)
		require.NoError(t, err)
		config.Faults = append(config.Faults, fault)
	}
	return config, func() (peakLoad float64) {
		for index, total := range totals[periodSeconds:] {
			peakLoad = max(peakLoad, (total-totals[index])/periodSeconds)
		}
		return peakLoad
	}
}

func TestNobodyWaitsBelowCapacity(t *testing.T) {
	sessions := map[string][][]trace.Line{}
	for index := range 400 {
		order := float64(index)
		sessions["adjacent offsets"] = append(sessions["adjacent offsets"], createSession(index, 15+order/16, 120, 1, 8*(399-order)))
	}
	for index := range 160 {
		order, endSeconds := float64(index), 120.0
		sessions["fast arrivals"] = append(sessions["fast arrivals"], createSession(index, 15+order/32, 120, index, 0))
		if index < 52 {
			sessions["brief overlap"] = append(sessions["brief overlap"], createSession(160+index, 90+order/8, 120, 160+index, 0))
			endSeconds = 99
		}
		sessions["brief overlap"] = append(sessions["brief overlap"], createSession(index, order/4, endSeconds, index, 0))
	}
	for name, lines := range sessions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, schedulerCount := range []int{2, 4} {
				config, _ := buildCheckedConfig(t, 100, schedulerCount)
				config.Trace = buildTrace(t, slices.Concat(lines...))
				result := simulate(t, config)
				require.Less(t, result.PeakLoad, 0.9)
				requireNoneLate(t, result)
			}
		})
	}
}

func requireNoneLate(t *testing.T, result *report.Report) {
	for _, interval := range result.Intervals {
		require.Zero(t, interval.MustLateCount, "at %g s", interval.StartSeconds)
	}
}

func TestShortEncodesOnABusyHostKeepNobodyWaiting(t *testing.T) {
	t.Parallel()
	config, _ := buildCheckedConfig(t, 16, 2, "pause:1:10s:300ms", "pause:1:20s:300ms", "pause:1:30s:300ms")
	require.NoError(t, config.ApplyHardware("fake"))
	config.Cluster.Encoder.FakeCost = 25 * time.Millisecond
	fitWorkload(t, &config, workload.Config{Name: "scatter", Duration: 40 * time.Second}, 0.88)
	requireNoneLate(t, simulate(t, config))
}

func TestASessionThatDoesNotFitDoesNotBlockASmallerOne(t *testing.T) {
	config := buildConfig(t, parseTrace(t, `{"at_s": 0, "viewer": 1, "title": "synthetic-1", "rendition": "720p"}
		{"at_s": 10, "viewer": 2, "title": "synthetic-2", "rendition": "1080p", "rate": 2}
		{"at_s": 20, "viewer": 3, "title": "synthetic-3", "rendition": "360p"}
		{"at_s": 60, "viewer": 1}`), Config{Name: Deadline, SchedulerCount: 1}, 2)
	require.Positive(t, simulate(t, config).MustLateCount)
	config.IsExcluded = func(title *trace.Title) bool { return title.Number == 2 }
	result := simulate(t, config)
	requireNoneLate(t, result)
	require.Zero(t, result.RebufferRatio)
}

func TestPlayingViewersDoNotStallWhenTooManyArrive(t *testing.T) {
	for _, cluster := range []struct {
		workerCount, schedulerCount int
		faults                      []string
	}{
		{100, 4, []string{"kill:0.01:60s:1s", "kill-scheduler:0.25:90s:2s", "kill-gateway:0.5:130s:1s"}},
		{20, 1, []string{"kill-scheduler:1:90s:1s", "kill-gateway:1:130s:1s"}},
		{3, 2, nil},
		{3, 4, nil},
	} {
		for _, name := range []string{"arrivals", "linear-arrivals"} {
			for _, peakLoad := range []float64{1.5, 3} {
				t.Run(fmt.Sprintf("%s at %g on %d workers", name, peakLoad, cluster.workerCount), func(t *testing.T) {
					t.Parallel()
					config, findAdmittedPeak := buildCheckedConfig(t, cluster.workerCount, cluster.schedulerCount, cluster.faults...)
					config.OnDemand = func(_ time.Duration, _ *viewer.Viewer, statuses simulator.WindowStatuses) {
						require.NotEqual(t, client.StatusBusy, statuses[demand.Must])
					}
					fitWorkload(t, &config, workload.Config{Name: name, Duration: 4 * time.Minute, Seed: 77}, peakLoad)
					result := simulate(t, config)
					require.Less(t, result.RebufferRatio, 0.01)
					require.LessOrEqual(t, findAdmittedPeak(), 1.0)
					if cluster.workerCount == 100 {
						require.Greater(t, result.PlayedLoad, 0.85)
						require.Less(t, result.AdmittedSeekWait.P99, 3.0)
					}
				})
			}
		}
	}
}

func TestAdmissionPreventsStallsWithoutWastingEncodes(t *testing.T) {
	for _, name := range []string{"arrivals", "linear-arrivals"} {
		result := simulateAtLoad(t, name, 3, Config{Name: Deadline, SchedulerCount: 2}, 20)
		require.Less(t, result.RebufferRatio, 0.01, name)
		require.Greater(t, *result.PlayedEncodeRatio, 0.8, name)
		require.Greater(t, simulateAtLoad(t, name, 3, Config{Name: "edf"}, 20).RebufferRatio, 0.1, name)
	}
}

func TestTheCapacityCheckFailsWhenAdmittedViewersDoubleTheirRate(t *testing.T) {
	config, findAdmittedPeak := buildCheckedConfig(t, 4, 1)
	var lines []trace.Line
	for index := range 5 {
		lines = append(lines, createSession(index, 5*float64(index), 90, index, 0)...)
		lines = append(lines, trace.Line{AtSeconds: new(40.0), Viewer: new(float64(index)), Rate: new(2.0)})
	}
	config.Trace = buildTrace(t, lines)
	simulate(t, config)
	require.Greater(t, findAdmittedPeak(), 1.1)
}

func TestNewcomersWaitForASlowStore(t *testing.T) {
	t.Parallel()
	config, findAdmittedPeak := buildCheckedConfig(t, 50, 2)
	// The store takes the segments of half of the workers.
	config.StoreBytesPerSecond = 25 * float64(simulator.ComputeSegmentSize(trace.DefaultTrack))
	fitWorkload(t, &config, workload.Config{Name: "linear-arrivals", Duration: 3 * time.Minute}, 0.89)
	require.Less(t, simulate(t, config).RebufferRatio, 0.01)
	require.InDelta(t, 0.45, findAdmittedPeak(), 0.05)
}

func TestNobodyWaitsAmongWarmViewersThroughAStormAndFailovers(t *testing.T) {
	t.Parallel()
	config, _ := buildCheckedConfig(t, 50, 2, "kill-scheduler:0.5:50s:10s", "kill-gateway:0.5:70s:1s")
	forbidWaiting(t, &config)
	var err error
	generated := workload.Config{Name: "archive", Duration: 90 * time.Second, Seed: 1}
	generated.ViewerCount, err = workload.FindViewerCount(generated, config.Cluster, 0.89)
	require.NoError(t, err)
	generated.StormAt = 40 * time.Second
	config.Trace, err = workload.BuildTrace(generated)
	require.NoError(t, err)
	config.Cluster.ReadyAtStart = workload.ListPopularSegments(config.Trace)
	result := simulate(t, config)
	require.Less(t, result.PeakLoad, 0.9)
	require.Zero(t, result.LateOutsideBurstCount)
}

func TestSeeksStayFastWhenOnlyPrerollExceedsTheCapacity(t *testing.T) {
	t.Parallel()
	config, _ := buildCheckedConfig(t, 100, 4)
	config.Cluster.Encoder.FakeGOPs = []time.Duration{4 * time.Second, 8 * time.Second}
	fitWorkload(t, &config, workload.Config{Name: "arrivals", Duration: 150 * time.Second, Seed: 77}, 1.1)
	result := simulate(t, config)
	require.Less(t, result.AdmittedSeekWait.P99, 3.0)
	require.Less(t, result.RebufferRatio, 0.01)
}

// forbidWaiting fails the test if any session waits for admission in the simulation of config.
func forbidWaiting(t *testing.T, config *simulator.Config) {
	var err error
	config.NewPolicy, err = Config{Name: Deadline, SchedulerCount: 2, OnCharged: func(slots float64, waitingCount int64) {
		assert.Zero(t, waitingCount, "%.1f slots are charged", slots)
	}}.GetConstructor()
	require.NoError(t, err)
}

func TestNobodyWaitsBelowCapacityOnASmallClusterWithPreroll(t *testing.T) {
	for workerCount, viewerCount := range map[int]int{2: 3, 3: 5, 4: 6, 6: 10, 8: 14} {
		config, _ := buildCheckedConfig(t, workerCount, 2)
		forbidWaiting(t, &config)
		config.Cluster.Encoder.FakeGOPs = []time.Duration{4 * time.Second}
		var lines []trace.Line
		for index := range viewerCount {
			lines = append(lines, createSession(index, 20*float64(index), 20*float64(viewerCount+1), index, 0)...)
		}
		config.Trace = buildTrace(t, lines)
		require.Less(t, simulate(t, config).MustWait.Max, 5.0, "%d workers", workerCount)
	}
}

func buildVanishingViewers(t *testing.T, arrivalSeconds, watchSeconds, arrivalRate float64) *trace.Trace {
	var lines []trace.Line
	for index := range int(arrivalSeconds * arrivalRate) {
		startSeconds := float64(index) / arrivalRate
		lines = append(lines, createSession(index, startSeconds, startSeconds+watchSeconds, index, 0)...)
		lines[len(lines)-1].End = trace.EndVanish
	}
	return buildTrace(t, lines)
}

func TestViewersWhoVanishKeepNobodyWaiting(t *testing.T) {
	for watchSeconds, arrivalRate := range map[float64]float64{0.5: 5.6, 2.2: 4.2, 6.5: 2.8} {
		config, _ := buildCheckedConfig(t, 4, 2)
		forbidWaiting(t, &config)
		config.Cluster.Encoder.FakeCost = 200 * time.Millisecond
		config.Trace = buildVanishingViewers(t, 60, watchSeconds, arrivalRate)
		result := simulate(t, config)
		require.InDelta(t, 0.85, result.PeakLoad, 0.05)
		requireNoneLate(t, result)
	}
}

func TestBriefViewersDoNotSustainAnOverload(t *testing.T) {
	t.Parallel()
	for watchSeconds, arrivalRate := range map[float64]float64{0.5: 5, 2.2: 3.75, 6.5: 2.5, 14.5: 1.5} {
		config, _ := buildCheckedConfig(t, 4, 2, "pause:1:30s:7s")
		var elapsedSeconds, lastWaitSeconds int
		var err error
		config.NewPolicy, err = Config{Name: Deadline, SchedulerCount: 2, OnCharged: func(_ float64, waitingCount int64) {
			if elapsedSeconds++; waitingCount > 0 {
				lastWaitSeconds = elapsedSeconds
			}
		}}.GetConstructor()
		require.NoError(t, err)
		config.Cluster.Encoder.FakeCost = 200 * time.Millisecond
		config.Trace = buildVanishingViewers(t, 100, watchSeconds, arrivalRate)
		require.InDelta(t, 0.75, simulate(t, config).PeakLoad, 0.03)
		assert.Less(t, lastWaitSeconds, 67, "viewers watch for %g s", watchSeconds)
	}
}

func TestATitleThatCostsFarMoreThanItsEstimateDoesNotOverloadASmallCluster(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 29, 36, 39} {
		config, _ := buildCheckedConfig(t, 3, 2)
		require.NoError(t, config.ApplyHardware("ffmpeg"))
		fitWorkload(t, &config, workload.Config{Name: "linear-arrivals", Duration: 4 * time.Minute, Seed: seed}, 1.5)
		assert.Less(t, simulate(t, config).RebufferRatio, 0.01, "seed %d", seed)
	}
}

func TestFastArrivalsAreNotLateOnASmallClusterWithPreroll(t *testing.T) {
	t.Parallel()
	for workerCount, viewerCount := range map[int]int{2: 3, 3: 5, 6: 10} {
		config, _ := buildCheckedConfig(t, workerCount, 2)
		config.Cluster.Encoder.FakeGOPs = []time.Duration{4 * time.Second}
		var lines []trace.Line
		for index := range viewerCount {
			lines = append(lines, createSession(index, 15+3*float64(index), 100, index, 0)...)
		}
		config.Trace = buildTrace(t, lines)
		require.Zero(t, countLateWaits(t, config), "%d workers", workerCount)
	}
}

func TestMildOverloadDoesNotStallPlayingViewers(t *testing.T) {
	t.Parallel()
	generated := workload.Config{Name: "linear-arrivals", Duration: 150 * time.Second}
	for _, config := range buildResidentConfigs(t, generated, 50, 1.05, 2*time.Second) {
		require.LessOrEqual(t, simulate(t, config).RebufferRatio, 0.001)
	}
}

func TestALastingPeakWastesNoCapacityOnPartsAndSingleSegments(t *testing.T) {
	t.Parallel()
	generated := workload.Config{Name: "linear-arrivals", Duration: 150 * time.Second}
	for _, config := range buildResidentConfigs(t, generated, 50, 1.09, 2*time.Second) {
		require.Less(t, simulate(t, config).RebufferRatio, 0.01)
	}
}
