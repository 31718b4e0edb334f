package matroska

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"math/bits"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
)

// Element IDs of RFC 9559.
const (
	idEBML                 = 0x1A45DFA3
	idDocType              = 0x4282
	idSegment              = 0x18538067
	idSeekHead             = 0x114D9B74
	idSeek                 = 0x4DBB
	idSeekID               = 0x53AB
	idSeekPosition         = 0x53AC
	idInfo                 = 0x1549A966
	idTimestampScale       = 0x2AD7B1
	idMuxingApp            = 0x4D80
	idTracks               = 0x1654AE6B
	idTrackEntry           = 0xAE
	idTrackNumber          = 0xD7
	idTrackType            = 0x83
	idCodecID              = 0x86
	idCodecDelay           = 0x56AA
	idVideo                = 0xE0
	idPixelWidth           = 0xB0
	idPixelHeight          = 0xBA
	idPixelCropBottom      = 0x54AA
	idPixelCropTop         = 0x54BB
	idPixelCropLeft        = 0x54CC
	idPixelCropRight       = 0x54DD
	idDisplayWidth         = 0x54B0
	idDisplayHeight        = 0x54BA
	idDisplayUnit          = 0x54B2
	idAudio                = 0xE1
	idSamplingFrequency    = 0xB5
	idChannels             = 0x9F
	idBitDepth             = 0x6264
	idContentEncodings     = 0x6D80
	idContentEncoding      = 0x6240
	idContentEncodingScope = 0x5032
	idContentCompression   = 0x5034
	idContentCompAlgo      = 0x4254
	idContentCompSettings  = 0x4255
	idCueDuration          = 0xB2
	idCues                 = 0x1C53BB6B
	idCuePoint             = 0xBB
	idCueTime              = 0xB3
	idCueTrackPositions    = 0xB7
	idCueTrack             = 0xF7
	idCueClusterPosition   = 0xF1
	idCluster              = 0x1F43B675
	idTimestamp            = 0xE7
	idSimpleBlock          = 0xA3
	idBlockGroup           = 0xA0
	idBlock                = 0xA1
	idBlockDuration        = 0x9B
	idReferenceBlock       = 0xFB
	idCRC32                = 0xBF
)

const (
	maxHeaderBytes = 12
	unknownSize    = 1<<56 - 1
)

// parseVarint returns a variable-length integer without its marker bit, and its length, which is 0 if it is invalid.
func parseVarint(data []byte) (value int64, length int) {
	if len(data) == 0 || data[0] == 0 || bits.LeadingZeros8(data[0]) >= len(data) {
		return 0, 0
	}
	length = bits.LeadingZeros8(data[0]) + 1
	return int64(container.ParseUint(data[:length]) &^ (1 << (7 * length))), length
}

// header locates the payload of an element.
type header struct {
	id           uint64
	offset, size int64
}

func (h header) getEnd() int64 { return h.offset + h.size }

// parseHeader parses the header at the start of data, which lies at offset. The ID is 0 if it is invalid.
func parseHeader(data []byte, offset int64) header {
	_, idLength := parseVarint(data)
	size, sizeLength := parseVarint(data[idLength:])
	if idLength == 0 || sizeLength == 0 {
		return header{}
	}
	return header{id: container.ParseUint(data[:idLength]), offset: offset + int64(idLength+sizeLength), size: size}
}

func readHeader(reader *container.Reader, offset int64) (header, error) {
	data, err := reader.ReadAtMost(offset, maxHeaderBytes)
	parsed := parseHeader(data, offset)
	if err == nil && parsed.id == 0 {
		err = fmt.Errorf("%w: no EBML element at offset %d", container.ErrUnsupported, offset)
	}
	return parsed, err
}

// element is the payload of an element.
type element []byte

// listChildren iterates over the children with one ID.
func (e element) listChildren(id uint64) iter.Seq[element] {
	return func(yield func(element) bool) {
		for rest := e; ; {
			child := parseHeader(rest, 0)
			if child.id == 0 || child.getEnd() > int64(len(rest)) || child.id == id && !yield(rest[child.offset:child.getEnd()]) {
				return
			}
			rest = rest[child.getEnd():]
		}
	}
}

// removeChildren returns a copy of the element without the children that have one of ids.
func (e element) removeChildren(ids ...uint64) (kept element) {
	for {
		child := parseHeader(e, 0)
		if child.id == 0 || child.getEnd() > int64(len(e)) {
			return kept
		}
		if !slices.Contains(ids, child.id) {
			kept = append(kept, e[:child.getEnd()]...)
		}
		e = e[child.getEnd():]
	}
}

// findChild returns the first child with id, or nil.
func (e element) findChild(id uint64) element {
	for child := range e.listChildren(id) {
		return child
	}
	return nil
}

// hasValidChecksum reports whether the first child is the CRC-32 of the others.
func (e element) hasValidChecksum() bool {
	child := parseHeader(e, 0)
	return child.id == idCRC32 && child.size == crc32.Size && child.getEnd() <= int64(len(e)) &&
		binary.LittleEndian.Uint32(e[child.offset:]) == crc32.ChecksumIEEE(e[child.getEnd():])
}

// getInteger returns the value of the first child with id, or 0.
func (e element) getInteger(id uint64) int64 { return int64(container.ParseUint(e.findChild(id))) }

func buildInteger(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }

func buildVarint(value int64) []byte { return buildInteger(value | 1<<56) }

func buildElementHeader(id uint64, size int64) []byte {
	return append(buildInteger(int64(id))[bits.LeadingZeros64(id)/8:], buildVarint(size)...)
}

func buildElement(id uint64, payload []byte) []byte {
	return slices.Concat(buildElementHeader(id, int64(len(payload))), payload)
}
