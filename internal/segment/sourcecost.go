package segment

import (
	"cmp"
	"math"
	"time"
)

// Units of the stored form of a SourceCost: one byte of pre-roll, then one byte of the logarithm of the size.
const (
	sourceCostSize       = 2
	prerollUnit          = 100 * time.Millisecond
	sizeStepsPerDoubling = 8
)

// SourceCost describes the source video of one segment. It predicts the time of an encode.
type SourceCost struct {
	// Preroll is the time from the last keyframe at or before the segment's first frame to that frame.
	Preroll time.Duration
	// Bytes is the size of the video packets within the segment.
	Bytes int64
}

// SourceCosts holds the rounded SourceCost of consecutive segments.
type SourceCosts []byte

// Append adds the next segment. A pre-roll over 25.5 s is stored as that.
func (c SourceCosts) Append(cost SourceCost) SourceCosts {
	preroll := min(max(cost.Preroll, 0).Round(prerollUnit)/prerollUnit, math.MaxUint8)
	size := min(math.Round(sizeStepsPerDoubling*math.Log2(float64(max(cost.Bytes, 1)))), math.MaxUint8)
	return append(c, byte(preroll), byte(size))
}

// Len returns the number of segments.
func (c SourceCosts) Len() uint32 { return uint32(len(c) / sourceCostSize) }

// decodedSizes holds SourceCost.Bytes for each stored size. A scheduler decodes several for every estimate.
var decodedSizes = func() (sizes [math.MaxUint8 + 1]int64) {
	for stored := range sizes {
		sizes[stored] = int64(math.Exp2(float64(stored) / sizeStepsPerDoubling))
	}
	return sizes
}()

// Get returns the element at offset, which is below Len.
func (c SourceCosts) Get(offset uint32) SourceCost {
	stored := c[offset*sourceCostSize:]
	return SourceCost{
		Preroll: time.Duration(stored[0]) * prerollUnit, Bytes: decodedSizes[stored[1]],
	}
}

// ComputeMeanBytes returns 0 if there are no elements.
func (c SourceCosts) ComputeMeanBytes() (sum int64) {
	for offset := range c.Len() {
		sum += c.Get(offset).Bytes
	}
	return sum / int64(max(c.Len(), 1))
}

// Slice returns the elements that lie in offsets.
func (c SourceCosts) Slice(offsets Range) SourceCosts {
	end := min(offsets.End, c.Len())
	return c[min(offsets.Start, end)*sourceCostSize : end*sourceCostSize]
}

// FindCostliest returns the offset of the segment with the longest pre-roll, and among those the most bytes.
// It returns fallback if there are no elements.
func (c SourceCosts) FindCostliest(fallback uint32) uint32 {
	var highest SourceCost
	var preroll time.Duration
	for offset := range c.Len() {
		cost := c.Get(offset)
		if cost.Preroll == math.MaxUint8*prerollUnit {
			cost.Preroll = max(cost.Preroll, preroll+Duration)
		}
		preroll = cost.Preroll
		// The last segment is short, and has no successor.
		if offset+1 < c.Len() && cmp.Or(cmp.Compare(preroll, highest.Preroll), cmp.Compare(cost.Bytes, highest.Bytes)) > 0 {
			highest, fallback = cost, offset
		}
	}
	return fallback
}
