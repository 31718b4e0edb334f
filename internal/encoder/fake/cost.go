package fake

import (
	"math/rand/v2"
	"time"

	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

const (
	slowTitleFactor = 2.5
	pixelsOf720p    = 1280 * 720
	// startupFactor is the fixed cost of a job, and prerollFactor that of one second of pre-roll, relative to Settings.FakeCost.
	startupFactor = 0.03
	prerollFactor = 0.1
	// slowTitleStream separates the draw that marks a slow title from the draws of its segments.
	slowTitleStream = 1 << 63
)

// ComputeCost returns the CPU time of one unsplit segment without pre-roll, in a video track of
// synthetic title number. The benchmarks use it to compute load; the scheduler must not.
func ComputeCost(settings profile.Settings, number int, track segment.Track, index uint32) time.Duration {
	factor := startupFactor + computeOutputFactor(track, computeSegmentDuration(number, index))
	return scaleCost(settings, number, track, index, factor)
}

// Step is the share of a job that ends with one segment or part.
type Step struct {
	Track segment.Track
	Index uint32
	Part  segment.Part
	// IsContinuation means that the job has encoded the previous segment, so the step needs no start-up or pre-roll.
	IsContinuation bool
}

// ComputeStepCost returns the CPU time of a step in synthetic title number.
func ComputeStepCost(settings profile.Settings, number int, step Step) time.Duration {
	segmentStart := segment.GetStart(step.Index)
	start, end := step.Part.Select(int64(segmentStart), int64(segmentStart+computeSegmentDuration(number, step.Index)))
	factor := computeOutputFactor(step.Track, time.Duration(end-start))
	if !step.IsContinuation {
		factor += startupFactor + prerollFactor*(time.Duration(start)%getKeyframeInterval(settings.FakeGOPs, number)).Seconds()
	}
	return scaleCost(settings, number, step.Track, step.Index, factor)
}

func getKeyframeInterval(intervals []time.Duration, number int) time.Duration {
	if len(intervals) == 0 {
		return segment.Duration
	}
	return intervals[number%len(intervals)]
}

func computeOutputFactor(track segment.Track, output time.Duration) float64 {
	rendition := segment.Renditions[track.Ordinal()]
	resolutionFactor := 0.45 + 0.55*float64(rendition.Width*rendition.Height)/pixelsOf720p
	return (resolutionFactor - startupFactor) * float64(output) / float64(segment.Duration)
}

// scaleCost applies the segment's complexity and the title's speed to factor.
func scaleCost(settings profile.Settings, number int, track segment.Track, index uint32, factor float64) time.Duration {
	factor *= 0.8 + 0.4*drawUniform(number, uint64(track)<<32|uint64(index))
	if drawUniform(number, slowTitleStream) < settings.FakeSlowRatio {
		factor *= slowTitleFactor
	}
	return time.Duration(float64(settings.FakeCost) * factor)
}

func computeSegmentDuration(number int, index uint32) time.Duration {
	return min(segment.Duration, ComputeTitleDuration(number)-segment.GetStart(index))
}

// drawUniform returns a value in [0, 1) that depends only on its arguments.
func drawUniform(number int, stream uint64) float64 {
	return float64(rand.NewPCG(uint64(number), stream).Uint64()>>11) / (1 << 53)
}
