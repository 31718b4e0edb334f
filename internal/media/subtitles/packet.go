package subtitles

import (
	"bytes"
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"unicode/utf8"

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

// leadingFieldCount is the number of fields before the text of a SubStation Alpha packet.
const leadingFieldCount = 8

// NeedsNeighbors reports whether packets beyond neighbors can change the result of DecodePacket for packet.
func NeedsNeighbors(codec string, packet []byte, neighbors ...[]byte) bool {
	text, markup, err := extractText(codec, packet)
	if err != nil {
		text = string(packet) // DecodeLegacyPacket may decode it.
	}
	return markup != nil && ambiguousCode.MatchString(text) && !isLiteral(text) &&
		!slices.ContainsFunc(slices.Concat(neighbors, [][]byte{packet}), func(other []byte) bool {
			text, _, _ := extractText(codec, other)
			return hasUnambiguousCode(text)
		})
}

// DecodePacket returns the Cue.Text of an embedded subtitle packet. codec is probe.Stream.Codec.
// neighbors are the packets around it, which show whether its stream uses the codes of SubStation Alpha.
func DecodePacket(codec string, packet []byte, neighbors ...[]byte) (string, error) {
	text, markup, err := extractText(codec, packet)
	texts := []string{text}
	for _, neighbor := range neighbors {
		if other, _, _ := extractText(codec, neighbor); other != "" && other != text {
			texts = append(texts, other)
		}
	}
	return convertCues(markup, texts...)[0], err
}

// extractText returns the text of packet, which is empty after an error, and its markup for convertCues.
func extractText(codec string, packet []byte) (text string, markup *regexp.Regexp, err error) {
	markup = subRipMarkup
	switch codec {
	case "mov_text":
		if len(packet) < 2 {
			return "", markup, nil
		}
		end := min(2+int(binary.BigEndian.Uint16(packet)), len(packet))
		packet = addStyleTags(packet[2:end], findStyleRecords(packet[end:]))
	case "ass", "ssa":
		packet, markup = skipFields(packet, ",", leadingFieldCount), nil
	case "webvtt":
		packet, markup = skipFields(packet, "\n", 2), webVTTMarkup // The identifier and the settings come first.
	case CodecText:
		markup = webVTTMarkup
	case "wvtt":
		markup = webVTTMarkup
		if packet, err = joinCueBoxes(packet); err != nil {
			return "", markup, err
		}
	}
	text, err = decodeUnicode(packet)
	return text, markup, err
}

// DecodeLegacyPacket is DecodePacket for a packet that is not UTF-8, because it has other bytes after a terminator, or
// because of its encoding. sample holds the packets around it as lines, and language is that of their stream, or empty.
func DecodeLegacyPacket(codec string, packet, sample []byte, language string, neighbors ...[]byte) (string, error) {
	if codec == "mov_text" || codec == "wvtt" {
		return DecodePacket(codec, packet, neighbors...)
	}
	if packet, _, _ = bytes.Cut(packet, []byte{0}); !utf8.Valid(packet) {
		if detected := detectEncoding(sample, language); detected != nil {
			if decoded := convertToUTF8(packet, detected); !bytes.ContainsRune(decoded, utf8.RuneError) {
				packet = decoded
			}
		}
	}
	return DecodePacket(codec, packet, neighbors...)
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
