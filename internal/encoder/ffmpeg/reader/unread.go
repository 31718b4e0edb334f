package reader

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
)

// maxUnreadRangeCount bounds the failing reads that each job of a title with lost chunks repeats.
const maxUnreadRangeCount = 16

// UnreadRecorder records the reads that fail because a chunk is missing or damaged. Such a chunk can arrive
// or be restored under the same revision, so the failure is no property of the title version.
type UnreadRecorder struct {
	source.File

	mutex sync.Mutex
	// Ranges holds the shortest failed read by error message, which names the chunk.
	ranges   map[string]source.Range
	firstErr error
}

func (r *UnreadRecorder) recordRead(offset int64, length int, err error) {
	if length == 0 || problem.GetCode(err) != problem.SourceDamaged {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ranges == nil {
		r.ranges, r.firstErr = map[string]source.Range{}, err
	}
	failed := source.Range{Start: offset, End: min(offset+int64(length), r.Size())}
	if known, isKnown := r.ranges[err.Error()]; !isKnown || failed.Length() < known.Length() {
		r.ranges[err.Error()] = failed
	}
}

// ReadAt implements source.File.
func (r *UnreadRecorder) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(ctx, buffer, offset)
	r.recordRead(offset, len(buffer), err)
	return count, err
}

// NewSparseReader implements source.File.
func (r *UnreadRecorder) NewSparseReader(ctx context.Context) *io.SectionReader {
	reader := r.File.NewSparseReader(ctx)
	if reader == nil {
		return nil
	}
	return io.NewSectionReader(recordedReader{reader, r}, 0, reader.Size())
}

type recordedReader struct {
	reader   io.ReaderAt
	recorder *UnreadRecorder
}

func (r recordedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.reader.ReadAt(buffer, offset)
	r.recorder.recordRead(offset, len(buffer), err)
	return count, err
}

// GetFirstError returns nil if no read has failed.
func (r *UnreadRecorder) GetFirstError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.firstErr
}

// SelectRanges returns at most maxUnreadRangeCount evenly spaced ones of the recorded ranges.
func (r *UnreadRecorder) SelectRanges() (selected []source.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ranges := slices.SortedFunc(maps.Values(r.ranges), func(a, b source.Range) int { return cmp.Compare(a.Start, b.Start) })
	count := min(len(ranges), maxUnreadRangeCount)
	for index := range count {
		selected = append(selected, ranges[index*len(ranges)/count])
	}
	return selected
}

// CheckUnreadRanges fails with encoder.ErrGapFilled if one of ranges, which the probe could not read, is readable now.
func CheckUnreadRanges(ctx context.Context, file source.File, ranges []source.Range) error {
	var group errgroup.Group
	for _, unread := range ranges {
		group.Go(func() error {
			const cacheBytes = 20 << 20
			// The shared caches can hold a chunk that the archive has lost.
			ctx := blockcache.WithPrivateCache(source.MarkUncached(ctx), cacheBytes)
			_, err := io.Copy(io.Discard,
				io.NewSectionReader(source.NewReader(source.LimitReadAhead(ctx, 0), file), unread.Start, unread.Length()))
			if err == nil {
				return fmt.Errorf("%w at offset %d", encoder.ErrGapFilled, unread.Start)
			} else if problem.GetCode(err) == problem.SourceDamaged {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// FindGap returns a range of unreadable bytes from minOffset on: that which made the read of failed fail, or an earlier one.
// The range includes the readable bytes at the ends of failed, and can include short readable ranges between two gaps.
func FindGap(ctx context.Context, file source.File, minOffset int64, failed source.Range) (gap source.Range, err error) {
	ctx = source.LimitReadAhead(ctx, 0)
	isReadable := func(offset int64) bool {
		if err != nil || offset >= file.Size() {
			return true
		}
		_, readErr := file.ReadAt(ctx, make([]byte, 1), offset)
		if problem.GetCode(readErr) != problem.SourceDamaged {
			err = readErr
		}
		return readErr == nil
	}
	findChange := func(low, high int64, isHighReadable bool) int64 {
		return low + int64(sort.Search(int(high-low), func(index int) bool { return isReadable(low+int64(index)) == isHighReadable }))
	}
	low := failed.End - 1
	if gap.Start = max(failed.Start, minOffset); !isReadable(gap.Start) {
		gap.Start = findChange(minOffset, gap.Start, false)
		low = gap.Start
	}
	const minStepBytes = 64 << 10
	high := low
	for !isReadable(high) {
		low, high = high, min(high+max(minStepBytes, (high-gap.Start)/2), file.Size())
	}
	gap.End = findChange(low, high, true)
	return gap, err
}
