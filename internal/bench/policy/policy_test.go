package policy

import (
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/profile"
)

const maxFittedViewerCount = 2000

func buildConfig(t testing.TB, replayed *trace.Trace, selected Config, workerCount int) simulator.Config {
	newPolicy, err := selected.GetConstructor()
	require.NoError(t, err)
	return simulator.Config{
		Trace: replayed, NewPolicy: newPolicy, SlotsPerWorker: 1,
		RoundTrip: simulator.DefaultRoundTrip, PublishDelay: simulator.DefaultPublishDelay,
		Cluster: report.Cluster{WorkerSlots: workerCount, Encoder: profile.Settings{Name: profile.NameFake, FakeCost: time.Second}},
	}
}

func simulate(t *testing.T, config simulator.Config) *report.Report {
	measured, err := simulator.Run(t.Context(), config)
	require.NoError(t, err)
	return report.Build(config.Trace, measured)
}

func parseTrace(t *testing.T, text string) *trace.Trace {
	replayed, err := trace.Read(strings.NewReader(text))
	require.NoError(t, err)
	return replayed
}

// recordEncodes returns the indexes of the encodes that a simulation of config completes.
func recordEncodes(config *simulator.Config) *[]uint32 {
	indexes := new([]uint32)
	config.OnEncode = func(_ time.Duration, encode *simulator.Encode) {
		if encode.IsComplete() && encode.Part.Start == 0 {
			*indexes = append(*indexes, encode.Segment.Index)
		}
	}
	return indexes
}

func TestEveryPolicyIsDeterministicAndWithinCapacity(t *testing.T) {
	replayed, err := workload.BuildTrace(workload.Config{Name: "storm", ViewerCount: 20, Duration: 100 * time.Second})
	require.NoError(t, err)
	for _, name := range ListNames() {
		config := buildConfig(t, replayed, Config{Name: name, SchedulerCount: 3}, 20)
		config.SlotsPerWorker, config.Faults = 2, []simulator.Fault{
			{Kind: simulator.FaultKill, Share: 0.5, At: 20 * time.Second, Duration: 10 * time.Second},
			{Kind: simulator.FaultPause, Share: 1, At: 35 * time.Second, Duration: 14 * time.Second},
		}
		result := simulate(t, config)
		require.Equal(t, result, simulate(t, config), name)
		slotTime := result.SlotSeconds
		require.LessOrEqual(t, slotTime.Must+slotTime.Soon+slotTime.Background, 20*100-10*10-20*14.0, name)
		require.LessOrEqual(t, *result.PlayedEncodeRatio, 1.0, name)
		require.Positive(t, result.ErrorCounts["busy"], "%s: the pause outlasts held requests", name)
		require.Less(t, result.Intervals[18].RebufferRatio, 0.1, "%s recovers", name)
	}
}

func TestConcurrentSimulationIsDeterministicAndAgreesWithSerial(t *testing.T) {
	replayed, err := workload.BuildTrace(workload.Config{Name: "browse", ViewerCount: 50, Duration: 40 * time.Second})
	require.NoError(t, err)
	config := buildConfig(t, replayed, Config{Name: Deadline, SchedulerCount: 2}, 50)
	config.RoundTrip = 20 * time.Millisecond
	config.Faults = []simulator.Fault{{Kind: simulator.FaultKill, Share: 0.1, At: 20 * time.Second, Duration: time.Second}}
	serial := simulate(t, config)
	config.IsConcurrent = true
	concurrent := simulate(t, config)
	require.Equal(t, concurrent, simulate(t, config))
	require.InEpsilon(t, serial.MustWait.Count, concurrent.MustWait.Count, 0.01)
	require.InEpsilon(t, serial.ColdMustWait.P50, concurrent.ColdMustWait.P50, 0.05)
	require.InEpsilon(t, *serial.PlayedEncodeRatio, *concurrent.PlayedEncodeRatio, 0.02)
}

func TestIdleClusterWaitsOneEncodeOrPart(t *testing.T) {
	replayed := parseTrace(t, `{"at_s": 2, "viewer": 1, "title": "synthetic-9"}`+"\n"+`{"at_s": 20, "viewer": 1}`)
	for _, name := range ListNames() {
		config := buildConfig(t, replayed, Config{Name: name, SchedulerCount: 2}, 12)
		last := fake.Step{Track: trace.DefaultTrack}
		config.OnEncode = func(_ time.Duration, encode *simulator.Encode) {
			if encode.Segment.Index == 0 {
				last.Part = encode.Part
			}
		}
		wait := trace.ConvertSeconds(simulate(t, config).ColdSeekWait.Max)
		require.Equal(t, name == Deadline || name == MustOnly || name == "edf-split", !last.Part.IsWhole(), name)
		cost := fake.ComputeStepCost(config.Cluster.Encoder, 9, last)
		overhead := wait - cost - config.PublishDelay
		require.GreaterOrEqual(t, overhead, 3*config.RoundTrip, name)
		require.LessOrEqual(t, overhead, 6*config.RoundTrip, name)
	}
}

func TestBaselinesStopAtTheirLookAhead(t *testing.T) {
	replayed := parseTrace(t, `{"at_s": 0, "viewer": 1, "title": "synthetic-9", "rate": 0}
		{"at_s": 0, "viewer": 2, "title": "synthetic-9", "rate": 0}
		{"at_s": 200, "viewer": 1}`)
	for selected, expectedCount := range map[*Config]int{
		{Name: "fifo"}: 16, {Name: "fifo-serial"}: 16, {Name: "edf"}: 31, {Name: "jellyfin"}: 93, {Name: "go-vod"}: 9,
		{Name: "fifo", LookAhead: time.Second}: 3, {Name: MustOnly, SchedulerCount: 1}: 3,
	} {
		config := buildConfig(t, replayed, *selected, 4)
		indexes := recordEncodes(&config)
		simulate(t, config)
		require.Len(t, *indexes, expectedCount, selected)
	}
}

