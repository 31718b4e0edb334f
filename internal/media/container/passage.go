package container

import (
	"bytes"

	"github.com/dimora/playhead/internal/source"
)

// signatureBytes is the size of the largest read of FindSignature.
const signatureBytes = 1 << 20

// Passage holds the byte ranges that make up one of several recordings in a source, as a file of its own.
type Passage []source.Range

// CountBytes returns the size of the passage.
func (p Passage) CountBytes() (size int64) {
	for _, current := range p {
		size += current.Length()
	}
	return size
}

// FindSourceOffset converts an offset within the passage to one of the source.
func (p Passage) FindSourceOffset(offset int64) int64 {
	for len(p) > 1 && offset >= p[0].Length() {
		p, offset = p[1:], offset-p[0].Length()
	}
	return p[0].Start + offset
}

// Padding replaces a range of a source with Header and zeros, an element that demuxers skip. Its JSON form is stored.
type Padding struct {
	source.Range
	Header []byte
}

// Resumption turns the packets after an unreadable range into a file. Containers with absolute offsets need Padding.
type Resumption struct {
	Ranges  Passage
	Padding Padding
}

// SplitAt returns the passages of a source of size bytes in which another starts at each of offsets, or nil without offsets.
func SplitAt(offsets []int64, size int64) (passages []Passage) {
	if len(offsets) == 0 {
		return nil
	}
	start := int64(0)
	for _, end := range append(offsets, size) {
		passages, start = append(passages, Passage{{Start: start, End: end}}), end
	}
	return passages
}

// FindSignature returns the first offset in [start, end) at which the source has signature, or end. isValid gets
// the next contextBytes from there, unless the source has fewer, and rejects packet data that holds signature.
func (r *Reader) FindSignature(start, end int64, signature []byte, contextBytes int, isValid func([]byte) bool) (int64, error) {
	for offset, size := start, int64(PacketPrefixBytes); offset < end; offset, size = offset+size, min(4*size, signatureBytes) {
		data, err := r.ReadAtMost(offset, min(size, end-offset)+int64(contextBytes))
		if err != nil {
			return 0, err
		}
		for position := 0; ; position++ {
			distance := bytes.Index(data[position:], signature)
			if position += distance; distance < 0 || position+contextBytes > len(data) {
				break
			} else if isValid(data[position:][:contextBytes]) {
				return min(offset+int64(position), end), nil
			}
		}
	}
	return end, nil
}
