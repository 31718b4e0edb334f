package stage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTraceAttributesEachPeriodOfAHedgedRemuxOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetch Trace
		fetch.EnterStage(RemuxDispatch)
		time.Sleep(1100 * time.Millisecond)
		require.Equal(t, map[string]float64{"remux_dispatch": 1100}, new(fetch.GetTimes()).MapMilliseconds(), "the open stage")

		reported := Times{RemuxRead: 60 * time.Millisecond, Remux: 10 * time.Millisecond}
		fetch.AddRemux(DecodeTimes(reported.EncodeMicroseconds()), 100*time.Millisecond)
		fetch.AddRemux(Times{RemuxQueue: time.Second}, 1100*time.Millisecond)
		require.Equal(t, map[string]float64{"remux_dispatch": 1000, "remux_read": 60, "remux": 10, "remux_transfer": 30},
			new(fetch.GetTimes()).MapMilliseconds())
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
