package mpeg

import (
	"bytes"
	"io"
	"slices"

	"github.com/dimora/playhead/internal/media"
)

const (
	// maxKeyframeBytes covers a keyframe and the other streams' packets within it.
	maxKeyframeBytes = 2 << 20
	// maxGOPBytes bounds the search for a keyframe.
	maxGOPBytes = 16 << 20
)

// sequenceHeader identifies the header that states the picture size and the colours of a codec.
type sequenceHeader struct {
	// codes holds the possible bytes after the start code prefix, and length covers the constant fields from there.
	codes  []byte
	length int
}

var sequenceHeaders = map[string]sequenceHeader{
	"h264": {[]byte{0x27, 0x47, 0x67}, 20}, "hevc": {[]byte{0x42}, 40}, "mpeg4": {[]byte{0x20}, 12}, "vc1": {[]byte{0x0F}, 8},
	"mpeg1video": {[]byte{sequenceCode}, 5}, "mpeg2video": {[]byte{sequenceCode}, 5},
}

// FindChangedKeyframe returns a section of source around the first keyframe after offset, or nil if there is none nearby.
// It also returns nil if that keyframe has the sequence header of the first one.
func FindChangedKeyframe(source *io.SectionReader, video *media.Video, offset int64) (*io.SectionReader, error) {
	_, first, err := findSequenceHeader(source, video.Codec, video.StartOffset)
	if err != nil {
		return nil, err
	}
	offset, current, err := findSequenceHeader(source, video.Codec, offset)
	if err != nil || current == nil || bytes.Equal(current, first) {
		return nil, err
	}
	start := max(offset-scanBytes, 0) // The bytes before the keyframe hold the program tables.
	return io.NewSectionReader(source, start, min(offset+maxKeyframeBytes, source.Size())-start), nil
}

// findSequenceHeader returns the offset and the first bytes of the first sequence header after start, or nil.
func findSequenceHeader(source *io.SectionReader, codec string, start int64) (int64, []byte, error) {
	header, isKnown := sequenceHeaders[codec]
	for offset := start; isKnown && offset < min(start+maxGOPBytes, source.Size()); offset += searchBytes {
		data, err := readRange(source, offset, offset+searchBytes+transportPacketBytes)
		if err != nil {
			return 0, nil, err
		}
		for _, rest, isFound := bytes.Cut(data, startCodePrefix); isFound && len(rest) >= header.length; {
			if slices.Contains(header.codes, rest[0]) {
				return offset + int64(len(data)-len(rest)), rest[:header.length], nil
			}
			_, rest, isFound = bytes.Cut(rest, startCodePrefix)
		}
	}
	return 0, nil, nil
}
