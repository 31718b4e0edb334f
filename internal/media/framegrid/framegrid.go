// Package framegrid assigns source frames to the frames of a constant output rate, so that none is dropped below 45 fps.
//
// A source frame is due in the output frame whose sampling time follows it. With a frame queue, one that is due in an
// occupied output frame takes the next free one. The filters of package transcode do the same: see journal/frame-grid.md.
package framegrid

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// MinCinemaRate is the lowest rate at which a shift by a part of a frame is not visible.
	MinCinemaRate = 23.9
	// minDividedRate is the rate from which a passage can lose frames.
	minDividedRate = 45
	// maxFastInterval lies between the frame durations of that rate and of 44 fps.
	maxFastInterval = 22500 * time.Microsecond
	// Such a passage has at least this many frames. In a slower video the count is higher, so that a burst is not one.
	minFastFrameCount, minFastFrameCountInSlowVideo = 16, 90
	// maxJitterDelay and maxBurstDelay are the values of media.Video.MaxDelayFrameCount.
	maxJitterDelay, maxBurstDelay = 2, minFastFrameCountInSlowVideo
	// samplingBias keeps sampling times off the millisecond grid of source timestamps.
	samplingBias = 7 * time.Microsecond
	// roundingError bounds the error of a timestamp in the filters, which count microseconds.
	roundingError = 2 * time.Microsecond
	maxRate       = 60
	// centralPhaseCount is the number of samplingPhases that tolerate more jitter than samples have shown.
	centralPhaseCount = 3
)

// samplingPhases are the positions of the sampling time within an output frame, in the order of preference.
var samplingPhases = []float64{0.5, 0.25, 0.75, 0.375, 0.625, 0.125, 0.875, 0.04, 0.96}

func convertToFloat(rate segment.FrameRate) float64 {
	return float64(rate.Frames) / float64(rate.Seconds)
}

// CompareRates orders frame rates by their value.
func CompareRates(a, b segment.FrameRate) int {
	return cmp.Compare(a.Frames*b.Seconds, b.Frames*a.Seconds)
}

func computeFrameDuration(rate segment.FrameRate) time.Duration {
	return time.Duration(math.Round(float64(rate.Seconds) / float64(rate.Frames) * float64(time.Second)))
}

// ComputeSamplingOffset returns the distance from the start of an output frame to the time whose picture it shows. That
// is usually the middle of the first source frame that it covers, so that rounded timestamps select the same frame as exact ones.
func ComputeSamplingOffset(video *media.Video) time.Duration {
	// A passage of a joined source can have longer frames than the output.
	frameDuration := min(video.SourceFrameDuration, computeFrameDuration(video.FrameRate)+media.TimestampPrecision)
	return frameDuration/2 + samplingBias + video.SamplingShift
}

// CountLookbackFrames returns the number of output frames within which the frame queue of video is empty at least once.
// A job that starts with an empty queue that much earlier thus shows the same frames as any other.
func CountLookbackFrames(video *media.Video) int64 {
	switch framesPerSecond := int64(convertToFloat(video.FrameRate)); {
	case video.MaxDelayFrameCount == 0:
		return 0
	case video.MaxDelayFrameCount <= maxJitterDelay:
		return framesPerSecond
	default:
		return 2 * framesPerSecond
	}
}

// timeline holds the media times of source frames in ascending order, and whether each may be dropped.
type timeline struct {
	times       []time.Duration
	isDroppable []bool
}

// newTimeline infers from times whether most of the video is fast, unless isFast states so.
func newTimeline(times []time.Duration, isFast bool) timeline {
	isDroppable, fastCount := markFastPassages(times, minFastFrameCount)
	if !isFast && 2*fastCount < len(times) {
		isDroppable, _ = markFastPassages(times, minFastFrameCountInSlowVideo)
		return timeline{times, isDroppable}
	}
	for index := range len(times) - 1 {
		isDroppable[index] = isDroppable[index] || times[index+1]-times[index] <= maxFastInterval
	}
	if last := len(times) - 1; last > 0 { // A capture that ends within a GOP lacks the B-frames before its last frames.
		isDroppable[last] = slices.Contains(isDroppable[max(last-minFastFrameCount, 0):], true)
	}
	return timeline{times, isDroppable}
}

