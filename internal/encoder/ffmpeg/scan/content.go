package scan

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/dimora/playhead/internal/media/container/integrity"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sequential"
)

const (
	// HeadBytes is the size of the start of a file that a pass still holds after it has read all of that.
	HeadBytes = 2 * sequential.PieceBytes
	// progressBytes is the distance between two reports of progress.
	progressBytes = 4 << 20
	// The search for the end of a gap takes steps of minGapStepBytes or more. Within a pass, they stay in its window.
	minGapStepBytes, maxPassStepBytes = 64 << 10, sequential.PieceBytes / 2
	// maxDamageDistance is the largest distance between two overwritten ranges that count as one.
	maxDamageDistance = 1 << 20
)

// Content gives a scan the bytes of a file, with zeros in place of missing and damaged chunks. It is safe for concurrent use.
type Content struct {
	// ctx is that of the pass, if there is one, and outerContext never is.
	ctx, outerContext context.Context
	file              source.File
	// pass is nil if the reads go through the cache.
	pass           *sequential.Pass
	reportProgress func(offset int64) error

	mutex sync.Mutex
	// gaps holds the unreadable ranges, in ascending order.
	gaps        []sequential.Damage
	overwritten []Overwritten
	// readEnd is the furthest offset that was read, and reportedEnd the last argument of reportProgress.
	readEnd, reportedEnd int64
}

// Overwritten is a readable range without valid packets.
type Overwritten = integrity.Damage

// OpenContent returns a Content whose reads go through the cache.
func OpenContent(ctx context.Context, file source.File) *Content {
	return &Content{ctx: ctx, outerContext: ctx, file: file}
}

// StartPass returns a Content that loads each byte of a whole file once. reportProgress can be nil. The caller must Close it.
func StartPass(ctx context.Context, file source.File, reportProgress func(offset int64) error) *Content {
	passContext, pass := sequential.Start(ctx)
	return &Content{ctx: passContext, outerContext: ctx, file: file, pass: pass, reportProgress: reportProgress}
}

// MarkUrgent is sequential.Pass.MarkUrgent.
func (c *Content) MarkUrgent() { c.pass.MarkUrgent() }

// Close ends the loads of a pass.
func (c *Content) Close() { c.pass.Close() }

// OpenFile returns the file of a pass, for reads in any order. Those near its start share the loads of the pass.
func (c *Content) OpenFile() source.File { return headFile{c.file, c.ctx} }

type headFile struct {
	source.File
	passContext context.Context
}

func (f headFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) <= HeadBytes {
		ctx = f.passContext
	}
	return f.File.ReadAt(ctx, buffer, offset)
}

// OpenView returns a reader of the content.
func (c *Content) OpenView() *io.SectionReader { return io.NewSectionReader(c, 0, c.file.Size()) }

// openStrictView is OpenView, but its reads fail in a gap.
func (c *Content) openStrictView() *io.SectionReader {
	return io.NewSectionReader(strictContent{c, math.MaxInt64}, 0, c.file.Size())
}

// openProcessView is openStrictView for ffmpeg, whose read of an index at the end must not make the pass skip the packets.
func (c *Content) openProcessView() *io.SectionReader {
	return io.NewSectionReader(strictContent{c, sequential.PieceBytes}, 0, c.file.Size())
}

type strictContent struct {
	*Content
	maxSkippedBytes int64
}

func (c strictContent) ReadAt(buffer []byte, offset int64) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if offset-c.readEnd > c.maxSkippedBytes {
		return c.file.ReadAt(c.outerContext, buffer, offset)
	}
	return c.readLocked(buffer, offset)
}

func (c *Content) readLocked(buffer []byte, offset int64) (int, error) {
	if err := c.ctx.Err(); err != nil {
		return 0, err
	} else if c.reportProgress != nil && c.readEnd >= c.reportedEnd+progressBytes {
		if err := c.reportProgress(c.readEnd); err != nil {
			return 0, err
		}
		c.reportedEnd = c.readEnd
	}
	count, err := c.file.ReadAt(c.ctx, buffer, offset)
	if c.readEnd = max(c.readEnd, offset+int64(count)); count == len(buffer) {
		return count, nil
	}
	return count, err
}

