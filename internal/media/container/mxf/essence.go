// Package mxf reads the KLV packets of MXF files (SMPTE ST 377-1).
package mxf

import (
	"bytes"
	"encoding/binary"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

const (
	keyBytes = 16
	// maxLengthBytes is the size of the longest BER length.
	maxLengthBytes = 9
	// soundItemType is byte 12 of the key of a sound element, other than that of D-10, which interleaves AES3 subframes.
	soundItemType = 0x16
)

var (
	labelPrefix = []byte{0x06, 0x0E, 0x2B, 0x34}
	// essenceInfixes are bytes 8 to 11 of the key of an essence element: in the generic container, and as Avid writes it.
	essenceInfixes = [][]byte{{0x0D, 0x01, 0x03, 0x01}, {0x0E, 0x04, 0x03, 0x01}}
	// footerInfix is bytes 8 to 13 of the key of a footer partition.
	footerInfix = []byte{0x0D, 0x01, 0x02, 0x01, 0x01, 0x04}
	// pictureItemTypes are byte 12 of that key, for the picture and the compound item.
	pictureItemTypes = []byte{0x05, 0x15, 0x18}
)

// Element is the value of an essence element of picture or sound.
type Element struct {
	source.Range
	KeyOffset   int64
	TrackNumber uint32
	IsPicture   bool
}

func isEssenceKey(key []byte) bool {
	return key[4] == 0x01 && key[5] == 0x02 && (key[12] == soundItemType || bytes.IndexByte(pictureItemTypes, key[12]) >= 0) &&
		(bytes.Equal(key[8:12], essenceInfixes[0]) || bytes.Equal(key[8:12], essenceInfixes[1]))
}

// HasSignature reports whether head, the start of a file, is that of MXF without a run-in.
func HasSignature(head []byte) bool { return bytes.HasPrefix(head, labelPrefix) }

// ParseFooterOffset returns the offset of the footer partition that the start of a file states, or 0. head has 64 bytes.
func ParseFooterOffset(head []byte) int64 {
	const fieldOffset, fieldBytes = 24, 8
	_, size := parseLength(head[keyBytes:][:maxLengthBytes])
	return int64(container.ParseUint(head[keyBytes+size+fieldOffset:][:fieldBytes]) % (1 << 62))
}

// parseLength returns the value of the BER length at the start of data, and its size, which is 0 if it is invalid.
func parseLength(data []byte) (length int64, size int) {
	if data[0] < 0x80 {
		return int64(data[0]), 1
	} else if size = 1 + int(data[0]&0x7F); size > len(data) || container.ParseUint(data[1:size]) >= 1<<62 {
		return 0, 0
	}
	return int64(container.ParseUint(data[1:size])), size
}

// ScanEssence calls visit with each element that starts in scanned. Clip wrapping puts all frames into one.
// After malformed bytes, it passes their range to visitGap, and resumes at the next element.
// A gap can reach the end of the source, unless it follows the footer.
func ScanEssence(reader *container.Reader, scanned source.Range, visit func(Element) error, visitGap func(source.Range)) error {
	hasFooter := false
	for offset := scanned.Start; offset+keyBytes < scanned.End; {
		data, err := reader.ReadAtMost(offset, keyBytes+maxLengthBytes)
		if err != nil {
			return err
		}
		length, size := parseLength(data[keyBytes:])
		value := source.Range{Start: offset + keyBytes + int64(size)}
		if value.End = min(value.Start+length, reader.Size()); size == 0 || !bytes.HasPrefix(data, labelPrefix) {
			value.End, err = reader.FindSignature(offset+1, reader.Size(), labelPrefix, keyBytes, isEssenceKey)
			if offset > 0 && (value.End < reader.Size() || !hasFooter) { // A run-in can precede the first partition.
				visitGap(source.Range{Start: offset, End: value.End})
			}
		} else if isEssenceKey(data) && value.Length() > 0 {
			err = visit(Element{value, offset, binary.BigEndian.Uint32(data[12:]), data[12] != soundItemType})
		} else {
			hasFooter = hasFooter || bytes.HasPrefix(data[8:], footerInfix)
		}
		if offset = value.End; err != nil {
			return err
		}
	}
	return nil
}
