package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/encoder"
)

func buildConfig(t testing.TB, replayed *trace.Trace, selected Config, workerCount int) simulator.Config {
	newPolicy, err := selected.GetConstructor()
	require.NoError(t, err)
	return simulator.Config{
		Trace: replayed, NewPolicy: newPolicy, SlotsPerWorker: 1,
		RoundTrip: simulator.DefaultRoundTrip, PublishDelay: simulator.DefaultPublishDelay,
		Cluster: report.Cluster{WorkerSlots: workerCount, Encoder: encoder.Settings{Name: encoder.NameFake, FakeCost: time.Second}},
	}
}

func BenchmarkFullScale(b *testing.B) {
	for name, cost := range map[string]time.Duration{"archive": time.Second, "scatter": 24 * time.Millisecond} {
		b.Run(name, func(b *testing.B) {
			replayed, err := workload.BuildTrace(workload.Config{Name: name, ViewerCount: 50_000, Duration: 20 * time.Second})
			require.NoError(b, err)
			config := buildConfig(b, replayed, Config{Name: Deadline, ShardCount: 2}, 800)
			config.Cluster.Encoder.FakeCost, config.Cluster.ReadyAtStart = cost, workload.ListPopularSegments(replayed)
			for b.Loop() {
				_, err := simulator.Run(b.Context(), config)
				require.NoError(b, err)
			}
			b.ReportMetric(replayed.Duration.Seconds()*float64(b.N)/b.Elapsed().Seconds(), "simulated-s/s")
		})
	}
}
