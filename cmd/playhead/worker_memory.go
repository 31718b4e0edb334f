package main

import (
	"math"

	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/memory"
)

// maxWorkerBytes is the memory of a worker without its encoders, when its default caches and queues are full.
// Under a limit of 1 GiB or more they shrink to at most half of it.
const maxWorkerBytes = 768 << 20

// bytesPerSlot is the memory of a running and a suspended encode.
const bytesPerSlot = 2 * ffmpeg.BytesPerProcess

// computeEncoderBytes returns ffmpeg.Config.MaxResidentBytes.
func computeEncoderBytes(limit memory.Limit) int64 {
	if limit == math.MaxInt64 {
		return 0
	}
	return int64(limit) - limit.FitSize(maxWorkerBytes, 2)
}

// computeDefaultSlots returns the number of encodes that the cores and the memory limit allow.
// A worker can suspend one encode more than it has slots.
func computeDefaultSlots() int {
	if encoderBytes := computeEncoderBytes(memory.ReadLimit()); encoderBytes > 0 {
		return max(min(countCores(), int((encoderBytes-ffmpeg.BytesPerProcess)/bytesPerSlot)), 1)
	}
	return countCores()
}
