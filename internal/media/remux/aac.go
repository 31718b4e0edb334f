package remux

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
)

const maxSampleRate = 48_000

// The IDs of the syntactic elements of an AAC frame (ISO/IEC 14496-3, 4.4.2).
const (
	singleElement       = 0
	pairElement         = 1
	lowFrequencyElement = 3
	endElement          = 7
)

// channelElements holds the elements of a frame by channel configuration.
var channelElements = map[byte][]uint{
	1: {singleElement}, 2: {pairElement}, 3: {singleElement, pairElement}, 4: {singleElement, pairElement, singleElement},
	5: {singleElement, pairElement, pairElement}, 6: {singleElement, pairElement, pairElement, lowFrequencyElement},
	7: {singleElement, pairElement, pairElement, pairElement, lowFrequencyElement},
}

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
	case channelElements[configuration.ChannelConfiguration] == nil:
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
		if audioframes.InferChannelConfiguration(frame.Data, c.plan.ChannelCount) != c.plan.ChannelCount {
			return newRefusal("%w: the channels change at audio frame %d", media.ErrNeedsEncode, frame.GetNumber(c.audio.FrameStep))
		}
	}
	return nil
}

// buildSilentFrame returns a frame without scale factor bands.
func (c aacCodec) buildSilentFrame() []byte {
	const idBits, tagBits, emptyChannelBits = 3, 4, 22
	var frame bytes.Buffer
	writer, counts := bits.NewWriter(&frame), map[uint]uint{}
	for _, element := range channelElements[c.plan.ChannelCount] {
		writer.Write(element<<tagBits|counts[element], idBits+tagBits)
		if counts[element]++; element == pairElement {
			writer.Write(0, 1+emptyChannelBits) // The first bit is common_window.
		}
		writer.Write(0, emptyChannelBits)
	}
	writer.Write(endElement, idBits)
	writer.Flush()
	return frame.Bytes()
}