// markFastPassages reports for each of times whether it lies in a sequence of intervalCount intervals at minDividedRate or more.
// Most of its intervals must be that short, so a burst does not suffice.
func markFastPassages(times []time.Duration, intervalCount int) (isFast []bool, fastCount int) {
	isFast, intervalCount = make([]bool, len(times)), min(intervalCount, len(times)-1)
	maxDuration := time.Duration(intervalCount)*time.Second/minDividedRate + media.TimestampPrecision
	shortCounts := make([]int32, len(times)) // The number of short intervals up to each time.
	for index := 1; index < len(times); index++ {
		if shortCounts[index] = shortCounts[index-1]; times[index]-times[index-1] <= maxFastInterval {
			shortCounts[index]++
		}
	}
	for start, next := 0, 0; intervalCount > 0 && start+intervalCount < len(times); start++ {
		if end := start + intervalCount; times[end]-times[start] <= maxDuration &&
			2*int(shortCounts[end]-shortCounts[start]) >= intervalCount {
			for next = max(next, start); next <= end; next++ {
				isFast[next], fastCount = true, fastCount+1
			}
		}
	}
	return isFast, fastCount
}

// assignFrames returns the output frame of the last source frame, and whether the grid of video shows all that are not droppable.
func (t timeline) assignFrames(video *media.Video) (lastFrame int64, showsAll bool) {
	rate, offset, lookback := convertToFloat(video.FrameRate), ComputeSamplingOffset(video), CountLookbackFrames(video)
	findDueFrame := func(instant time.Duration) int64 { return int64(math.Floor((instant-offset).Seconds()*rate)) + 1 }
	var lastPunctualFrame int64
	lastFrame, showsAll = math.MinInt64, true
	for index, instant := range t.times {
		due := findDueFrame(instant)
		frame := min(max(lastFrame+1, due), due+video.MaxDelayFrameCount)
		if frame == due {
			lastPunctualFrame = frame
		}
		// The previous frame is safe only if the rounding of the filters cannot put both into one output frame.
		replacesPrevious := index > 0 && findDueFrame(instant-roundingError)+video.MaxDelayFrameCount <=
			max(lastFrame, findDueFrame(t.times[index-1]+roundingError))
		if replacesPrevious && !t.isDroppable[index-1] || frame-lastPunctualFrame >= max(lookback, 1) {
			showsAll = false
		}
		lastFrame = frame
	}
	return lastFrame, showsAll
}

// ShowsAllFrames reports whether the grid of video, which has frameCount frames, suits source frames with the ascending
// media times.
func ShowsAllFrames(video *media.Video, times []time.Duration, frameCount int64) bool {
	frames := newTimeline(times, video.StartsFast)
	lastFrame, showsAll := frames.assignFrames(video)
	return showsAll && (lastFrame < frameCount || frames.isDroppable[len(times)-1])
}

// IsFast reports whether most of intervals are those of a rate that can lose frames.
func IsFast(intervals []time.Duration) bool {
	return len(intervals) > 0 && slices.Sorted(slices.Values(intervals))[len(intervals)/2] <= maxFastInterval
}

