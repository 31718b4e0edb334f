package mp4

import (
	"encoding/binary"
	"iter"
	"slices"
)

const (
	boxHeaderBytes    = 8
	maxBoxHeaderBytes = 16
	wordBytes         = 4
)

// box is the payload of a box. Boxes stay raw bytes, because the sample
// descriptions of any codec, QuickTime's included, must reach ffmpeg unchanged.
type box []byte

// getWord returns the 32-bit integer at index, or 0 past the end.
func (b box) getWord(index int64) int64 {
	if index >= int64(len(b)/wordBytes) {
		return 0
	}
	return int64(binary.BigEndian.Uint32(b[index*wordBytes:]))
}

func (b box) getDoubleWord(index int64) int64 { return b.getWord(index)<<32 | b.getWord(index+1) }

func (b box) getVersion() int64 { return b.getWord(0) >> 24 }

// getWordAfterTimes returns the field after the creation and modification times
// of a tkhd or mdhd box: the track ID or the timescale.
func (b box) getWordAfterTimes() int64 { return b.getWord(3 + 2*b.getVersion()) }

// parseBoxHeader parses the start of a box that can be up to maxSize bytes long. The type is empty if it is invalid.
func parseBoxHeader(header box, maxSize int64) (boxType string, headerSize, size int64) {
	headerSize, size = boxHeaderBytes, header.getWord(0)
	switch size {
	case 0:
		size = maxSize
	case 1:
		headerSize, size = maxBoxHeaderBytes, header.getDoubleWord(2)
	}
	if size < headerSize || size > maxSize {
		return "", 0, 0
	}
	return string(header[wordBytes:boxHeaderBytes]), headerSize, size
}

// listAllChildren iterates over the types and payloads of the children.
func (b box) listAllChildren() iter.Seq2[string, box] {
	return func(yield func(string, box) bool) {
		for rest := b; ; {
			boxType, headerSize, size := parseBoxHeader(rest, int64(len(rest)))
			if boxType == "" || !yield(boxType, rest[headerSize:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// listChildren iterates over the children of one type.
func (b box) listChildren(childType string) iter.Seq[box] {
	return func(yield func(box) bool) {
		for boxType, child := range b.listAllChildren() {
			if boxType == childType && !yield(child) {
				return
			}
		}
	}
}

// findBox returns the first descendant at path, or nil.
func (b box) findBox(path ...string) box {
	if len(path) == 0 {
		return b
	}
	for child := range b.listChildren(path[0]) {
		return child.findBox(path[1:]...)
	}
	return nil
}

func buildBox(boxType string, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	return slices.Concat(buildWords(int64(boxHeaderBytes+len(payload))), []byte(boxType), payload)
}

func buildWords(words ...int64) (data []byte) {
	for _, word := range words {
		data = binary.BigEndian.AppendUint32(data, uint32(word))
	}
	return data
}
