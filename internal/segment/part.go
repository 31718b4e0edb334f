package segment

// MaxPartCount is the most parts into which a video segment is split.
const MaxPartCount = 8

// Part is one of Count even shares of the frames of a video segment. Parts are
// encoded on different workers and then joined. The zero value is the whole segment.
type Part struct {
	Index, Count uint8
}

// IsWhole reports whether the segment is not split.
func (p Part) IsWhole() bool { return p.Count <= 1 }

// Select returns the part's share of the frames or the time from start up to end. It can be empty.
func (p Part) Select(start, end int64) (partStart, partEnd int64) {
	count := int64(max(p.Count, 1))
	return start + (end-start)*int64(p.Index)/count, start + (end-start)*int64(p.Index+1)/count
}
