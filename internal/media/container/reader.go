package container

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

const (
	readAheadBytes = 128 << 10
	// maxPlanGapBytes is the largest gap between two ranges that is read instead of sending a second request.
	maxPlanGapBytes = 256 << 10
	// MaxRangeBytes is the size of the largest packet or table that is read into memory.
	MaxRangeBytes = 128 << 20
)

// Reader reads ranges of a source through a buffer. It is not safe for concurrent use.
type Reader struct {
	source       *io.SectionReader
	buffer       []byte
	bufferOffset int64
	plan         source.ReadPlan
	aheadBytes   int64
	// damagedRead is the latest read-ahead that has met damage. A failed read takes several requests, so it is not repeated.
	damagedRead source.Range
}

// NewReader returns a reader of source.
func NewReader(source *io.SectionReader) *Reader {
	return &Reader{source: source, aheadBytes: readAheadBytes}
}

// NewSparseReader is NewReader for a few headers and the prefix of one packet.
func NewSparseReader(source *io.SectionReader) *Reader {
	return &Reader{source: source, aheadBytes: 2 * PacketPrefixBytes}
}

// NewHeaderReader is NewReader for the headers of consecutive packets, in a source whose reads cost little but their bytes.
func NewHeaderReader(source *io.SectionReader) *Reader {
	return &Reader{source: source, aheadBytes: 48}
}

// Size returns the length of the source in bytes.
func (r *Reader) Size() int64 { return r.source.Size() }

// PlanReads announces that the next reads are those of samples, so that a remote source loads them all at once.
func (r *Reader) PlanReads(samples ...Sample) {
	r.plan = nil
	compareOffsets := func(a, b Sample) int { return cmp.Compare(a.Offset, b.Offset) }
	if !slices.IsSortedFunc(samples, compareOffsets) {
		samples = slices.SortedFunc(slices.Values(samples), compareOffsets)
	}
	for _, sample := range samples {
		if last, end := len(r.plan)-1, sample.Offset+sample.Size; last >= 0 && sample.Offset <= r.plan[last].End+maxPlanGapBytes {
			r.plan[last].End = max(r.plan[last].End, end)
		} else if end > sample.Offset {
			r.plan = append(r.plan, source.Range{Start: sample.Offset, End: end})
		}
	}
	source.SetReadPlan(r.source, r.plan)
}

// PreloadRange is PlanReads for one range, and starts to load up to maxBytes of it instead of only the read-ahead.
func (r *Reader) PreloadRange(offset, size int64) {
	const stepBytes, maxBytes = 1 << 20, 48 << 20
	r.PlanReads(Sample{Offset: offset, Size: size})
	for position := offset + stepBytes; position < offset+min(size, maxBytes); position += stepBytes {
		_, _ = r.source.ReadAt(nil, position)
	}
}

// ReadAtMost is ReadRange for a range that may extend past the end of the source.
func (r *Reader) ReadAtMost(offset, size int64) ([]byte, error) {
	return r.ReadRange(offset, min(size, r.Size()-offset))
}

func (r *Reader) checkRange(offset, size int64) error {
	switch {
	case offset < 0 || size < 0 || size > MaxRangeBytes:
		return fmt.Errorf("%w: %d bytes at offset %d", ErrUnsupported, size, offset)
	case offset > r.Size()-size:
		return problem.Errorf(problem.SourceDamaged,
			"the source is truncated: it has %d bytes, but refers to %d bytes at offset %d", r.Size(), size, offset)
	}
	return nil
}

// CopyRange returns size bytes at offset in new memory. It bypasses the buffer, so it suits packets that lie far apart.
func (r *Reader) CopyRange(offset, size int64) ([]byte, error) {
	if err := r.checkRange(offset, size); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if count, err := r.source.ReadAt(data, offset); count < len(data) {
		return nil, err
	}
	return data, nil
}

// CopySamples fills buffer with the bytes of samples, which has their total size. It reads adjacent ones together.
func (r *Reader) CopySamples(buffer []byte, samples []Sample) error {
	var size int64
	for index, sample := range samples {
		if err := r.checkRange(sample.Offset, sample.Size); err != nil {
			return err
		}
		end := sample.Offset + sample.Size
		if size += sample.Size; index+1 < len(samples) && samples[index+1].Offset == end {
			continue
		} else if count, err := r.source.ReadAt(buffer[:size], end-size); int64(count) < size {
			return err
		}
		buffer, size = buffer[size:], 0
	}
	return nil
}

// ReadRange returns size bytes at offset. They are valid until the next read.
func (r *Reader) ReadRange(offset, size int64) ([]byte, error) {
	if err := r.checkRange(offset, size); err != nil {
		return nil, err
	}
	if offset < r.bufferOffset || offset+size > r.bufferOffset+int64(len(r.buffer)) {
		end := min(offset+size+r.aheadBytes, r.Size())
		if planned := r.plan.FindRemaining(offset); planned != nil {
			end = min(end, planned[0].End)
		}
		if r.damagedRead.Start <= offset && offset < r.damagedRead.End {
			end = offset + size
		}
		err := r.fillBuffer(offset, max(end-offset, size))
		if problem.GetCode(err) == problem.SourceDamaged && end > offset+size {
			// The damage can lie after the range.
			r.damagedRead = source.Range{Start: offset, End: end}
			err = r.fillBuffer(offset, size)
		}
		if err != nil {
			return nil, err
		}
	}
	return r.buffer[offset-r.bufferOffset:][:size], nil
}

func (r *Reader) fillBuffer(offset, size int64) error {
	r.buffer, r.bufferOffset = slices.Grow(r.buffer[:0], int(size)), offset
	if count, err := r.source.ReadAt(r.buffer[:size], offset); int64(count) < size {
		return err
	}
	r.buffer = r.buffer[:size]
	return nil
}
