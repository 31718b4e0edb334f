package segment

import (
	"math"
	"slices"
	"sort"
)

// IndexSet is a set of segment indexes, held as sorted ranges that neither
// overlap nor touch. Its size follows the number of gaps, not the title length.
// The zero value is empty.
type IndexSet []Range

// findRange returns the offset of the first range that ends after index.
func (s IndexSet) findRange(index uint32) int {
	return sort.Search(len(s), func(offset int) bool { return s[offset].End > index })
}

// Contains reports whether index is in the set.
func (s IndexSet) Contains(index uint32) bool { return s.FindMissing(index) != index }

// FindMissing returns the lowest index at or after from that is not in the set.
func (s IndexSet) FindMissing(from uint32) uint32 {
	if offset := s.findRange(from); offset < len(s) && s[offset].Start <= from {
		return s[offset].End
	}
	return from
}

// FindPresent returns the lowest index at or after from that is in the set, or math.MaxUint32.
func (s IndexSet) FindPresent(from uint32) uint32 {
	if offset := s.findRange(from); offset < len(s) {
		return max(s[offset].Start, from)
	}
	return math.MaxUint32
}

// Add inserts index.
func (s *IndexSet) Add(index uint32) { s.AddRange(Range{Start: index, End: index + 1}) }

// AddRange inserts every index of added.
func (s *IndexSet) AddRange(added Range) {
	if added.IsEmpty() {
		return
	}
	ranges := *s
	first := ranges.findRange(max(added.Start, 1) - 1)
	last := first
	for ; last < len(ranges) && ranges[last].Start <= added.End; last++ {
		added = Range{Start: min(added.Start, ranges[last].Start), End: max(added.End, ranges[last].End)}
	}
	*s = slices.Replace(ranges, first, last, added)
}
