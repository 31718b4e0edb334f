package remux

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
)

const maxSampleRate = 48_000

// aacCodec implements audioCodec for AAC-LC.
type aacCodec struct {
	plan  *audioPlan
	audio *media.Audio
}

func (c aacCodec) configure(record []byte) (format audioFormat, _ error) {
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(record))
	switch {
	case err != nil:
		return format, newRefusal("the AAC configuration is invalid: %w", err)
	// HE-AAC need not be declared, but then the decoder yields more samples than the configuration says.
	case configuration.ObjectType != aac.AAClc || configuration.SBRPresentFlag || c.audio.FrameStep != media.AACFrameSamples ||
		int64(configuration.SamplingFrequency) != c.audio.SampleRate:
		return format, newRefusal("the audio is not AAC-LC with %d samples in each frame", media.AACFrameSamples)
	case configuration.ChannelConfiguration == 0 || configuration.ChannelConfiguration > audioframes.MaxChannelConfiguration:
		return format, newRefusal("the AAC channel configuration is %d, expected 1 to 7", configuration.ChannelConfiguration)
	case c.audio.SampleRate > maxSampleRate:
		return format, newRefusal("the sample rate is %d Hz, expected at most %d", c.audio.SampleRate, maxSampleRate)
	}
	c.plan.ChannelCount = configuration.ChannelConfiguration
	format.codec, format.channelCount = "mp4a.40.2", configuration.NrChannels()
	format.addTo = func(track *mp4.TrakBox) error { return track.SetAACDescriptorFromConfig(configuration) }
	return format, nil
}

func (c aacCodec) checkFrames(frames []audioframes.Frame) error {
	for _, frame := range frames {
		switch layout := audioframes.ParseLayout(frame.Data, c.audio.SampleRate); {
		case frame.SampleRate != 0:
			return newRefusal("%w: the sample rate is %d Hz at audio frame %d",
				media.ErrNeedsEncode, frame.SampleRate, frame.GetNumber(c.audio.FrameStep))
		case layout.FindChannelConfiguration() == c.plan.ChannelCount || isLostFrame(frame.Data):
		case layout == "":
			return newRefusal("%w: audio frame %d is damaged, or not AAC-LC at %d Hz",
				media.ErrNeedsEncode, frame.GetNumber(c.audio.FrameStep), c.audio.SampleRate)
		default:
			return newRefusal("%w: the channels change at audio frame %d", media.ErrNeedsEncode, frame.GetNumber(c.audio.FrameStep))
		}
	}
	return nil
}

func (c aacCodec) buildSilentFrame() []byte { return audioframes.BuildSilentFrame(c.plan.ChannelCount) }
