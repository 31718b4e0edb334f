package segment

import "time"

// Duration is the media time that one segment covers. Only the last segment of
// a title can be shorter.
const Duration = 2 * time.Second

// IndexAt returns the index of the segment that covers position.
func IndexAt(position time.Duration) uint32 { return uint32(max(position, 0) / Duration) }

// StartOf returns the media time at which the segment at index starts.
func StartOf(index uint32) time.Duration { return time.Duration(index) * Duration }

// CountSegments returns the number of segments that cover media time [0, length).
func CountSegments(length time.Duration) uint32 { return IndexAt(length + Duration - 1) }

// Range is the half-open interval of segment indexes [Start, End).
type Range struct {
	Start, End uint32
}

// IsEmpty reports whether the range holds no index.
func (r Range) IsEmpty() bool { return r.End <= r.Start }

// Len returns the number of indexes in the range.
func (r Range) Len() int { return max(int(r.End)-int(r.Start), 0) }

// Contains reports whether index lies in the range.
func (r Range) Contains(index uint32) bool { return r.Start <= index && index < r.End }

// Intersect returns the indexes that lie in both ranges.
func (r Range) Intersect(other Range) Range {
	return Range{Start: max(r.Start, other.Start), End: min(r.End, other.End)}
}
