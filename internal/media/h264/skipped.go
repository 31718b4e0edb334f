package h264

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/bits"
)

// BuildSkippedSlice returns a P slice that repeats the previous frame, in the syntax that AddDefaultWeights takes.
// The initial QP of the PPS must be 26.
func BuildSkippedSlice(macroblockCount int) []byte {
	const skipContext, rangeBitCount = 13, 9 // That of mb_skip_flag at this QP, whose most probable bin is 1.
	var unit bytes.Buffer
	writer := bits.NewEBSPWriter(&unit)
	writer.Write(0x41, 8)                 // A slice of a reference picture.
	writer.Write(0b1_00110_1_0000, 11)    // The first macroblock, the type, the PPS and frame_num.
	writer.Write(0b000_1_1_111_11111, 13) // No flags, zero for five codes, and the alignment.
	// Most probable bins only shrink the range of the arithmetic coder, so all bits before the last range are zero.
	codeRange, context := uint(510), uint8(skipContext)
	shrinkRange := func(size uint8) {
		if codeRange -= uint(size); codeRange < 256 {
			codeRange *= 2
			writer.Write(0, 1)
		}
	}
	for index := range macroblockCount {
		if index > 0 {
			shrinkRange(2) // end_of_slice_flag
		}
		shrinkRange(lpsRanges[context/2][codeRange>>6&3])
		context = transitions[context].next[0]
	}
	writer.Write((codeRange-2)|1, rangeBitCount) // The last bit is also rbsp_stop_one_bit.
	writer.StuffByteWithZeros()
	return unit.Bytes()
}
