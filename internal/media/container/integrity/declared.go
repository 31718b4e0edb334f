package integrity

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mxf"
	"github.com/dimora/playhead/internal/source"
)

// headerBytes covers the fields that this package reads from the start of a file or of a unit.
const headerBytes = 64

// readHeader returns headerBytes at offset, with zeros beyond the end of the source.
func readHeader(reader *container.Reader, offset int64) (header [headerBytes]byte, _ error) {
	if offset < 0 || offset >= reader.Size() {
		return header, nil
	}
	data, err := reader.ReadAtMost(offset, headerBytes)
	copy(header[:], data)
	return header, err
}

func parseLittleEndian32(field []byte) int64 { return int64(binary.LittleEndian.Uint32(field)) }
func parseBigEndian32(field []byte) int64    { return int64(binary.BigEndian.Uint32(field)) }

// parseSize64 returns 0 for a value that no file reaches.
func parseSize64(order binary.ByteOrder, field []byte) int64 {
	if size := order.Uint64(field); size < 1<<50 {
		return int64(size)
	}
	return 0
}

// computeChunkEnd returns 0 if size is one of the placeholders that muxers write into a pipe, or at the start of a capture.
func computeChunkEnd(start, size int64) int64 {
	if size == 0 || size >= 0x7F000000 && size <= 0x7F001000 || size >= 0x7FFF0000 && size <= 0x80001000 || size >= 0xFFFF0000 {
		return 0
	}
	return start + size
}

// FindDeclaredSize returns the size that a source has at least according to its header, or 0. It omits Matroska and MP4.
func FindDeclaredSize(reader *container.Reader) (int64, error) {
	const chunkHeaderBytes = 8
	header, err := readHeader(reader, 0)
	switch signature := string(header[:4]); {
	case err != nil:
		return 0, err
	case signature == "RIFF" && slices.Contains([]string{"AVI ", "WAVE"}, string(header[8:12])):
		return findRIFFEnd(reader)
	case signature == "RF64" || signature == "BW64":
		return parseSize64(binary.LittleEndian, header[20:]), nil
	case signature == "riff": // Wave64.
		return parseSize64(binary.LittleEndian, header[16:]), nil
	case signature == "FORM" && string(header[8:11]) == "AIF":
		return computeChunkEnd(chunkHeaderBytes, parseBigEndian32(header[4:])), nil
	case signature == ".snd":
		return computeChunkEnd(parseBigEndian32(header[4:]), parseBigEndian32(header[8:])), nil
	case signature == "caff":
		return findChunkEnd(reader, chunkHeaderBytes, "data", func(field []byte) int64 {
			return 12 + parseSize64(binary.BigEndian, field)
		})
	case signature == ".RMF":
		return findChunkEnd(reader, 0, "DATA", parseBigEndian32)
	case signature == asfHeaderPrefix:
		packets, _, err := findASFPackets(reader)
		return packets.End, err
	case mxf.HasSignature(header[:]):
		return mxf.ParseFooterOffset(header[:]), nil
	default:
		return 0, nil
	}
}

// findRIFFEnd includes the further RIFF chunks of an OpenDML file.
func findRIFFEnd(reader *container.Reader) (end int64, _ error) {
	for {
		header, err := readHeader(reader, end)
		next := computeChunkEnd(end+8, parseLittleEndian32(header[4:]))
		if err != nil || string(header[:4]) != "RIFF" {
			return end, err
		} else if end = next + next%2; next == 0 {
			return 0, nil
		}
	}
}

// findChunkEnd returns the end of the first chunk with name from offset on. parseSize takes what follows the name of a chunk.
func findChunkEnd(reader *container.Reader, offset int64, name string, parseSize func([]byte) int64) (int64, error) {
	const maxChunkCount = 256
	for range maxChunkCount {
		header, err := readHeader(reader, offset)
		if offset += parseSize(header[4:]); err != nil || string(header[:4]) == name {
			return offset, err
		}
	}
	return 0, nil
}

// findMP3Size returns the end that the Xing header before the first packet states, or 0.
func findMP3Size(reader *container.Reader, firstPacketOffset int64) (int64, error) {
	const maxFrameBytes, maxTagOffset, hasFramesAndBytes = 2881, 36, 3
	start := max(firstPacketOffset-maxFrameBytes, 0)
	frame, err := reader.ReadAtMost(start, max(firstPacketOffset-start, 0))
	position := max(bytes.LastIndex(frame, []byte("Xing\x00\x00\x00")), bytes.LastIndex(frame, []byte("Info\x00\x00\x00")))
	if err != nil || position < 0 || position+16 > len(frame) || frame[position+7]&hasFramesAndBytes != hasFramesAndBytes {
		return 0, err
	}
	// Some encoders count the ID3 tag, so a size that fits the whole file is right.
	size := parseBigEndian32(frame[position+12:])
	if size == 0 || size <= reader.Size() && size >= reader.Size()-maxSizeError {
		return size, nil
	}
	return max(start+int64(position)-maxTagOffset, 0) + size, nil
}

// checkMovie finds the cause for which an MP4 file has media data, but no complete moov box. A HEIF image has a meta box instead.
func (c *checker) checkMovie() error {
	hasData := false
	for offset := int64(0); ; {
		header, err := readHeader(c.reader, offset)
		name, size := string(header[4:8]), parseBigEndian32(header[:])
		if size == 1 {
			size = parseSize64(binary.BigEndian, header[8:])
		}
		switch hasData = hasData || name == "mdat"; {
		case err != nil || offset == 0 && !slices.Contains([]string{"ftyp", "wide", "mdat"}, name) || name == "meta" || name == "moof":
			return err
		case offset+size > c.reader.Size() && (name == "mdat" || name == "moov"):
			c.markTruncated(offset + size)
			return nil
		case name == "moov":
			return nil
		case size < 8:
			if hasData {
				missing := source.Range{Start: min(offset, c.reader.Size()), End: max(offset+1, c.reader.Size())}
				c.damage = append(c.damage, Damage{missing, "the moov box is missing"})
			}
			return nil
		}
		offset += size
	}
}
