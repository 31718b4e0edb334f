package matroska

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// NewVideoExcerpt returns an excerpt that multiplexes packets from another container, with times in microseconds.
// samples is not empty.
func NewVideoExcerpt(codecID string, video *media.Video, samples []container.Sample) *container.Excerpt {
	size := append(
		buildElement(idPixelWidth, buildInteger(int64(video.Width))), buildElement(idPixelHeight, buildInteger(int64(video.Height)))...)
	return newExcerpt(trackTypeVideo, codecID, removeGeometry(buildElement(idVideo, size)), samples)
}

// NewAudioExcerpt is NewVideoExcerpt for audio. configuration is empty if the codec has none.
func NewAudioExcerpt(codecID string, configuration []byte, sampleRate int64, samples []container.Sample) *container.Excerpt {
	settings := append(buildAudioSettings(sampleRate, nil), buildElement(idCodecConfiguration, configuration)...)
	return newExcerpt(trackTypeAudio, codecID, settings, samples)
}

// NewPCMExcerpt is NewAudioExcerpt for little-endian integers.
func NewPCMExcerpt(sampleRate, channelCount, bitDepth int64, samples []container.Sample) *container.Excerpt {
	format := append(buildElement(idChannels, buildInteger(channelCount)), buildElement(idBitDepth, buildInteger(bitDepth))...)
	return newExcerpt(trackTypeAudio, "A_PCM/INT/LIT", buildAudioSettings(sampleRate, format), samples)
}

func buildAudioSettings(sampleRate int64, format element) element {
	rate := buildElement(idSamplingFrequency, buildInteger(int64(math.Float64bits(float64(sampleRate)))))
	return buildElement(idAudio, append(rate, format...))
}

func newExcerpt(trackType int64, codecID string, settings element, samples []container.Sample) *container.Excerpt {
	const trackNumber = 1
	entry := slices.Concat(
		buildElement(idTrackNumber, buildInteger(trackNumber)), buildElement(idTrackType, buildInteger(trackType)),
		buildElement(idCodecID, []byte(codecID)), settings)
	// ffmpeg discards negative timestamps. A shift by whole seconds adds no rounding error.
	tickOffset := (time.Duration(samples[0].PTS)*time.Microsecond - time.Minute).Truncate(time.Second).Microseconds()
	return &container.Excerpt{
		Samples: samples, Timescale: container.Timescale(time.Second / time.Microsecond), TickOffset: tickOffset,
		Muxer: muxer{
			header: buildFileHeader(int64(time.Microsecond), entry), tickOffset: tickOffset, samples: samples,
			blockPrefix: append(buildVarint(trackNumber), make([]byte, blockTimestampBytes+flagsBytes)...),
		},
	}
}
