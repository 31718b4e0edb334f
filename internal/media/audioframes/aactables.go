package audioframes

import (
	"math/bits"
	"slices"
	"strconv"
)

// codebook holds the lengths of the codewords of one Huffman table of ISO/IEC 14496-3, 4.A.1, but not their values.
type codebook struct {
	// short is indexed by the next shortBitCount bits, and stays in the processor's cache. It has 0 for a longer codeword.
	short [1 << shortBitCount]codeword
	// long holds those codewords, by the complement of the next maxBitCount bits.
	long        []codeword
	maxBitCount int
	// runs is indexed by the next runBitCount bits.
	runs [1 << runBitCount]codewordRun
}

// codeword has the number of escape sequences in its two high bits, and its length with its sign bits in the others.
type codeword uint8

const escapeCountShift, shortBitCount = 6, 9

func (c codeword) countBits() int { return int(c & (1<<escapeCountShift - 1)) }

// codewordRun describes consecutive codewords without escape sequences. Its lowest
// hexadecimal digit is their number, and digit n is the total length of the first n.
type codewordRun uint32

const runBitCount, maxRunLength = 10, 7

func (r codewordRun) countCodewords() int { return int(r & 15) }

func (r codewordRun) countBits(codewordCount int) int { return int(r >> (4 * codewordCount & 31) & 15) }

// findCodeword returns the codeword in the highest bits of window.
func (b *codebook) findCodeword(window uint64) codeword {
	if entry := b.short[window>>(64-shortBitCount)]; entry != 0 {
		return entry
	}
	return b.long[^window>>(64-b.maxBitCount)]
}

// findRun returns the codewords that lie within the runBitCount bits of prefix, except for the sign bits of the last.
// codeBitCounts holds, for each such prefix, the length of its first codeword without sign bits.
func (b *codebook) findRun(prefix int, codeBitCounts []int) (run codewordRun) {
	for bitCount := 0; run.countCodewords() < maxRunLength; {
		rest := prefix << bitCount & (1<<runBitCount - 1)
		entry := b.findCodeword(uint64(rest) << (64 - runBitCount))
		if rest >= len(codeBitCounts) || bitCount+codeBitCounts[rest] > runBitCount || entry>>escapeCountShift > 0 {
			break
		}
		bitCount += entry.countBits()
		run += 1 + codewordRun(bitCount)<<(4*(run.countCodewords()+1))
	}
	return run
}

// newCodebook takes the number of codewords of each length from 1 on. Shorter codewords have lower values.
// suffixes is empty, or has one hexadecimal digit for each codeword: its sign bits, plus 5 for each escape sequence.
func newCodebook(countsByLength []int, suffixes string) *codebook {
	book, shortCount := &codebook{maxBitCount: len(countsByLength)}, 0
	var codeBitCounts []int
	for lengthIndex, count := range countsByLength {
		if lengthIndex < runBitCount {
			codeBitCounts = append(codeBitCounts, slices.Repeat([]int{lengthIndex + 1}, count<<(runBitCount-lengthIndex-1))...)
		}
		for range count {
			var suffix uint64
			if suffixes != "" {
				suffix, _ = strconv.ParseUint(suffixes[:1], 16, bits.UintSize)
				suffixes = suffixes[1:]
			}
			entry := codeword(suffix/5<<escapeCountShift+suffix%5) + codeword(lengthIndex+1)
			if lengthIndex < shortBitCount {
				shortCount += copy(book.short[shortCount:], slices.Repeat([]codeword{entry}, 1<<(shortBitCount-lengthIndex-1)))
			} else {
				book.long = append(book.long, slices.Repeat([]codeword{entry}, 1<<(book.maxBitCount-lengthIndex-1))...)
			}
		}
	}
	slices.Reverse(book.long)
	for prefix := range book.runs {
		book.runs[prefix] = book.findRun(prefix, codeBitCounts)
	}
	return book
}

// Codebooks below firstPairCodebook code four values at a time, and the others two.
const firstPairCodebook = 5

