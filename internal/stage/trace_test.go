package stage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTraceAttributesEachPeriodOfAHedgedRemuxOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var request, fetch Trace
		fetch.EnterStage(RemuxDispatch)
		fetch.AddWorker("paused")
		time.Sleep(time.Second)
		request.EnterStage(Fetch)
		request.AddFetch(&fetch)
		fetch.AddWorker("running")
		time.Sleep(100 * time.Millisecond)
		times, _ := request.MergeFetches()
		require.Equal(t, map[string]float64{"fetch": 100, "remux_dispatch": 1100}, times.MapMilliseconds(), "the open stages")

		reported := Times{RemuxRead: 60 * time.Millisecond, Remux: 10 * time.Millisecond}
		fetch.AddRemux(DecodeTimes(reported.EncodeMicroseconds()), 100*time.Millisecond)
		fetch.AddRemux(Times{RemuxQueue: time.Second}, 1100*time.Millisecond)
		times, workers := request.MergeFetches()
		require.Equal(t, []string{"paused", "running"}, workers)
		require.Equal(t, map[string]float64{"fetch": 100, "remux_dispatch": 1000, "remux_read": 60, "remux": 10, "remux_transfer": 30},
			times.MapMilliseconds())
	})
}

// BenchmarkRequestTrace measures what a request for a cached segment pays.
func BenchmarkRequestTrace(b *testing.B) {
	histogram := NewHistogram("stage_seconds", "", Title, Send)
	for b.Loop() {
		var trace Trace
		for _, next := range []Stage{Title, Admission, Title, Fetch, Send, None} {
			trace.EnterStage(next)
		}
		histogram.ObserveTimes(trace.GetTimes())
	}
}
