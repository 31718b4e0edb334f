package joined

import "github.com/dimora/playhead/internal/media/container"

const (
	adtsHeaderBytes = 7
	// minADTSFrameCount consecutive frames distinguish a stream from a tag or damage that resembles a frame.
	minADTSFrameCount = 4
)

// FindADTSPassages splits an AAC stream wherever its sample rate changes, because ffmpeg times all frames by the first rate.
func FindADTSPassages(reader *container.Reader) ([]container.Passage, error) {
	var offsets []int64
	// The latest runCount frames, from runOffset on, are adjacent and have the sampling_frequency_index runRate.
	rate, runRate, runCount, runOffset := -1, 0, 0, int64(0)
	for offset := int64(0); offset+adtsHeaderBytes <= reader.Size(); {
		header, err := reader.ReadRange(offset, adtsHeaderBytes)
		if err != nil {
			return nil, err
		}
		frameRate, frameBytes := int(header[2]>>2&0x0F), int64(container.ParseUint(header[3:6])>>5&0x1FFF)
		if header[0] != 0xFF || header[1]&0xF6 != 0xF0 || frameBytes < adtsHeaderBytes {
			offset, runCount = offset+1, 0
			continue
		}
		if runCount++; runCount == 1 || frameRate != runRate {
			runRate, runCount, runOffset = frameRate, 1, offset
		}
		if offset += frameBytes; runCount == minADTSFrameCount {
			if rate >= 0 && runRate != rate {
				offsets = append(offsets, runOffset)
			}
			rate = runRate
		}
	}
	return container.SplitAt(offsets, reader.Size()), nil
}
