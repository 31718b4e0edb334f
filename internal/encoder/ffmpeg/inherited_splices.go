package ffmpeg

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// sizeWindowCount is the number of keyframes on each side of a candidate whose sizes are compared.
	sizeWindowCount = 8
	// irregularGOPScore exceeds the score of any change of size.
	irregularGOPScore = 100
)

// selectSpliceCandidates returns the headBatchSize keyframes among extents at which another encode is most likely to start, each
// with the small packet before it. Those after a GOP of unusual duration rank first, and then those at a lasting change of size.
func selectSpliceCandidates(extents []container.Extent) (selected []container.Extent) {
	type candidate struct {
		extentIndex      int
		previousDuration time.Duration
		score            float64
	}
	var candidates []candidate
	var logSizes []float64
	var durations []time.Duration
	var previousStart time.Duration
	for index, extent := range extents {
		if extent.StartsWithKeyframe {
			candidates = append(candidates, candidate{extentIndex: index, previousDuration: extent.Start - previousStart})
			logSizes, durations = append(logSizes, math.Log(float64(max(extent.Bytes, 1)))), append(durations, extent.Start-previousStart)
			previousStart = extent.Start
		}
	}
	slices.Sort(durations)
	for index := 1; index < len(candidates); index++ {
		candidates[index].score = min(measureStep(logSizes, index, 1), measureStep(logSizes, index, sizeWindowCount))
		if (candidates[index].previousDuration - durations[len(durations)/2]).Abs() > 2*media.TimestampPrecision {
			candidates[index].score += irregularGOPScore
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	for _, current := range candidates[:min(len(candidates), headBatchSize)] {
		if index := current.extentIndex - 1; index >= 0 && !extents[index].StartsWithKeyframe {
			selected = append(selected, extents[index])
		}
		selected = append(selected, extents[current.extentIndex])
	}
	return selected
}

// measureStep returns the distance between the means of up to count values before index, and as many from index on.
func measureStep(values []float64, index, count int) float64 {
	count = min(count, index, len(values)-index)
	var sum float64
	for offset := range count {
		sum += values[index+offset] - values[index-1-offset]
	}
	return math.Abs(sum) / float64(count)
}
