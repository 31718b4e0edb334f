package probe

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/media"
)

const (
	// minGridFrameCount is the number of frames from which the frame grid is estimated.
	minGridFrameCount = 8
	// vorbisFrameStep divides every frame size of the usual Vorbis block sizes.
	vorbisFrameStep = 64
	// trueHDSyncFrameCount divides the distance between the frames at which a TrueHD decoder can start.
	trueHDSyncFrameCount = 8
)

func describeAudio(report *streamReport) *media.Audio {
	audio := &media.Audio{
		Stream: describeStream(report), SampleRate: report.SampleRate,
		ChannelCount: report.ChannelCount, ChannelLayout: report.ChannelLayout,
	}
	if len(report.frames) > 2 {
		shortest := slices.MinFunc(report.frames[1:len(report.frames)-1], func(a, b entryReport) int {
			return cmp.Compare(a.SampleCount, b.SampleCount)
		})
		audio.FrameDuration = convertSeconds(float64(shortest.SampleCount) / float64(report.SampleRate))
	}
	samplesPerTick := report.TimeBase.getValue() * float64(report.SampleRate)
	// A seek in PCM with exact timestamps can start a frame at any sample.
	if len(report.frames) < minGridFrameCount || report.Codec == media.CodecDVDLPCM ||
		strings.HasPrefix(report.Codec, "pcm_") && math.Round(samplesPerTick) <= 1 {
		return audio
	}
	var step, sampleCount int64
	if report.Codec == "vorbis" {
		step = vorbisFrameStep
	}
	var phases []int64
	// Priming can shorten the first frame, and the end of the stream the last.
	for _, frame := range report.frames[1 : len(report.frames)-1] {
		if frame.Timestamp != nil {
			phases = append(phases, int64(math.Round(float64(*frame.Timestamp)*samplesPerTick))-sampleCount)
		}
		sampleCount += frame.SampleCount
		step = computeGCD(step, frame.SampleCount)
	}
	if report.Codec == "truehd" {
		step *= trueHDSyncFrameCount
	}
	// A timestamp identifies its grid point only if the grid is coarser than the time base.
	if len(phases) > 0 && float64(step) > samplesPerTick {
		slices.Sort(phases)
		audio.FrameStep, audio.FramePhase = step, phases[len(phases)/2]%step
	}
	return audio
}
