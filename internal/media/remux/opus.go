package remux

import (
	"bytes"
	"encoding/binary"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
)

const (
	opusSampleRate = 48_000
	// opusFrameSamples last 20 ms. A packet holds at most six such frames.
	opusFrameSamples     = 960
	maxOpusPacketSamples = 6 * opusFrameSamples
	maxOpusChannelCount  = 8
)

// opusCodec implements audioCodec (RFC 6716).
type opusCodec struct {
	plan  *audioPlan
	audio *media.Audio
}

// configure takes an OpusHead (RFC 7845, section 5.1), or the same fields in the byte order of a dOps box.
// The sample entry skips no samples, because segments omit the packets before media time 0.
func (c opusCodec) configure(record []byte) (format audioFormat, _ error) {
	const channelOffset, gainOffset, familyOffset, mappingOffset = 1, 8, 10, 13
	var order binary.ByteOrder = binary.BigEndian
	if fields, isHead := bytes.CutPrefix(record, []byte("OpusHead")); isHead {
		record, order = fields, binary.LittleEndian
	}
	if len(record) <= familyOffset {
		return format, newRefusal("the Opus configuration has %d bytes, expected over %d", len(record), familyOffset)
	}
	box := &mp4.DopsBox{
		OutputChannelCount: record[channelOffset], InputSampleRate: opusSampleRate,
		OutputGain: int16(order.Uint16(record[gainOffset:])), ChannelMappingFamily: record[familyOffset],
	}
	channelCount, step := int(box.OutputChannelCount), c.audio.FrameStep
	switch {
	case step == 0 || step%opusFrameSamples != 0 || step > maxOpusPacketSamples || c.audio.SampleRate != opusSampleRate:
		return format, newRefusal("the Opus packets do not all last the same multiple of 20 ms")
	case box.ChannelMappingFamily == 1 && channelCount <= maxOpusChannelCount && len(record) >= mappingOffset+channelCount:
		box.StreamCount, box.CoupledCount = record[familyOffset+1], record[familyOffset+2]
		box.ChannelMapping = record[mappingOffset:][:channelCount]
	case box.ChannelMappingFamily != 0 || channelCount > 2:
		return format, newRefusal("the Opus audio has %d channels in mapping family %d, expected a layout of speakers",
			channelCount, box.ChannelMappingFamily)
	}
	c.plan.StreamCount = box.StreamCount
	format.codec, format.channelCount = "opus", channelCount
	format.addTo = func(track *mp4.TrakBox) error {
		track.Mdia.Minf.Stbl.Stsd.AddChild(mp4.CreateAudioSampleEntryBox("Opus", uint16(channelCount), 16, opusSampleRate, box))
		return nil
	}
	return format, nil
}

// countOpusSamples returns the duration of packet, which has at least two bytes (RFC 6716, section 3.1).
func countOpusSamples(packet []byte) int64 {
	const firstHybrid, firstCELT = 12, 16
	configuration := packet[0] >> 3
	frameSamples := int64(120) << (configuration & 3)
	if configuration < firstHybrid {
		frameSamples = [...]int64{480, 960, 1920, 2880}[configuration&3]
	} else if configuration < firstCELT {
		frameSamples = 480 << (configuration & 1)
	}
	return frameSamples * [...]int64{1, 2, 2, int64(packet[1] & 0x3F)}[packet[0]&3]
}

// checkFrames skips the last of frames, because an encoder can shorten the last packet of a stream.
func (c opusCodec) checkFrames(frames []audioframes.Frame) error {
	for _, frame := range frames[:max(len(frames)-1, 0)] {
		if len(bytes.TrimRight(frame.Data, "\x00")) > 1 && countOpusSamples(frame.Data) != c.audio.FrameStep {
			return newRefusal("%w: Opus packet %d has %d samples, expected %d",
				media.ErrNeedsEncode, frame.GetNumber(c.audio.FrameStep), countOpusSamples(frame.Data), c.audio.FrameStep)
		}
	}
	return nil
}

// buildSilentFrame returns, for each stream, a packet of equal CELT frames with the silence flag.
func (c opusCodec) buildSilentFrame() []byte {
	const tableOfContents, silence = 31<<3 | 3, "\xFF\xFE"
	frameCount := int(c.audio.FrameStep / opusFrameSamples)
	frames := bytes.Repeat([]byte(silence), frameCount)
	// The packets of all streams but the last state the size of their frames.
	delimited := append([]byte{tableOfContents, byte(frameCount), byte(len(silence))}, frames...)
	packet := bytes.Repeat(delimited, max(int(c.plan.StreamCount)-1, 0))
	return append(append(packet, tableOfContents, byte(frameCount)), frames...)
}
