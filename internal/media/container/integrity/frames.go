package integrity

import (
	"bytes"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// A run of zeros that is longer than these is neither a part of a frame of such a codec, nor the padding of a tag.
const smallFrameZeroBytes, largeFrameZeroBytes = 32 << 10, 128 << 10

var (
	smallFrameCodecs = []string{"mp2", "mp3", "aac", "ac3", "eac3", "vorbis", "opus"}
	largeFrameCodecs = []string{"flac", "dts", "h264", "hevc", "mpeg4", "vp8", "vp9", "av1", "theora", "mjpeg", "png"}
)

const apeSignature, apeHeaderBytes, id3HeaderBytes = "APETAGEX", 32, 10

// findTagEnd returns the offset in data at which an ID3v2 or APEv2 tag ends whose header lies in data, or 0.
func findTagEnd(data []byte) int64 {
	const apeSizeOffset, apeFlagsOffset, isHeaderFlag = 12, 23, 0x20
	if start := bytes.Index(data, []byte("ID3")); start >= 0 && start+id3HeaderBytes <= len(data) {
		if header := data[start:]; header[3] >= 2 && header[3] <= 4 && header[4] == 0 && header[5]&0x0F == 0 {
			if size, isValid := container.ParseID3Size(header); isValid {
				return int64(start) + size
			}
		}
	}
	start := bytes.Index(data, []byte(apeSignature))
	if start >= 0 && start+apeHeaderBytes <= len(data) && data[start+apeFlagsOffset]&isHeaderFlag != 0 {
		return int64(start) + parseLittleEndian32(data[start+apeSizeOffset:]) // It stops at the footer, which can precede another tag.
	}
	return 0
}

// findZeroRuns marks the long runs of zeros from the first packet on and outside tags, unless a stream can hold some.
func (c *checker) findZeroRuns(description *media.Description) error {
	const blockBytes = 512
	minBytes, start, size := int64(smallFrameZeroBytes), c.reader.Size(), c.reader.Size()
	for _, stream := range description.ListMediaStreams() {
		if start = min(start, max(stream.FirstPacketOffset, 0)); slices.Contains(largeFrameCodecs, stream.Codec) {
			minBytes = largeFrameZeroBytes
		} else if !slices.Contains(smallFrameCodecs, stream.Codec) {
			return nil
		}
	}
	zeros := make([]byte, blockBytes)
	for offset := start; offset < size; offset += blockBytes {
		window, err := c.reader.ReadAtMost(offset, blockBytes+apeHeaderBytes)
		block := window[:min(blockBytes, len(window))]
		switch {
		case err != nil:
			return err
		case bytes.HasPrefix(zeros, block):
			continue
		case offset-start >= minBytes:
			c.markGap(source.Range{Start: start, End: offset}, CauseZeros)
		}
		start = min(offset+max(int64(len(block)), findTagEnd(window)), size)
		offset = start - blockBytes
	}
	c.markGap(source.Range{Start: start, End: size}, CauseZeros)
	return nil
}

// IsFLACTruncated needs Stream.End. A stream copy keeps the duration of its input in the header, but ends with a whole frame.
func IsFLACTruncated(reader *container.Reader, description *media.Description) (bool, error) {
	const maxShortfall, maxFrameBytes, id3Bytes, polynomial = 250 * time.Millisecond, 256 << 10, 128, 0x8005
	if description.Format != "flac" || description.Audio[0].End+maxShortfall >= description.Start+description.DeclaredDuration {
		return false, nil
	}
	tail, err := reader.ReadAtMost(max(reader.Size()-maxFrameBytes, 0), maxFrameBytes)
	if err != nil {
		return false, err
	} else if len(tail) > id3Bytes && bytes.HasPrefix(tail[len(tail)-id3Bytes:], []byte("TAG")) {
		tail = tail[:len(tail)-id3Bytes]
	}
	tail, _, _ = bytes.Cut(tail, []byte(apeSignature))
	// The CRC-16 of a whole frame, with its checksum, is 0. This runs it backwards, and stops at the first sync code that has that.
	var checksum uint16
	for index, octet := range slices.Backward(tail) {
		for range 8 {
			checksum = (checksum^checksum&1*polynomial)>>1 | checksum<<15
		}
		if checksum ^= uint16(octet) << 8; checksum == 0 && octet == 0xFF && index+1 < len(tail) && tail[index+1]&0xFE == 0xF8 {
			return false, nil
		}
	}
	return true, nil
}
