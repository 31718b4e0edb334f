// Package resize shrinks planes of 8-bit samples with a bicubic kernel. It keeps 8 bits between
// the vertical and the horizontal pass, which zscale and swscale widen: see journal/cheaper-encodes.md.
package resize

import (
	"math"

	"golang.org/x/sys/cpu"
)

const (
	// maxRatio lets one vector hold four taps of each output of a block.
	maxRatio     = 4
	kernelRadius = 2
	maxTapCount  = 2 * kernelRadius * maxRatio
	// weightSum keeps the weighted sum of samples within 16 bits.
	weightSum      = 1 << weightBitCount
	weightBitCount = 6
	// minWidth is the size of a vector, and blockWidth the number of outputs of a block.
	minWidth, blockWidth = 64, 16
)

var hasInstructions = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VNNI

// Size is that of a plane, in samples.
type Size struct{ Width, Height int }

// GetChromaSize returns the size of a 4:2:0 chroma plane.
func (s Size) GetChromaSize() Size { return Size{s.Width / 2, s.Height / 2} }

// IsSupported reports whether this processor has a Resizer for the sizes, and for their chroma sizes.
func IsSupported(source, output Size) bool {
	isInRange := func(source, output int) bool {
		return (source|output)%2 == 0 && output <= source && source <= maxRatio*output
	}
	return hasInstructions && output.Width >= 2*minWidth && output.Height > 0 &&
		isInRange(source.Width, output.Width) && isInRange(source.Height, output.Height)
}

// filter holds the weights of the source samples from index start on, for one output.
type filter struct {
	start   int
	weights [maxTapCount]int8
}

// evaluateKernel is the cubic of Mitchell and Netravali with B = 0 and C = 0.6.
func evaluateKernel(distance float64) float64 {
	const c = 0.6
	x := min(math.Abs(distance), kernelRadius)
	if x < 1 {
		return ((2-c)*x+c-3)*x*x + 1
	}
	return c * (1 - x) * (x - 2) * (x - 2)
}

// buildFilters returns the filter of each output. siting is the position of a sample within its cell, from 0 to 1.
func buildFilters(sourceLength, outputLength int, siting float64) (filters []filter, tapCount int) {
	ratio := float64(sourceLength) / float64(outputLength)
	filters, tapCount = make([]filter, outputLength), int(math.Ceil(2*kernelRadius*ratio))
	for index := range filters {
		centre := (float64(index)+siting)*ratio - siting
		start := int(math.Floor(centre-kernelRadius*ratio)) + 1
		var sums [maxTapCount + 1]float64
		for tap := range tapCount {
			sums[tap+1] = sums[tap] + evaluateKernel((float64(start+tap)-centre)/ratio)
		}
		// Differences of rounded partial sums add up to exactly weightSum.
		scale := weightSum / sums[tapCount]
		for tap := range tapCount {
			filters[index].weights[tap] = int8(math.Round(scale*sums[tap+1]) - math.Round(scale*sums[tap]))
		}
		filters[index].start = start
	}
	return filters, tapCount
}

// block describes blockWidth outputs of a row. Their taps are in groups of four.
type block struct {
	// indexes selects the first group of each output, counted from sourceOffset.
	indexes                    [blockWidth][4]uint8
	weights                    [maxTapCount / 4][blockWidth][4]int8
	sourceOffset, outputOffset int32
	_                          [56]byte // No vector crosses a cache line.
}

func buildBlock(filters []filter, outputOffset int) block {
	start := filters[outputOffset].start
	built := block{sourceOffset: int32(maxTapCount + start), outputOffset: int32(outputOffset)}
	for index, current := range filters[outputOffset:][:blockWidth] {
		for tap, weight := range current.weights {
			built.indexes[index][tap%4], built.weights[tap/4][index][tap%4] = uint8(current.start-start+tap%4), weight
		}
	}
	return built
}

// Resizer converts planes of one size to another. It is not safe for concurrent use.
type Resizer struct {
	source, output              Size
	rowFilters                  []filter
	blocks                      []block
	rowTapCount, columnTapCount int
	// paddedRow is the result of the vertical pass, from index maxTapCount on.
	paddedRow []byte
}

// New requires sizes that IsSupported has accepted. horizontalSiting is 0.5 for luma, and 0.25 for the chroma of H.264.
func New(source, output Size, horizontalSiting float64) *Resizer {
	r := &Resizer{source: source, output: output, paddedRow: make([]byte, source.Width+2*maxTapCount+minWidth)}
	var columnFilters []filter
	r.rowFilters, r.rowTapCount = buildFilters(source.Height, output.Height, 0.5)
	columnFilters, r.columnTapCount = buildFilters(source.Width, output.Width, horizontalSiting)
	for offset := 0; offset < output.Width; offset += blockWidth {
		r.blocks = append(r.blocks, buildBlock(columnFilters, min(offset, output.Width-blockWidth)))
	}
	return r
}

// ResizePlane fills each output row. Samples beyond an edge of the source repeat that edge.
func (r *Resizer) ResizePlane(getOutputRow, getSourceRow func(index int) []byte) {
	row := r.paddedRow[maxTapCount:][:r.source.Width]
	var sourceRows [maxTapCount]*byte
	pairCount, groupCount := (r.rowTapCount+1)/2, (r.columnTapCount+3)/4
	prefetchStep := (r.rowTapCount + 3) / 4 * len(row) / (len(r.blocks) * groupCount)
	for index := range r.rowFilters {
		current := &r.rowFilters[index]
		for tap := range 2 * pairCount {
			sourceRows[tap] = &getSourceRow(min(max(current.start+tap, 0), r.source.Height-1))[:len(row)][0]
		}
		filterRows(row, &sourceRows, &current.weights, pairCount)
		for offset := range maxTapCount {
			r.paddedRow[offset], r.paddedRow[maxTapCount+len(row)+offset] = row[0], row[len(row)-1]
		}
		upcoming := &getSourceRow(min(current.start+r.rowTapCount, r.source.Height-1))[0]
		filterColumns(getOutputRow(index)[:r.output.Width], r.paddedRow, r.blocks, groupCount, upcoming, prefetchStep)
	}
}
