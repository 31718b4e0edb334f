package subtitles

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"
)

// Values of probe.Stream.Codec that need special treatment.
const (
	// CodecText has only the cue text in each packet.
	CodecText = "text"
	// CodecCEA608 is stateful, so DecodePacket does not apply.
	CodecCEA608 = "eia_608"
)

// IsSupportedCodec reports whether embedded subtitles of codec can become WebVTT.
func IsSupportedCodec(codec string) bool {
	return slices.Contains([]string{"subrip", "ass", "ssa", "webvtt", "wvtt", "mov_text", CodecText, CodecCEA608}, codec)
}

// DecodePacket returns the Cue.Text of an embedded subtitle packet. codec is probe.Stream.Codec.
func DecodePacket(codec string, packet []byte) (text string, err error) {
	convert := convertSubRipText
	switch codec {
	case "mov_text":
		if len(packet) < 2 {
			return "", nil
		}
		end := min(2+int(binary.BigEndian.Uint16(packet)), len(packet))
		packet = addStyleTags(packet[2:end], findStyleRecords(packet[end:]))
	case "ass", "ssa":
		const leadingFieldCount = 8
		packet, convert = skipFields(packet, ",", leadingFieldCount), convertEventText
	case "webvtt":
		packet, convert = skipFields(packet, "\n", 2), convertWebVTTText // The identifier and the settings come first.
	case CodecText:
		convert = convertWebVTTText
	case "wvtt":
		convert = convertWebVTTText
		if packet, err = joinCueBoxes(packet); err != nil {
			return "", err
		}
	}
	text, err = decodeUnicode(packet)
	return convert(text), err
}

func skipFields(packet []byte, separator string, count int) []byte {
	fields := bytes.SplitN(packet, []byte(separator), count+1)
	return fields[len(fields)-1]
}

// joinCueBoxes returns the payloads of a WebVTT sample of MP4 (ISO/IEC 14496-30).
func joinCueBoxes(sample []byte) (text []byte, err error) {
	for reader := bits.NewFixedSliceReader(sample); reader.NrRemainingBytes() > 0; {
		header, err := mp4.DecodeHeaderSR(reader)
		payloadSize := header.Size - uint64(header.Hdrlen)
		if err != nil || payloadSize > uint64(reader.NrRemainingBytes()) {
			return nil, errors.New("a box of the WebVTT sample is truncated")
		}
		if header.Name == "payl" {
			text = append(append(text, reader.ReadBytes(int(payloadSize))...), '\n')
		} else if header.Name != "vttc" {
			reader.SkipBytes(int(payloadSize))
		}
	}
	return text, nil
}