// Fit gives video the cheapest grid that shows its FrameTimes, which must ascend. A grid that does so stays.
// origin is the timestamp of media time 0. With needsHeadroom, other FrameTimes of the same source tend to give the same grid.
func Fit(video *media.Video, origin time.Duration, needsHeadroom bool) {
	if len(video.FrameTimes) == 0 {
		return
	}
	times := make([]time.Duration, len(video.FrameTimes))
	for index, instant := range video.FrameTimes {
		times[index] = instant - origin
	}
	frames := newTimeline(times, false)
	var lastFrame int64
	for _, candidate := range listCandidates(*video, times, needsHeadroom) {
		var showsAll bool
		*video = candidate
		if lastFrame, showsAll = frames.assignFrames(video); showsAll {
			break
		}
	}
	if !frames.isDroppable[len(times)-1] {
		video.MinFrameCount = lastFrame + 1
	}
}

// listCandidates returns copies of video with each grid to try. The last one is for passages that exceed maxRate.
func listCandidates(video media.Video, times []time.Duration, needsHeadroom bool) []media.Video {
	sampledRates, queuedRates := listRates(video.FrameRate, times, needsHeadroom)
	buildCandidate := func(rate segment.FrameRate, phase float64, maxDelay int64) media.Video {
		candidate, frameDuration := video, computeFrameDuration(rate)
		candidate.FrameRate, candidate.MaxDelayFrameCount = rate, maxDelay
		if (frameDuration - video.SourceFrameDuration).Abs() > frameDuration/10 {
			candidate.SourceFrameDuration = frameDuration // An original keeps a nominal rate that is about right.
		}
		candidate.SamplingShift = time.Duration((phase - 0.5) * float64(frameDuration)).Round(time.Millisecond)
		return candidate
	}
	candidates := []media.Video{video}
	phases := samplingPhases
	if needsHeadroom {
		phases = phases[:centralPhaseCount]
	}
	for _, rate := range sampledRates {
		for _, phase := range phases {
			candidates = append(candidates, buildCandidate(rate, phase, 0))
		}
	}
	for _, rate := range queuedRates {
		candidates = append(candidates, buildCandidate(rate, 0.5, maxJitterDelay))
	}
	highest := candidates[len(candidates)-1]
	return append(candidates, buildCandidate(highest.FrameRate, 0.5, maxBurstDelay), highest)
}

// listRates returns the output rates to try without and with a frame queue. None is below current.
func listRates(current segment.FrameRate, times []time.Duration, needsHeadroom bool) (sampled, queued []segment.FrameRate) {
	// queueHeadroom empties a queue of one frame within a second.
	const queueHeadroom, meanDenominator = 1.05, 1000
	roundUp := func(rate float64) segment.FrameRate {
		return segment.FrameRate{Frames: int64(math.Ceil(rate)), Seconds: 1}
	}
	sampled, queued = []segment.FrameRate{current}, []segment.FrameRate{roundUp(30), roundUp(36), roundUp(48), roundUp(maxRate)}
	if span := times[len(times)-1] - times[0]; !needsHeadroom && span > 0 {
		meanRate := float64(len(times)-1) / span.Seconds()
		mean := segment.FrameRate{Frames: int64(math.Round(meanRate * meanDenominator)), Seconds: meanDenominator}
		sampled, queued = append(sampled, mean), append(queued, current, roundUp(queueHeadroom*convertToFloat(current)))
	}
	if current.Seconds == 1001 && convertToFloat(current) >= MinCinemaRate { // Film can alternate with NTSC video.
		sampled = append(sampled, segment.FrameRate{Frames: 30000, Seconds: 1001})
	}
	selectRates := func(rates []segment.FrameRate, limit float64) []segment.FrameRate {
		rates = slices.DeleteFunc(rates, func(rate segment.FrameRate) bool {
			return convertToFloat(rate) < max(convertToFloat(current), MinCinemaRate) || convertToFloat(rate) > limit
		})
		slices.SortStableFunc(rates, CompareRates)
		return slices.CompactFunc(rates, func(a, b segment.FrameRate) bool { return CompareRates(a, b) == 0 })
	}
	return selectRates(append(sampled, roundUp(30)), minDividedRate), selectRates(queued, maxRate)
}
