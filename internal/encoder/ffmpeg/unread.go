package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// maxUnreadRangeCount bounds the failing reads that each job of a title with lost chunks repeats.
const maxUnreadRangeCount = 16

// unreadRecorder records the reads that fail because a chunk is missing or damaged. Such a chunk can arrive
// or be restored under the same revision, so the failure is no property of the title version.
type unreadRecorder struct {
	source.File

	mutex sync.Mutex
	// ranges holds the shortest failed read by error message, which names the chunk.
	ranges   map[string]source.Range
	firstErr error
}

func (r *unreadRecorder) recordRead(offset int64, length int, err error) {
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
func (r *unreadRecorder) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(ctx, buffer, offset)
	r.recordRead(offset, len(buffer), err)
	return count, err
}

// NewSparseReader implements source.File.
func (r *unreadRecorder) NewSparseReader(ctx context.Context) *io.SectionReader {
	reader := r.File.NewSparseReader(ctx)
	if reader == nil {
		return nil
	}
	return io.NewSectionReader(recordedReader{reader, r}, 0, reader.Size())
}

type recordedReader struct {
	reader   io.ReaderAt
	recorder *unreadRecorder
}

func (r recordedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.reader.ReadAt(buffer, offset)
	r.recorder.recordRead(offset, len(buffer), err)
	return count, err
}

// getFirstError returns nil if no read has failed.
func (r *unreadRecorder) getFirstError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.firstErr
}

// selectRanges returns at most maxUnreadRangeCount evenly spaced ones of the recorded ranges.
func (r *unreadRecorder) selectRanges() (selected []source.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ranges := slices.SortedFunc(maps.Values(r.ranges), func(a, b source.Range) int { return cmp.Compare(a.Start, b.Start) })
	count := min(len(ranges), maxUnreadRangeCount)
	for index := range count {
		selected = append(selected, ranges[index*len(ranges)/count])
	}
	return selected
}

// checkUnreadRanges fails with segment.ErrSuperseded if one of ranges, which the probe could not read, is readable now.
func checkUnreadRanges(ctx context.Context, file source.File, ranges []source.Range) error {
	var group errgroup.Group
	for _, unread := range ranges {
		group.Go(func() error {
			_, err := io.Copy(io.Discard,
				io.NewSectionReader(source.NewReader(source.LimitReadAhead(ctx, 0), file), unread.Start, unread.Length()))
			if err == nil {
				return fmt.Errorf("%w: the probe could not read offset %d, which is readable now", segment.ErrSuperseded, unread.Start)
			} else if problem.GetCode(err) == problem.SourceDamaged {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
