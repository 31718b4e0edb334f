package segment

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"time"
)

const (
	// maxResidualBits and residualPadding let one load of 8 bytes read any residual.
	maxResidualBits = 56
	residualPadding = 8
)

// StartTimes lists the media time at which each segment starts: ascending whole microseconds, from 0. It is immutable.
// Each element is held as its residual from the straight line between the first and the last. That takes at most one bit if
// the keyframes are regular, and about three bytes if not. Its JSON form is the distance of each element from the one before.
type StartTimes struct {
	header startTimesHeader
	// residuals holds header.Count little-endian numbers of header.ResidualBits each.
	residuals []byte
}

// startTimesHeader precedes the residuals in the stored form. Its times are in microseconds.
type startTimesHeader struct {
	Count, ResidualBits uint32
	// The line has the value Base + index * (Step + StepRemainder / (Count - 1)).
	Base, Step, StepRemainder int64
	LongestInterval           int64
}

func (h *startTimesHeader) computeLine(index uint32) int64 {
	return h.Base + int64(index)*h.Step + int64(index)*h.StepRemainder/int64(max(h.Count-1, 1))
}

func (h *startTimesHeader) countResidualBytes() int {
	return int((uint64(h.Count)*uint64(h.ResidualBits)+7)/8) + residualPadding
}

// NewStartTimes returns nil if starts is empty.
func NewStartTimes(starts ...time.Duration) *StartTimes {
	if len(starts) == 0 {
		return nil
	}
	last, intervalCount := starts[len(starts)-1].Microseconds(), int64(max(len(starts)-1, 1))
	header := startTimesHeader{Count: uint32(len(starts)), Step: last / intervalCount, StepRemainder: last % intervalCount}
	deviations := make([]int64, len(starts))
	for index, start := range starts {
		deviations[index] = start.Microseconds() - header.computeLine(uint32(index))
		header.LongestInterval = max(header.LongestInterval, start.Microseconds()-starts[max(index-1, 0)].Microseconds())
	}
	header.Base = slices.Min(deviations)
	header.ResidualBits = uint32(bits.Len64(uint64(slices.Max(deviations) - header.Base)))
	residuals := make([]byte, header.countResidualBytes())
	for index, deviation := range deviations {
		offset := uint64(index) * uint64(header.ResidualBits)
		word := residuals[offset/8:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(deviation-header.Base)<<(offset%8))
	}
	return &StartTimes{header, residuals}
}

// Len returns the number of elements, which is 0 if s is nil.
func (s *StartTimes) Len() uint32 {
	if s == nil {
		return 0
	}
	return s.header.Count
}

// Get returns the element at index. It panics unless that is below Len.
func (s *StartTimes) Get(index uint32) time.Duration {
	if index >= s.Len() {
		panic(fmt.Sprintf("segment index %d is out of range for %d start times", index, s.Len()))
	}
	offset := uint64(index) * uint64(s.header.ResidualBits)
	residual := binary.LittleEndian.Uint64(s.residuals[offset/8:]) >> (offset % 8) & (1<<s.header.ResidualBits - 1)
	return time.Duration(s.header.computeLine(index)+int64(residual)) * time.Microsecond
}

// CountBytes returns the memory that grows with Len.
func (s *StartTimes) CountBytes() int {
	if s == nil {
		return 0
	}
	return len(s.residuals)
}

func (s *StartTimes) isEqual(other *StartTimes) bool {
	return s != nil && other != nil && s.header == other.header && bytes.Equal(s.residuals, other.residuals)
}

// encode returns the stored form, which is empty if s is nil.
func (s *StartTimes) encode() []byte {
	if s == nil {
		return nil
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, &s.header) // Its size is fixed.
	return append(encoded, s.residuals...)
}

// decodeStartTimes reverses StartTimes.encode for a non-empty table, and retains encoded.
func decodeStartTimes(encoded []byte) (*StartTimes, error) {
	var header startTimesHeader
	headerBytes, err := binary.Decode(encoded, binary.LittleEndian, &header)
	if err != nil || header.Count == 0 || header.ResidualBits > maxResidualBits ||
		header.countResidualBytes() != len(encoded)-headerBytes {
		return nil, fmt.Errorf("%d bytes do not hold %d start times of %d bits", len(encoded), header.Count, header.ResidualBits)
	}
	return &StartTimes{header, encoded[headerBytes:]}, nil
}

// MarshalJSON implements json.Marshaler.
func (s *StartTimes) MarshalJSON() ([]byte, error) {
	intervals := make([]int64, s.Len())
	for index := range s.Len() {
		intervals[index] = (s.Get(index) - s.Get(max(index, 1)-1)).Microseconds()
	}
	return json.Marshal(intervals)
}

// UnmarshalJSON implements json.Unmarshaler. It parses the numbers itself, because reflection takes several times as long.
func (s *StartTimes) UnmarshalJSON(encoded []byte) error {
	list, isArray := bytes.CutPrefix(encoded, []byte("["))
	if !isArray {
		return errors.New("the start times are not an array")
	}
	starts, start := make([]time.Duration, 0, bytes.Count(list, []byte(","))+1), time.Duration(0)
	for text := range bytes.SplitSeq(bytes.TrimSuffix(list, []byte("]")), []byte(",")) {
		interval, err := strconv.Atoi(string(bytes.TrimSpace(text)))
		if err != nil {
			return fmt.Errorf("start time %d: %w", len(starts), err)
		}
		start += time.Duration(interval) * time.Microsecond
		starts = append(starts, start)
	}
	*s = *NewStartTimes(starts...)
	return nil
}