// ReadAt implements io.ReaderAt for ranges inside the file.
func (c *Content) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count < len(buffer) {
		position, rest := offset+int64(count), buffer[count:]
		next := sort.Search(len(c.gaps), func(index int) bool { return c.gaps[index].End > position })
		if next < len(c.gaps) && c.gaps[next].Start <= position {
			rest = rest[:min(int64(len(rest)), c.gaps[next].End-position)]
			clear(rest)
			count += len(rest)
			continue
		} else if next < len(c.gaps) {
			rest = rest[:min(int64(len(rest)), c.gaps[next].Start-position)]
		}
		readCount, err := c.readLocked(rest, position)
		if count += readCount; problem.GetCode(err) == problem.SourceDamaged {
			var gap sequential.Damage
			gap, err = c.findGapLocked(rest[readCount:], position+int64(readCount), err)
			c.gaps, c.readEnd = slices.Insert(c.gaps, next, gap), max(c.readEnd, gap.End)
		}
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

// findGapLocked returns the first unreadable range that a read of buffer at offset meets. That read has failed with cause.
func (c *Content) findGapLocked(buffer []byte, offset int64, cause error) (gap sequential.Damage, err error) {
	isUnreadable := func(data []byte, offset int64) bool {
		if err != nil || offset >= c.file.Size() {
			return false
		}
		_, readErr := c.file.ReadAt(source.LimitReadAhead(c.ctx, 0), data, offset)
		if problem.GetCode(readErr) != problem.SourceDamaged && !errors.Is(readErr, io.EOF) {
			err = readErr
		}
		return problem.GetCode(readErr) == problem.SourceDamaged
	}
	gap.Start, gap.Err = offset, cause
	if !isUnreadable(buffer[:1], offset) {
		gap.Start += int64(sort.Search(len(buffer), func(index int) bool { return isUnreadable(buffer[:index+1], offset) }))
	}
	low, high := gap.Start, gap.Start
	for isUnreadable(buffer[:1], high) {
		step := max(minGapStepBytes, (high-gap.Start)/2)
		if c.pass != nil {
			step = min(step, maxPassStepBytes)
		}
		low, high = high, min(high+step, c.file.Size())
	}
	gap.End = low + int64(sort.Search(int(high-low), func(index int) bool { return !isUnreadable(buffer[:1], low+int64(index)) }))
	if gap.Length() == 0 && err == nil {
		err = problem.Errorf(problem.SourceUnavailable, "the chunks changed during the scan: %v", cause)
	}
	return gap, err
}

// MarkOverwritten records a range without valid packets, unless a gap explains it. cause describes it.
func (c *Content) MarkOverwritten(damaged source.Range, cause string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := sort.Search(len(c.gaps), func(index int) bool { return c.gaps[index].End > damaged.Start })
	switch last := len(c.overwritten) - 1; {
	case next < len(c.gaps) && c.gaps[next].Start < damaged.End:
	case last >= 0 && damaged.Start >= c.overwritten[last].Start && damaged.Start <= c.overwritten[last].End+maxDamageDistance:
		c.overwritten[last].End = max(c.overwritten[last].End, damaged.End)
	default:
		c.overwritten = append(c.overwritten, Overwritten{Range: damaged, Cause: cause})
	}
}

// listGaps returns the unreadable ranges that reads have met.
func (c *Content) listGaps() []sequential.Damage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.gaps)
}

// Finish reads the rest of the file of a pass, and returns its unreadable ranges in ascending order.
func (c *Content) Finish() ([]sequential.Damage, error) {
	if _, err := io.CopyBuffer(struct{ io.Writer }{io.Discard},
		io.NewSectionReader(c, c.readEnd, c.file.Size()-c.readEnd), make([]byte, minGapStepBytes)); err != nil {
		return nil, err
	}
	// The pass has also authenticated the bytes that the scan has skipped.
	damage, err := c.pass.Finish(c.file)
	if errors.Is(err, io.EOF) || err == nil && damage == nil { // The file has no stored form, or no damage.
		return c.listGaps(), nil
	}
	return damage, err
}

// ListOverwritten returns the arguments of MarkOverwritten, with neighbours merged. No scan may be in progress.
func (c *Content) ListOverwritten() []Overwritten { return c.overwritten }

// ClearOverwritten empties the result of ListOverwritten.
func (c *Content) ClearOverwritten() { c.overwritten = nil }