func TestJellyfinRestartsOnlyBeyondItsGap(t *testing.T) {
	for position, expectedFirstIndex := range map[string]uint32{"24": 0, "26": 13} {
		replayed := parseTrace(t, `{"at_s": 0, "viewer": 1, "title": "synthetic-9"}
			{"at_s": 0.5, "viewer": 1, "position_s": `+position+"}\n"+`{"at_s": 5, "viewer": 1}`)
		config := buildConfig(t, replayed, Config{Name: "jellyfin"}, 4)
		indexes := recordEncodes(&config)
		simulate(t, config)
		require.Equal(t, []uint32{expectedFirstIndex, expectedFirstIndex + 1}, (*indexes)[:2])
	}
}

func TestSeekOvertakesPrefetchOnlyInDeadlineOrder(t *testing.T) {
	replayed := parseTrace(t, `{"at_s": 0, "viewer": 1, "title": "synthetic-9", "rate": 0}
		{"at_s": 4, "viewer": 2, "title": "synthetic-8", "rate": 0}
		{"at_s": 30, "viewer": 1}`)
	for name, isLate := range map[string]bool{"fifo": true, "edf": false, Deadline: false} {
		wait := simulate(t, buildConfig(t, replayed, Config{Name: name, SchedulerCount: 1}, 1)).ColdSeekWait
		require.EqualValues(t, 1, wait.Count)
		require.Equal(t, isLate, wait.Max > 3, "%s waits %g s", name, wait.Max)
	}
}

func BenchmarkFullScale(b *testing.B) {
	for name, cost := range map[string]time.Duration{"archive": time.Second, "scatter": 24 * time.Millisecond} {
		b.Run(name, func(b *testing.B) {
			replayed, err := workload.BuildTrace(workload.Config{Name: name, ViewerCount: 50_000, Duration: 10 * time.Second})
			require.NoError(b, err)
			config := buildConfig(b, replayed, Config{Name: Deadline, SchedulerCount: 2}, 800)
			config.Cluster.Encoder.FakeCost, config.Cluster.ReadyAtStart = cost, workload.ListPopularSegments(replayed)
			config.IsConcurrent = true
			for b.Loop() {
				_, err := simulator.Run(b.Context(), config)
				require.NoError(b, err)
			}
			b.ReportMetric(replayed.Duration.Seconds()*float64(b.N)/b.Elapsed().Seconds(), "simulated-s/s")
		})
	}
}

func simulateAtLoad(t *testing.T, name string, peakLoad float64, selected Config, workerCount int) *report.Report {
	config := buildConfig(t, nil, selected, workerCount)
	fitWorkload(t, &config, workload.Config{Name: name, Duration: 3 * time.Minute, Seed: 77}, peakLoad)
	return simulate(t, config)
}

func TestSplittingHalvesTheWaitOfWholeSegments(t *testing.T) {
	split := simulateAtLoad(t, "browse", 0.9, Config{Name: Deadline, SchedulerCount: 2}, 100)
	whole := simulateAtLoad(t, "browse", 0.9, Config{Name: "edf", LookAhead: 6 * time.Second}, 100)
	require.Zero(t, split.MustLateCount)
	require.Less(t, split.ColdMustWait.P99, whole.ColdMustWait.P99/2)
}

// fitWorkload sets config.Trace to generated, with the viewer count that gives peakLoad.
func fitWorkload(t *testing.T, config *simulator.Config, generated workload.Config, peakLoad float64) {
	fitTrace(config, func(viewerCount int) *trace.Trace {
		generated.ViewerCount = viewerCount
		built, err := workload.BuildTrace(generated)
		require.NoError(t, err)
		return built
	}, func(work *report.MustWork) bool { return work.ComputePeakLoad() <= peakLoad })
}

// fitTrace sets config.Trace to the result of build for about the largest viewer count that isAccepted.
func fitTrace(config *simulator.Config, build func(viewerCount int) *trace.Trace, isAccepted func(*report.MustWork) bool) {
	isRejected := func(viewerCount int) bool {
		config.Trace = build(viewerCount)
		config.DescribeTitleCosts()
		return !isAccepted(report.ComputeMustWork(config.Trace, trace.Subset{}, config.Cluster))
	}
	limit := config.Cluster.WorkerSlots
	for limit < maxFittedViewerCount && !isRejected(limit) {
		limit *= 2
	}
	config.Trace = build(max(sort.Search(limit, func(index int) bool { return isRejected(index + 1) }), 1))
}

func TestAWorkerThatFailsLateInAnEncodeMakesNoSegmentLate(t *testing.T) {
	replayed := parseTrace(t, `{"at_s": 2, "viewer": 1, "title": "synthetic-9", "rendition": "1080p", "rate": 0}
		{"at_s": 12, "viewer": 1}`)
	for _, workerCount := range []int{5, 7} {
		for _, kind := range []string{simulator.FaultPause, simulator.FaultKill} {
			for at := 2100 * time.Millisecond; at < 3800*time.Millisecond; at += 100 * time.Millisecond {
				for _, failedCount := range []float64{1, 2} {
					config := buildConfig(t, replayed, Config{Name: Deadline, SchedulerCount: 1}, workerCount)
					config.Faults = []simulator.Fault{{Kind: kind, Share: failedCount / float64(workerCount), At: at, Duration: time.Minute}}
					assert.Less(t, simulate(t, config).MustWait.Max, 3.0, "%s of %g of %d workers at %s", kind, failedCount, workerCount, at)
				}
			}
		}
	}
}
