package report

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
)

func TestBurstsMatchTheDefinitionForEveryInterval(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(maxMilliseconds int) time.Duration {
			return time.Duration(rapid.IntRange(0, maxMilliseconds).Draw(t, "milliseconds")) * time.Millisecond
		}
		arrivals := make([]workArrival, rapid.IntRange(1, 30).Draw(t, "arrival count"))
		for index := range arrivals {
			arrivals[index] = workArrival{at: drawDuration(20_000), cost: drawDuration(3000)}
		}
		slotCount, longestJob := rapid.IntRange(1, 3).Draw(t, "slot count"), drawDuration(2900)
		found := findBursts(arrivals, slotCount, longestJob)
		for now := time.Duration(0); now < 30*time.Second; now += 97 * time.Millisecond {
			work, highestExcess := 0.0, math.Inf(-1)
			for _, arrival := range slices.Backward(arrivals) {
				if arrival.at <= now {
					work += arrival.cost.Seconds()
					highestExcess = max(highestExcess, work-float64(slotCount)*(0.9*(now-arrival.at).Seconds()+3-longestJob.Seconds()))
				}
			}
			if math.Abs(highestExcess) > 1e-6 {
				require.Equal(t, highestExcess > 0, found.containsTime(now), "at %s", now)
			}
		}
	})
}

func TestLateWaitsOutsideBurstsAreCountedAfterAMerge(t *testing.T) {
	// Only the work of both viewers together exceeds the limit of 2 slots.
	replayed, err := trace.Read(strings.NewReader(`{"at_s": 5, "viewer": 1, "title": "synthetic-5", "position_s": 1, "rate": 0}
		{"at_s": 5, "viewer": 2, "title": "synthetic-6", "position_s": 1, "rate": 0}
		{"at_s": 100, "viewer": 1}`))
	require.NoError(t, err)
	var parts []*Measurements
	for index, lateStarts := range [][]time.Duration{{5*time.Second - 1, 5 * time.Second}, {5 * time.Second, 50 * time.Second}} {
		recorder := NewRecorder(replayed, trace.Subset{Index: index, Count: 2}, nil)
		recorder.Cluster = buildCluster(2)
		for _, start := range lateStarts {
			recorder.RecordWait(viewer.Wait{EnteredAt: start, Duration: 4 * time.Second})
		}
		recorder.RecordWait(viewer.Wait{EnteredAt: time.Minute, Duration: 3 * time.Second})
		require.EqualValues(t, 2, Build(replayed, recorder.Measurements).LateOutsideBurstCount)
		parts = append(parts, copyThroughFile(t, recorder.Measurements))
	}
	merged, err := Merge(replayed, parts)
	require.NoError(t, err)
	result := Build(replayed, merged)
	require.Equal(t, []int64{1, 3, 2}, []int64{result.MustLateCount, result.UnscoredLateCount, result.LateOutsideBurstCount})
	for index, interval := range result.Intervals {
		require.Equal(t, map[int]int64{0: 1, 10: 1}[index], interval.LateOutsideBurstCount)
		require.Equal(t, index == 1, interval.BurstOverloadSeconds > 0)
	}
	var marks []bool
	for _, wait := range result.SlowestWaits {
		marks = append(marks, wait.IsLateOutsideBurst)
	}
	require.Equal(t, []bool{true, false, false, true, false, false}, marks)
}
