package segment

import (
	"sort"
	"time"
)

// Duration is the media time that one segment on the grid covers. Only the last segment of
// a title can be shorter. Every encoded track is on the grid, so schedulers need no other timeline.
const Duration = 2 * time.Second

// ToIndex returns the index of the segment that covers position.
func ToIndex(position time.Duration) uint32 { return uint32(max(position, 0) / Duration) }

// GetStart returns the media time at which the segment at index starts.
func GetStart(index uint32) time.Duration { return time.Duration(index) * Duration }

// CountSegments returns the number of segments that cover media time [0, length).
func CountSegments(length time.Duration) uint32 { return ToIndex(length + Duration - 1) }

// Timeline divides the media time [0, End) into the segments of one track.
type Timeline struct {
	// Starts is nil for the grid.
	Starts *StartTimes
	End    time.Duration
}

// CountSegments returns the number of segments.
func (t Timeline) CountSegments() uint32 {
	if t.Starts == nil {
		return CountSegments(t.End)
	}
	return t.Starts.Len()
}

// FindIndex returns the segment that covers position, or the nearest one.
func (t Timeline) FindIndex(position time.Duration) uint32 {
	if t.Starts == nil {
		return ToIndex(min(position, t.End-1))
	}
	next := sort.Search(int(t.Starts.Len()), func(index int) bool { return t.Starts.Get(uint32(index)) > position })
	return uint32(max(next-1, 0))
}

// GetStart returns the start of the segment at index, or End if index follows the last segment.
func (t Timeline) GetStart(index uint32) time.Duration {
	switch {
	case index >= t.CountSegments():
		return t.End
	case t.Starts == nil:
		return GetStart(index)
	default:
		return t.Starts.Get(index)
	}
}

// FindLongestDuration returns the duration of the longest segment.
func (t Timeline) FindLongestDuration() time.Duration {
	if t.Starts == nil {
		return min(t.End, Duration)
	}
	return max(time.Duration(t.Starts.header.LongestInterval)*time.Microsecond, t.End-t.Starts.Get(t.Starts.Len()-1))
}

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
