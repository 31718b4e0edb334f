package audioframes

import (
	"math"
	"slices"

	"github.com/dimora/playhead/internal/media"
)

const (
	// timeToleranceSeconds covers the distance of two timestamps that were rounded to milliseconds.
	timeToleranceSeconds = 0.00105
	// Frames count as those of another sample rate once minRateSeconds and minRateAnchorCount stored timestamps confirm it.
	minRateSeconds, minRateAnchorCount = 0.5, 4
)

var aacSampleRates = []int64{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000}

// anchor is a frame whose time was stored. A demuxer derives those of the later frames of a PES packet or a lace from the
// declared rate, and a stream copy keeps them.
type anchor struct {
	index int
	// start has the unit of Frame.Start.
	start int64
}

// rateSearch infers sample rates from timestamps, because no raw AAC frame states its own.
type rateSearch struct {
	frames    []Frame
	audio     *media.Audio
	tolerance float64
}

// markRateChanges sets Frame.SampleRate and the exact Frame.Start of each run of frames that has another rate than audio.
// Jitter and lost frames do not fit one rate to the millisecond, or do not parse at that rate.
func markRateChanges(frames []Frame, audio *media.Audio) {
	s := rateSearch{frames, audio, timeToleranceSeconds * float64(audio.SampleRate)}
	anchors := s.listAnchors()
	for first := 0; first < len(anchors); {
		rate, count := s.findRun(anchors[first:])
		if rate == 0 {
			first++
			continue
		}
		previous, next := 0, len(frames)
		if first > 0 {
			previous = anchors[first-1].index
		}
		if first+count < len(anchors) {
			next = anchors[first+count].index
		}
		s.markRun(anchors[first:first+count], rate, previous, next)
		first += count
	}
}

func (s rateSearch) isNear(start int64, expected float64) bool {
	return math.Abs(float64(start)-expected) <= s.tolerance
}

// predictStart returns the start of the frame at index, if the frames between it and origin have rate.
func (s rateSearch) predictStart(origin anchor, index int, rate int64) float64 {
	return float64(origin.start) + float64(index-origin.index)*media.AACFrameSamples*float64(s.audio.SampleRate)/float64(rate)
}

func (s rateSearch) listAnchors() (anchors []anchor) {
	followsBy := func(index int, distance int64) bool {
		return s.isNear(s.frames[index].Start, float64(s.frames[index-1].Start+distance))
	}
	for index := 1; index < len(s.frames); index++ {
		if followsBy(index, s.audio.FrameStep) {
			continue
		}
		// A muxer raises a timestamp that precedes the one before it. The first frame that it has left alone gives the time.
		first := index
		for index+1 < len(s.frames) && followsBy(index, 0) {
			index++
		}
		anchors = append(anchors, anchor{first, s.frames[index].Start - int64(index-first)*s.audio.FrameStep})
	}
	return anchors
}

// findRun returns the rate that the first count of anchors confirm, or 0.
func (s rateSearch) findRun(anchors []anchor) (_ int64, count int) {
	for _, rate := range aacSampleRates {
		if rate*s.audio.FrameStep == s.audio.SampleRate*media.AACFrameSamples {
			continue
		}
		count = 1
		for count < len(anchors) && s.isNear(anchors[count].start, s.predictStart(anchors[0], anchors[count].index, rate)) {
			count++
		}
		first, last := anchors[0], anchors[count-1]
		if count >= minRateAnchorCount && float64(last.start-first.start) >= minRateSeconds*float64(s.audio.SampleRate) &&
			s.parsesAt(first.index, last.index, rate) {
			return rate, count
		}
	}
	return 0, 0
}

func (s rateSearch) parsesAt(start, end int, rate int64) bool {
	return !slices.ContainsFunc(s.frames[start:end], func(frame Frame) bool { return ParseLayout(frame.Data, rate) == "" })
}

// markRun takes the indexes of the anchors around run. The frames before its first anchor and after its last can have its rate.
func (s rateSearch) markRun(run []anchor, rate int64, previous, next int) {
	start, end, maxGroupSize := run[0].index, run[len(run)-1].index, 0
	for index := 1; index < len(run); index++ {
		maxGroupSize = max(maxGroupSize, run[index].index-run[index-1].index)
	}
	// A stream that continues without a gap has no anchor at its start.
	for index := start - 1; index >= max(previous, run[0].index-2*maxGroupSize) && s.frames[index].SampleRate == 0; index-- {
		if s.isNear(s.frames[index].Start, s.predictStart(run[0], index, rate)) && s.parsesAt(index, start, rate) {
			start = index
		}
	}
	if next-end <= 2*maxGroupSize && s.parsesAt(end, next, rate) {
		end = next
	}
	for index := start; index < end; index++ {
		s.frames[index].SampleRate, s.frames[index].Start = rate, int64(math.Round(s.predictStart(run[0], index, rate)))
	}
}
