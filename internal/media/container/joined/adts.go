package joined

import "github.com/dimora/playhead/internal/media/container"

const (
	adtsHeaderBytes, id3HeaderBytes = 7, 10
	// minADTSFrameCount consecutive frames distinguish a stream from a tag or damage that resembles a frame.
	minADTSFrameCount = 4
)

// adtsFrame is one frame of an AAC stream.
type adtsFrame struct {
	offset int64
	// rate is the sampling_frequency_index.
	rate int
	// isAdjacent means that the frame before it ends at offset.
	isAdjacent bool
}

// scanADTSFrames calls visit for each frame, until it returns false. It skips ID3 tags and other bytes between frames.
func scanADTSFrames(reader *container.Reader, visit func(adtsFrame) bool) error {
	for offset, frameEnd := int64(0), int64(-1); offset+id3HeaderBytes <= reader.Size(); {
		header, err := reader.ReadRange(offset, id3HeaderBytes)
		tagBytes, isTag := container.ParseID3Size(header)
		if err != nil {
			return err
		}
		switch frameBytes := int64(container.ParseUint(header[3:6]) >> 5 & 0x1FFF); {
		case isTag:
			offset += tagBytes
		case header[0] != 0xFF || header[1]&0xF6 != 0xF0 || frameBytes < adtsHeaderBytes:
			offset++
		case !visit(adtsFrame{offset: offset, rate: int(header[2] >> 2 & 0x0F), isAdjacent: offset == frameEnd}):
			return nil
		default:
			offset, frameEnd = offset+frameBytes, offset+frameBytes
		}
	}
	return nil
}

// FindADTSPassages splits an AAC stream wherever its sample rate changes, because ffmpeg times all frames by the first rate.
func FindADTSPassages(reader *container.Reader) ([]container.Passage, error) {
	var offsets []int64
	// The latest runCount frames, from first on, are adjacent and have one rate.
	var first adtsFrame
	rate, runCount := -1, 0
	err := scanADTSFrames(reader, func(frame adtsFrame) bool {
		if runCount++; !frame.isAdjacent || frame.rate != first.rate {
			first, runCount = frame, 1
		}
		if runCount == minADTSFrameCount {
			if rate >= 0 && first.rate != rate {
				offsets = append(offsets, first.offset)
			}
			rate = first.rate
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	return container.SplitAt(offsets, reader.Size()), nil
}

// HasADTSGap reports whether other bytes lie between two runs of frames. ffmpeg then seeks into the middle of a frame.
func HasADTSGap(reader *container.Reader) (bool, error) {
	runCount, longRunCount := 0, 0
	err := scanADTSFrames(reader, func(frame adtsFrame) bool {
		if runCount++; !frame.isAdjacent {
			runCount = 1
		} else if runCount == minADTSFrameCount {
			longRunCount++
		}
		return longRunCount < 2
	})
	return longRunCount >= 2, err
}

// FindADTSFrame returns the offset and the index of the frame at maxIndex, or of the last frame if there are fewer.
func FindADTSFrame(reader *container.Reader, maxIndex int64) (offset, index int64, _ error) {
	index = -1
	err := scanADTSFrames(reader, func(frame adtsFrame) bool {
		offset, index = frame.offset, index+1
		return index < maxIndex
	})
	return offset, max(index, 0), err
}
