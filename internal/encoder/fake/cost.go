package fake

import (
	"math/rand/v2"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
)

const (
	slowTitleFactor = 2.5
	pixelsOf720p    = 1280 * 720
	// slowTitleStream separates the draw that marks a slow title from the draws of its segments.
	slowTitleStream = 1 << 63
)

// ComputeCost returns the CPU time of one segment of a video track of synthetic
// title number. The benchmarks use it to compute load; the scheduler must not.
func ComputeCost(settings encoder.Settings, number int, track segment.Track, index uint32) time.Duration {
	rendition := segment.Renditions[track.Ordinal()]
	factor := float64(computeSegmentDuration(number, index)) / float64(segment.Duration)
	factor *= 0.45 + 0.55*float64(rendition.Width*rendition.Height)/pixelsOf720p
	factor *= 0.8 + 0.4*drawUniform(number, uint64(track)<<32|uint64(index))
	if drawUniform(number, slowTitleStream) < settings.FakeSlowRatio {
		factor *= slowTitleFactor
	}
	return time.Duration(float64(settings.FakeCost) * factor)
}

func computeSegmentDuration(number int, index uint32) time.Duration {
	return min(segment.Duration, ComputeTitleDuration(number)-segment.StartOf(index))
}

// drawUniform returns a value in [0, 1) that depends only on its arguments.
func drawUniform(number int, stream uint64) float64 {
	return float64(rand.NewPCG(uint64(number), stream).Uint64()>>11) / (1 << 53)
}
