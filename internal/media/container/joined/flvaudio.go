package joined

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// aacHeaderBytes precede the frame in an audio tag.
	aacHeaderBytes = 2
	// interleaveMilliseconds is how far from the video of its time an audio tag is expected.
	interleaveMilliseconds = 1000
	// A search for a time ends within minSearchBytes, and a search for a tag after maxTagSearchBytes.
	minSearchBytes, maxTagSearchBytes = 128 << 10, 4 << 20
)

// FLVAudio implements audioframes.Index for the AAC of one passage of FLV.
type FLVAudio struct{}

// ReadFLVAudioConfiguration returns the first AudioSpecificConfig that starts before endOffset, or container.ErrUnsupported.
func ReadFLVAudioConfiguration(reader *container.Reader, endOffset int64) ([]byte, error) {
	for offset := int64(flvHeaderBytes); offset < endOffset; {
		tag, err := readTag(reader, offset)
		if offset = tag.End; tag.kind == 0 {
			return nil, cmp.Or(err, container.ErrUnsupported)
		} else if tag.kind == audioTag && tag.configuration != nil {
			return tag.configuration[1:], nil
		}
	}
	return nil, container.ErrUnsupported
}

// FindExcerpt fails with container.ErrUnsupported if the tags of timeRange are not consecutive.
func (FLVAudio) FindExcerpt(
	reader *container.Reader, _ container.PageLoader, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	start, end := timeRange.Start.Milliseconds(), timeRange.End.Milliseconds()
	offset, err := findEarlierTag(reader, timeRange.Stream, start-interleaveMilliseconds)
	excerpt := &container.Excerpt{Timescale: container.Timescale(time.Second / time.Millisecond)}
	for err == nil && offset < reader.Size() {
		var tag flvTag
		switch tag, err = readTag(reader, offset); {
		case tag.kind == 0:
			err = cmp.Or(err, container.ErrUnsupported)
		case tag.format == nil:
		case tag.milliseconds > end+interleaveMilliseconds, tag.kind == audioTag && tag.milliseconds > end:
			return excerpt, nil
		case tag.kind == audioTag:
			if tag.milliseconds <= start {
				excerpt.Samples = excerpt.Samples[:0]
			}
			payloadOffset := tag.Start + tagHeaderBytes + aacHeaderBytes
			excerpt.Samples = append(excerpt.Samples,
				container.Sample{Offset: payloadOffset, Size: tag.End - tagTrailerBytes - payloadOffset, PTS: tag.milliseconds})
		}
		offset = tag.End
	}
	return excerpt, err
}

// SplitFrames returns sample, which is one frame.
func (FLVAudio) SplitFrames(sample []byte) ([][]byte, error) { return [][]byte{sample}, nil }

// findEarlierTag interpolates the offset of a tag shortly before milliseconds, or returns that of the first tag.
func findEarlierTag(reader *container.Reader, stream *media.Stream, milliseconds int64) (int64, error) {
	const minShare = 1.0 / 16
	low, high, lowTime, highTime := int64(flvHeaderBytes), reader.Size(), stream.Start.Milliseconds(), stream.End.Milliseconds()
	for high-low > minSearchBytes && milliseconds-lowTime > interleaveMilliseconds {
		share := float64(milliseconds-interleaveMilliseconds/2-lowTime) / float64(max(highTime-lowTime, 1))
		offset := low + int64(float64(high-low)*min(max(share, minShare), 1-minShare))
		switch tag, err := findFrameTag(reader, offset); {
		case err != nil:
			return 0, err
		case tag.kind != 0 && tag.milliseconds <= milliseconds:
			low, lowTime = tag.Start, tag.milliseconds
		default:
			high, highTime = offset, cmp.Or(tag.milliseconds, highTime)
		}
	}
	return low, nil
}

// findFrameTag returns the first tag of a frame from offset on, or a zero tag.
func findFrameTag(reader *container.Reader, offset int64) (flvTag, error) {
	for end := min(offset+maxTagSearchBytes, reader.Size()); offset < end; offset++ {
		if isTag, err := startsTagSequence(reader, offset); err != nil {
			return flvTag{}, err
		} else if !isTag {
			continue
		} else if tag, err := readTag(reader, offset); err != nil || tag.format != nil {
			return tag, err
		}
	}
	return flvTag{}, nil
}
