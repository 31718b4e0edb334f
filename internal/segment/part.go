package segment

// PartUnits is the number of equal units into which a video segment divides.
const PartUnits = 60

// Part is the frames of a video segment in the units [Start, End). Parts are
// encoded on different workers and then joined. The zero value is the whole segment.
type Part struct {
	Start, End uint8
}

// NewEvenPart returns the part at index of count equal parts.
func NewEvenPart(index, count int) Part {
	if count <= 1 {
		return Part{}
	}
	return Part{Start: uint8(index * PartUnits / count), End: uint8((index + 1) * PartUnits / count)}
}

// IsWhole reports whether the segment is not split.
func (p Part) IsWhole() bool { return p.End == 0 }

// Select returns the part's share of the frames or the time from start up to end. It can be empty.
func (p Part) Select(start, end int64) (partStart, partEnd int64) {
	if p.IsWhole() {
		return start, end
	}
	return start + (end-start)*int64(p.Start)/PartUnits, start + (end-start)*int64(p.End)/PartUnits
}
