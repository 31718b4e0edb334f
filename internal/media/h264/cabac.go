package h264

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// contextCount covers the syntax elements of I slices in 4:2:0 frames.
const contextCount = 436

// contextParameters holds the pairs m, n of tables 9-12 to 9-24 of ITU-T H.264 for I slices, by the first ctxIdx.
var contextParameters = map[int][]int8{
	contextMacroblockType: {20, -15, 2, 54, 3, 74, -28, 127, -23, 104, -6, 53, -1, 54, 7, 51},
	contextQPDelta:        {0, 41, 0, 63, 0, 63, 0, 63},
	contextChromaMode:     {-9, 83, 4, 86, 0, 97, -7, 72},
	contextLumaMode:       {13, 41, 3, 62},
	contextLumaPattern:    {-17, 127, -13, 102, 0, 82, -7, 74},
	contextChromaPattern:  {-21, 107, -27, 127, -31, 127, -24, 127, -18, 95, -27, 127, -21, 114, -30, 127},
	85: {
		-17, 123, -12, 115, -16, 122, -11, 115, -12, 63, -2, 68, -15, 84, -13, 104, -3, 70, -8, 93, -10, 90, -30, 127,
		-1, 74, -6, 97, -7, 91, -20, 127, -4, 56, -5, 82, -7, 76, -22, 125,
	},
	105: {
		-7, 93, -11, 87, -3, 77, -5, 71, -4, 63, -4, 68, -12, 84, -7, 62, -7, 65, 8, 61, 5, 56, -2, 66, 1, 64, 0, 61, -2, 78, 1, 50,
		7, 52, 10, 35, 0, 44, 11, 38, 1, 45, 0, 46, 5, 44, 31, 17, 1, 51, 7, 50, 28, 19, 16, 33, 14, 62, -13, 108, -15, 100,
		-13, 101, -13, 91, -12, 94, -10, 88, -16, 84, -10, 86, -7, 83, -13, 87, -19, 94, 1, 70, 0, 72, -5, 74, 18, 59, -8, 102,
		-15, 100, 0, 95, -4, 75, 2, 72, -11, 75, -3, 71, 15, 46, -13, 69, 0, 62, 0, 65, 21, 37, -15, 72, 9, 57, 16, 54, 0, 62, 12, 72,
	},
	166: {
		24, 0, 15, 9, 8, 25, 13, 18, 15, 9, 13, 19, 10, 37, 12, 18, 6, 29, 20, 33, 15, 30, 4, 45, 1, 58, 0, 62, 7, 61, 12, 38,
		11, 45, 15, 39, 11, 42, 13, 44, 16, 45, 12, 41, 10, 49, 30, 34, 18, 42, 10, 55, 17, 51, 17, 46, 0, 89, 26, -19, 22, -17,
		26, -17, 30, -25, 28, -20, 33, -23, 37, -27, 33, -23, 40, -28, 38, -17, 33, -11, 40, -15, 41, -6, 38, 1, 41, 17, 30, -6,
		27, 3, 26, 22, 37, -16, 35, -4, 38, -8, 38, -3, 37, 3, 38, 5, 42, 0, 35, 16, 39, 22, 14, 48, 27, 37, 21, 60, 12, 68, 2, 97,
	},
	227: {
		-3, 71, -6, 42, -5, 50, -3, 54, -2, 62, 0, 58, 1, 63, -2, 72, -1, 74, -9, 91, -5, 67, -5, 27, -3, 39, -2, 44, 0, 46, -16, 64,
		-8, 68, -10, 78, -6, 77, -10, 86, -12, 92, -15, 55, -10, 60, -6, 62, -4, 65, -12, 73, -8, 76, -7, 80, -9, 88, -17, 110,
		-11, 97, -20, 84, -11, 79, -6, 73, -4, 74, -13, 86, -13, 96, -11, 97, -19, 117, -8, 78, -5, 33, -4, 48, -2, 53, -3, 62,
		-13, 71, -10, 79, -12, 86, -13, 90, -14, 97,
	},
	contextTransformSize: {31, 21, 31, 31, 25, 50},
	402: {
		-17, 120, -20, 112, -18, 114, -11, 85, -15, 92, -14, 89, -26, 71, -15, 81, -14, 80, 0, 68, -14, 70, -24, 56, -23, 68,
		-24, 50, -11, 74,
	},
	417: {23, -13, 26, -13, 40, -15, 49, -14, 44, 3, 45, 6, 44, 34, 33, 54, 19, 82},
	426: {-3, 75, -1, 23, 1, 34, 1, 43, 0, 54, -2, 55, 0, 61, 1, 64, 0, 68, -9, 92},
}

