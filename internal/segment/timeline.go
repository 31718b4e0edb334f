package segment

import (
	"encoding/json"
	"slices"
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

// StartTimes lists the media time at which each segment starts: ascending whole microseconds, from 0.
// Its JSON form is the distance of each from the one before.
type StartTimes []time.Duration

// MarshalJSON implements json.Marshaler.
func (s StartTimes) MarshalJSON() ([]byte, error) {
	intervals := make([]int64, len(s))
	for index, start := range s {
		intervals[index] = (start - s[max(index-1, 0)]).Microseconds()
	}
	return json.Marshal(intervals)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *StartTimes) UnmarshalJSON(encoded []byte) error {
	err := json.Unmarshal(encoded, (*[]time.Duration)(s))
	var start time.Duration
	for index, interval := range *s {
		start += interval * time.Microsecond
		(*s)[index] = start
	}
	return err
}

// Timeline divides the media time [0, End) into the segments of one track.
type Timeline struct {
	// Starts is nil for the grid.
	Starts StartTimes
	End    time.Duration
}

// CountSegments returns the number of segments.
func (t Timeline) CountSegments() uint32 {
	if t.Starts == nil {
		return CountSegments(t.End)
	}
	return uint32(len(t.Starts))
}

// FindIndex returns the segment that covers position, or the nearest one.
func (t Timeline) FindIndex(position time.Duration) uint32 {
	if t.Starts == nil {
		return ToIndex(min(position, t.End-1))
	}
	next, _ := slices.BinarySearch(t.Starts, position+1)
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
		return t.Starts[index]
	}
}

// FindLongestDuration returns the duration of the longest segment.
func (t Timeline) FindLongestDuration() (longest time.Duration) {
	for index := range t.CountSegments() {
		longest = max(longest, t.GetStart(index+1)-t.GetStart(index))
	}
	return longest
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
