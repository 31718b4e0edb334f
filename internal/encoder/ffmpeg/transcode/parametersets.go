package transcode

import (
	"bytes"
	"math/big"

	"github.com/Eyevinn/mp4ff/bits"

	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/segment"
)

const macroblockSize = 16

// level is a row of table A-1 of ITU-T H.264. Sizes count macroblocks.
type level struct {
	idc                                         uint
	maxMacroblockRate, maxFrameSize, maxDPBSize int
	// The High profile allows 1250 bits for each unit.
	maxBitRateUnits, maxCPBUnits int
	// log2MotionVectorRange counts quarter samples.
	log2MotionVectorRange uint
}

// levels covers the bit rates, sizes and frame rates of the ladder.
var levels = []level{
	{13, 11880, 396, 2376, 768, 2000, 9},
	{21, 19800, 792, 4752, 4000, 4000, 10},
	{22, 20250, 1620, 8100, 4000, 4000, 10},
	{30, 40500, 1620, 8100, 10000, 10000, 10},
	{31, 108000, 3600, 18000, 14000, 14000, 11},
	{32, 216000, 5120, 20480, 20000, 20000, 11},
	{40, 245760, 8192, 32768, 20000, 25000, 11},
	{42, 522240, 8704, 34816, 50000, 62500, 11},
}

// SetVideoInit sets the codec and init segment of a rendition. It writes the
// parameter sets that x264 does, because asking x264 takes 150 ms for each rendition.
func SetVideoInit(track *segment.TrackInfo, hasBFrames bool) (err error) {
	// CABAC, one reference, weighted prediction and the 8x8 transform. B-frames add implicit weights.
	pps := []byte{0x68, 0xef, 0x3c, 0xb0}
	if hasBFrames {
		pps[2] |= 0x80
	}
	clock := fmp4.NewVideoClock(track.FrameRate, hasBFrames)
	track.InitSegment, track.Codec, err = fmp4.BuildAVCInit(clock, buildSPS(track, uint(clock.ReorderDelay)), [][]byte{pps})
	return err
}

// computeBufferBits returns the size of the rate control buffer of a rendition.
func computeBufferBits(track *segment.TrackInfo) int {
	return int(segment.RateBufferDuration.Seconds() * float64(track.BitsPerSecond))
}

// selectLevel returns the lowest level that allows track, whose frames have width by height macroblocks.
func selectLevel(track *segment.TrackInfo, width, height, referenceCount int) (selected level) {
	const bitsPerUnit = 1250
	size, longerSide := width*height, max(width, height)
	for _, selected = range levels {
		if size <= selected.maxFrameSize && longerSide*longerSide <= 8*selected.maxFrameSize &&
			size*referenceCount <= selected.maxDPBSize &&
			int64(size)*track.FrameRate.Frames/track.FrameRate.Seconds <= int64(selected.maxMacroblockRate) &&
			track.BitsPerSecond <= selected.maxBitRateUnits*bitsPerUnit && computeBufferBits(track) <= selected.maxCPBUnits*bitsPerUnit {
			break
		}
	}
	return selected
}

// buildSPS returns the NAL unit of section 7.3.2.1.1 of ITU-T H.264.
func buildSPS(track *segment.TrackInfo, reorderDepth uint) []byte {
	width, height := (track.Width+macroblockSize-1)/macroblockSize, (track.Height+macroblockSize-1)/macroblockSize
	referenceCount := max(2*reorderDepth, 1)
	level := selectLevel(track, width, height, int(referenceCount))
	var unit bytes.Buffer
	writer := bits.NewEBSPWriter(&unit)
	writeCodes := func(values ...uint) {
		for _, value := range values {
			writer.WriteExpGolomb(value)
		}
	}
	writer.Write(0x67_64_00, 24) // An SPS of the High profile, without constraint flags.
	writer.Write(level.idc, 8)
	writeCodes(0, 1, 0, 0) // The ID, and 4:2:0 with 8 bits.
	writer.Write(0b00, 2)  // No lossless mode or scaling matrix.
	if reorderDepth > 0 {
		writeCodes(0, 0, 2) // frame_num has 4 bits, and the picture order count has 6.
	} else {
		writeCodes(0, 2) // The picture order follows frame_num.
	}
	writeCodes(referenceCount)
	writer.Write(0, 1) // No gaps in frame_num.
	writeCodes(uint(width-1), uint(height-1))
	writer.Write(0b11, 2) // Frames only, and direct_8x8_inference_flag.
	if right, bottom := width*macroblockSize-track.Width, height*macroblockSize-track.Height; right+bottom > 0 {
		writer.Write(1, 1)
		writeCodes(0, uint(right/2), 0, uint(bottom/2))
	} else {
		writer.Write(0, 1)
	}
	writer.Write(0b1_1_00000001_0, 11) // The VUI: square pixels, without overscan information.
	writer.Write(0b1_101_0_1, 6)       // An unspecified video format with limited range.
	writer.Write(0x01_01_01, 24)       // BT.709 primaries, transfer and matrix.
	writer.Write(0b0_1, 2)             // No chroma location. The timing counts fields.
	rate := big.NewRat(track.FrameRate.Frames, track.FrameRate.Seconds)
	writer.Write(uint(rate.Denom().Int64()), 32)
	writer.Write(uint(2*rate.Num().Int64()), 32)
	writer.Write(0b0000_11, 6) // No fixed rate, HRD or pic_struct. Bitstream restrictions follow.
	writeCodes(0, 0, level.log2MotionVectorRange, level.log2MotionVectorRange, reorderDepth, referenceCount)
	writer.WriteRbspTrailingBits()
	return unit.Bytes()
}
