package media

import (
	"math"
	"time"
)

// Audio describes an audio stream.
type Audio struct {
	Stream
	SampleRate int64
	// The first frame decoded after a seek ends at sample FramePhase + n*FrameStep,
	// for an integer n. FrameStep is 0 if frames follow no such grid.
	FrameStep, FramePhase int64
	// Drifts, in order, corrects timestamps that are sums of rounded frame durations.
	Drifts []TimestampDrift `json:",omitempty"`
	// ffmpeg times the first MistimedFrameCount frames MistimedSampleOffset samples too late.
	MistimedFrameCount, MistimedSampleOffset int64 `json:",omitempty"`
	// Gaps holds the timestamps at which an edit list presents nothing, although ffmpeg decodes samples.
	Gaps []AudioGap `json:",omitempty"`
	// CodecDelay is how much earlier than its timestamp in the index a frame is presented.
	CodecDelay time.Duration `json:",omitempty"`
	// FrameDuration is that of the shortest of the first frames.
	FrameDuration time.Duration `json:"-"`
	// ChannelLayout is ffprobe's description, such as "5.1" or "1 channels (FL)". It is empty if unknown.
	ChannelCount  int    `json:"-"`
	ChannelLayout string `json:"-"`
	// Gains holds the stereo mix of each channel. It is nil if ffmpeg's downmix is right.
	Gains []StereoGain `json:",omitempty"`
	// IsLimited means that the stereo mix is not scaled down to fit full scale, so it needs a peak limiter.
	IsLimited bool `json:",omitempty"`
	// JoinsPrevious means that the stream holds a further channel of the track of the stream before it.
	JoinsPrevious bool `json:",omitempty"`
}

// AudioGap is a range of timestamps.
type AudioGap struct{ Start, End time.Duration }

// TimestampDrift is a range of uncorrected timestamps, within which they lose Rate seconds in each second.
type TimestampDrift struct {
	Start, End time.Duration
	Rate       float64
}

// ComputeDrift returns the correction to add to timestamp.
func (a *Audio) ComputeDrift(timestamp time.Duration) (total time.Duration) {
	for _, drift := range a.Drifts {
		total += time.Duration(drift.Rate * float64(max(min(timestamp, drift.End)-drift.Start, 0)))
	}
	return total
}

// StereoGain holds the weights of one source channel in the left and the right output channel.
type StereoGain [2]float64

// MoveStart sets Start, and moves the frame grid by the same distance.
func (a *Audio) MoveStart(start time.Duration) {
	a.FramePhase += int64(math.Round((start - a.Start).Seconds() * float64(a.SampleRate)))
	a.Start = start
}

// AlignFrameGrid makes a frame begin at Start, unless one does within the precision of timestamps.
// It is for frames whose timestamps ffprobe has guessed.
func (a *Audio) AlignFrameGrid() {
	start := math.Round(a.Start.Seconds() * float64(a.SampleRate))
	if !a.isNearFrameGrid(start) {
		a.FramePhase = int64(start)
	}
}

// ContinueFrameGrid adopts the frame grid of previous, if only the rounding of timestamps separates the two.
func (a *Audio) ContinueFrameGrid(previous *Audio) {
	if a.FrameStep == previous.FrameStep && a.isNearFrameGrid(float64(previous.FramePhase)) {
		a.FramePhase = previous.FramePhase
	}
}

func (a *Audio) isNearFrameGrid(sample float64) bool {
	distance := math.Abs(math.Remainder(sample-float64(a.FramePhase), float64(max(a.FrameStep, 1))))
	return distance <= TimestampPrecision.Seconds()*float64(a.SampleRate)
}
