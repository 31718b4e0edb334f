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

// findZeroRuns marks the long runs of zeros from the first packet on, unless a stream can hold some.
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
		block, err := c.reader.ReadAtMost(offset, blockBytes)
		switch {
		case err != nil:
			return err
		case bytes.HasPrefix(zeros, block):
			continue
		case offset-start >= minBytes:
			c.markGap(source.Range{Start: start, End: offset}, CauseZeros)
		}
		start = offset + int64(len(block))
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
