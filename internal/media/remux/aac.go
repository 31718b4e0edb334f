package remux

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
)

const maxSampleRate = 48_000

// silentFrames holds, by channel count, an AAC frame without scale factor bands.
var silentFrames = map[byte][]byte{1: {0, 0, 0, 0x07}, 2: {0x20, 0, 0, 0, 0, 0, 0x0e}}

// aacCodec implements audioCodec for AAC-LC.
type aacCodec struct {
	plan  *audioPlan
	audio *media.Audio
}

func (c aacCodec) configure(record []byte) (entry sampleEntry, _ error) {
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(record))
	switch {
	case err != nil:
		return entry, newRefusal("the AAC configuration is invalid: %w", err)
	// HE-AAC need not be declared, but then the decoder yields more samples than the configuration says.
	case configuration.ObjectType != aac.AAClc || configuration.SBRPresentFlag || c.audio.FrameStep != media.AACFrameSamples ||
		int64(configuration.SamplingFrequency) != c.audio.SampleRate:
		return entry, newRefusal("the audio is not AAC-LC with %d samples in each frame", media.AACFrameSamples)
	case silentFrames[configuration.ChannelConfiguration] == nil:
		return entry, newRefusal("the AAC channel configuration is %d, expected mono or stereo", configuration.ChannelConfiguration)
	case c.audio.SampleRate > maxSampleRate:
		return entry, newRefusal("the sample rate is %d Hz, expected at most %d", c.audio.SampleRate, maxSampleRate)
	}
	c.plan.ChannelCount = configuration.ChannelConfiguration
	return sampleEntry{"mp4a.40.2", func(track *mp4.TrakBox) error { return track.SetAACDescriptorFromConfig(configuration) }}, nil
}

func (c aacCodec) checkFrames(frames []audioframes.Frame) error {
	for _, frame := range frames {
		if audioframes.InferChannelConfiguration(frame.Data, c.plan.ChannelCount) != c.plan.ChannelCount {
			return newRefusal("%w: the channels change at audio frame %d", media.ErrNeedsEncode, frame.GetNumber(c.audio.FrameStep))
		}
	}
	return nil
}

func (c aacCodec) buildSilentFrame() []byte { return silentFrames[c.plan.ChannelCount] }
