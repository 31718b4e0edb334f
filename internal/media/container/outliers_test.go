package container

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// reorderTimes returns times in a decoding order with runs of up to MaxReorderDistance B-frames.
func reorderTimes(random *rand.Rand, times []int64) []int64 {
	reordered := []int64{times[0]}
	for rest := times[1:]; len(rest) > 0; {
		count := min(random.IntN(MaxReorderDistance+1), len(rest)-1)
		reordered, rest = append(append(reordered, rest[count]), rest[:count]...), rest[count+1:]
	}
	return reordered
}

func TestRepairKeepsEveryTimestampOfAVariableRate(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Milliseconds between slides, between the frames of a screen recording, or of both.
		intervals := [][]int64{{12_000, 14_000, 20_000, 30_000}, {40, 40, 40, 40, 40, 80, 120, 90_000}, {40, 12_000, 24_000}}[seed%3]
		times := []int64{0}
		for range 2 + random.IntN(150) {
			times = append(times, slices.Max(times)+intervals[random.IntN(len(intervals))])
		}
		var repaired []int64
		repair := OutlierRepair{Timescale: 1000, Visit: func(sample Sample) bool {
			repaired = append(repaired, sample.PTS)
			return true
		}}
		times = reorderTimes(random, times)
		for _, ticks := range times {
			repair.AddSample(Sample{PTS: ticks})
		}
		repair.Flush()
		require.Equal(t, times, repaired, "seed %d", seed)
	}
}