// lpsRanges is rangeTabLPS of table 9-44.
var lpsRanges = [63][4]uint8{
	{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195},
	{111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150},
	{85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116}, {66, 80, 95, 110},
	{62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89}, {51, 62, 73, 85}, {48, 59, 69, 80},
	{46, 56, 66, 76}, {43, 53, 63, 72}, {41, 50, 59, 69}, {39, 48, 56, 65}, {37, 45, 54, 62}, {35, 43, 51, 59},
	{33, 41, 48, 56}, {32, 39, 46, 53}, {30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45}, {26, 31, 37, 43},
	{24, 30, 35, 41}, {23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33}, {19, 23, 27, 31},
	{18, 22, 26, 30}, {17, 21, 25, 28}, {16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24}, {14, 17, 20, 23},
	{13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19}, {11, 13, 15, 18}, {10, 12, 15, 17},
	{10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14}, {8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12},
	{7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
}

// statesAfterLPS is transIdxLPS of table 9-45.
var statesAfterLPS = [63]uint8{
	0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
	24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38,
}

// arithmeticDecoder implements section 9.3.3.2. It reads zeros past the end of data.
type arithmeticDecoder struct {
	// data has refillBytes zero bytes of spare capacity, and readOffset is that of its first byte that is not in the interval.
	data       []byte
	readOffset int
	interval
	// contexts holds 2*pStateIdx + valMPS.
	contexts [contextCount]uint8
}

// interval is passed by value in the loops over coefficients, so that it stays in registers.
type interval struct {
	// codeRange is codIRange and offsetBits codIOffset, both shifted by intervalShift.
	codeRange, offsetBits uint64
	// spareBits is the number of bits of data that follow codIOffset in offsetBits.
	spareBits int
}

const (
	refillBytes = 4
	// intervalShift leaves room for the tenth bit of codIOffset in the bypass process, and for a sign.
	intervalShift = 53
	// A bin takes at most 7 bits, so minSpareBits suffice for two.
	minSpareBits = 16
)

// transition describes one value of an element of arithmeticDecoder.contexts.
type transition struct {
	// lpsRanges is a row of that table, shifted by intervalShift.
	lpsRanges [4]uint64
	// next holds the successors after the most and the least probable bin.
	next [2]uint8
}

var transitions = func() (table [256]transition) {
	for context := range uint8(2 * len(lpsRanges)) {
		state, mostProbable, entry := context/2, context%2, &table[context]
		entry.next = [2]uint8{2*min(state+1, uint8(len(lpsRanges)-1)) + mostProbable, 2*statesAfterLPS[state] + mostProbable}
		if state == 0 {
			entry.next[1] ^= 1
		}
		for index, lpsRange := range lpsRanges[state] {
			entry.lpsRanges[index] = uint64(lpsRange) << intervalShift
		}
	}
	return table
}()

func newArithmeticDecoder(data []byte, sliceQP int) *arithmeticDecoder {
	d := &arithmeticDecoder{data: slices.Concat(data, make([]byte, refillBytes))[:len(data)]}
	for first, pairs := range contextParameters {
		for offset := range len(pairs) / 2 {
			value := min(max(int(pairs[2*offset])*sliceQP>>4+int(pairs[2*offset+1]), 1), 126)
			d.contexts[first+offset] = uint8(2*max(63-value, value-64) + value/64)
		}
	}
	d.startAt(0)
	return d
}

func (d *arithmeticDecoder) startAt(byteOffset int) {
	d.readOffset = byteOffset
	d.interval = d.refillBits(interval{codeRange: 510 << intervalShift, spareBits: -9})
}

func (d *arithmeticDecoder) getBitOffset() int { return 8*d.readOffset - d.spareBits }

// isOutOfRange reports whether codIOffset is at least codIRange.
func (i interval) isOutOfRange() bool { return i.offsetBits >= i.codeRange }

// refillBits returns i with at least minSpareBits.
func (d *arithmeticDecoder) refillBits(i interval) interval {
	if i.spareBits < minSpareBits {
		next := binary.BigEndian.Uint32(d.data[min(d.readOffset, len(d.data)):][:refillBytes])
		i.offsetBits |= uint64(next) << ((intervalShift - 8*refillBytes - i.spareBits) & 63)
		d.readOffset += refillBytes
		i.spareBits += 8 * refillBytes
	}
	return i
}

// selectPart returns the part of i that holds codIOffset, and the bin. It has no branch on the bin, which is unpredictable.
func (i interval) selectPart(context *uint8) (_ interval, bin uint8) {
	entry := &transitions[*context]
	lpsRange := entry.lpsRanges[i.codeRange>>(intervalShift+6)&3]
	i.codeRange -= lpsRange
	isLPS := (i.codeRange - 1 - i.offsetBits) >> 63
	bin, *context = *context&1^uint8(isLPS), entry.next[isLPS]
	i.offsetBits -= i.codeRange & -isLPS
	i.codeRange ^= (i.codeRange ^ lpsRange) & -isLPS
	return i, bin
}

func (i interval) renormalize() interval {
	count := (intervalShift + 9 - bits.Len64(i.codeRange|1)) & 63
	return interval{i.codeRange << count, i.offsetBits << count, i.spareBits - count}
}

func (i interval) decodeBypass() (_ interval, isSet bool) {
	isClear := uint64(int64(2*i.offsetBits-i.codeRange) >> 63)
	return interval{i.codeRange, 2*i.offsetBits - i.codeRange&^isClear, i.spareBits - 1}, isClear == 0
}

// decodeBin returns 0 or 1.
func (d *arithmeticDecoder) decodeBin(contextIndex int) int {
	part, bin := d.selectPart(&d.contexts[contextIndex])
	d.interval = d.refillBits(part.renormalize())
	return int(bin)
}

// decodeTerminate ends the decoding if it returns true.
func (d *arithmeticDecoder) decodeTerminate() bool {
	if d.codeRange -= 2 << intervalShift; d.isOutOfRange() {
		return true
	}
	d.interval = d.refillBits(d.renormalize())
	return false
}
