package transcode

import (
	"math"
	"slices"
)

const (
	// limiterCeiling is -1 dBFS, which leaves room for the overshoot of AAC.
	limiterCeiling = 0.89
	// limiterRadius is the number of packets on each side of a peak over which the gain is held, and then as many for its ramp.
	limiterRadius = 4
	// limiterMarginPacketCount is the number of packets on each side of a sample on which its gain depends.
	limiterMarginPacketCount = 2 * limiterRadius
)

// limitPeaks returns the interleaved stereo samples of whole packets, without limiterMarginPacketCount at each end,
// and with no peak above limiterCeiling. It has no state, so every job gives a sample the same gain.
func limitPeaks(samples []float32) []float32 {
	const packetLength, windowLength = 2 * samplesPerPacket, 2 * limiterRadius
	var peaks []float64
	for packet := range slices.Chunk(samples, packetLength) {
		peak := limiterCeiling
		for _, sample := range packet {
			if magnitude := math.Abs(float64(sample)); magnitude > peak { // That is false for NaN.
				peak = magnitude
			}
		}
		peaks = append(peaks, peak)
	}
	// Each window that is averaged for the boundary between two packets includes both.
	computeBoundaryGain := func(packetIndex int) (sum float64) {
		for start := packetIndex - windowLength + 1; start < packetIndex; start++ {
			sum += limiterCeiling / slices.Max(peaks[start:start+windowLength])
		}
		return sum / (windowLength - 1)
	}
	for index := limiterMarginPacketCount; index < len(peaks)-limiterMarginPacketCount; index++ {
		startGain, endGain := computeBoundaryGain(index), computeBoundaryGain(index+1)
		for offset := range packetLength {
			samples[index*packetLength+offset] *= float32(startGain + (endGain-startGain)*float64(offset/2)/samplesPerPacket)
		}
	}
	return samples[limiterMarginPacketCount*packetLength : len(samples)-limiterMarginPacketCount*packetLength]
}