var spectrumCodebooks = [...]*codebook{
	1: newCodebook([]int{1, 0, 0, 0, 8, 0, 24, 0, 24, 8, 16}, ""),
	2: newCodebook([]int{0, 0, 1, 1, 7, 24, 15, 19, 14}, ""),
	3: newCodebook([]int{1, 0, 0, 4, 2, 6, 3, 5, 15, 15, 8, 9, 3, 3, 5, 2},
		"011112222232343311223232331221224334323244332333223243344233333344442233434443233"),
	4: newCodebook([]int{0, 0, 0, 10, 6, 0, 9, 21, 8, 14, 11, 2},
		"433331202222121144443333333333332222222222221111444444333333333433344422222243333"),
	5: newCodebook([]int{1, 0, 0, 4, 4, 0, 4, 12, 12, 12, 18, 10, 4}, ""),
	6: newCodebook([]int{0, 0, 0, 9, 0, 16, 13, 8, 23, 8, 4}, ""),
	7: newCodebook([]int{1, 0, 2, 1, 0, 4, 5, 10, 14, 15, 8, 4},
		"0112221122211222222221122212122222222211222222222222112222222222"),
	8: newCodebook([]int{0, 0, 1, 5, 7, 10, 14, 15, 8, 4},
		"2212120112222222221122222222221212222222121222222222221212222112"),
	9: newCodebook([]int{1, 0, 2, 1, 0, 4, 3, 8, 11, 20, 31, 38, 32, 14, 4},
		"01122211222112222222211222222212122222222122222222122212222122221122222222222221222122222222222222222222122122"+
			"22222122222222222222212212222122222222222222222222222222222"),
	10: newCodebook([]int{0, 0, 0, 3, 8, 14, 17, 25, 31, 41, 22, 8},
		"22221122222112222022112222222222221212222222222221212222222222222222221222221222222222222222221212222222122222"+
			"21222222222222222221212122222222222222212122212221222222122"),
	11: newCodebook([]int{0, 0, 0, 2, 6, 7, 16, 59, 55, 95, 43, 6},
		"02c11222222121222222211222222222222222777772712172777722222772277722727772722772221772222127722727222222272212"+
			"22222122222222222222122222222222622222262122222222222222222222222222222212222222222222222221222222222222222222"+
			"222222222112222222222222222222222222212212122212222211222212212112112"),
}

var scaleFactorCodebook = newCodebook([]int{1, 0, 1, 3, 2, 4, 3, 5, 4, 6, 6, 6, 5, 8, 4, 7, 3, 7, 46}, "")

// bandTable holds the offsets of the scale factor bands of long and short windows, from a sample rate on (4.5.4).
type bandTable struct {
	minSampleRate int64
	long, short   []int
}

// sumBandWidths takes one letter for each band: a for 4 coefficients, b for 8, and so on.
func sumBandWidths(widths string) []int {
	offsets := []int{0}
	for index, letter := range widths {
		offsets = append(offsets, offsets[index]+4*int(letter-'a'+1))
	}
	return offsets
}

var bandTables = []bandTable{
	{92017, sumBandWidths("aaaaaaaaaaaaaabbbbbcccccddfgikppppppppppp"), sumBandWidths("aaaaaabbbdgi")},
	{55426, sumBandWidths("aaaaaaaaaaaaaabbbbcccdddeffgijjjjjjjjjjjjjjjjjj"), sumBandWidths("aaaaaabbbdgi")},
	{37566, sumBandWidths("aaaaaaaaaabbbbbbbccccddeeffgghhhhhhhhhhhhhhhhhhhx"), sumBandWidths("aaaaabbbcccddd")},
	{27713, sumBandWidths("aaaaaaaaaabbbbbbbccccddeeffgghhhhhhhhhhhhhhhhhhhhhh"), sumBandWidths("aaaaabbbcccddd")},
	{18783, sumBandWidths("aaaaaaaaaaabbbbbbbbbbccccdddeeffgghiijklmmppppp"), sumBandWidths("aaaaaaabbbccdde")},
	{9391, sumBandWidths("bbbbbbbbbbbcccccccccddddeeeffgghijjklmnoppp"), sumBandWidths("aaaaaaaabbccdee")},
	{0, sumBandWidths("cccccccccccccdddddddeeeefffgghiijklmnopt"), sumBandWidths("aaaaaaabbbbcdee")},
}
