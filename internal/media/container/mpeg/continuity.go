package mpeg

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// zeroRunBytes exceeds the packets and the stuffing of transport and program streams.
	zeroRunBytes = 4 << 10
	// maxHeaderDistance is the longest time between two timestamps that the standard allows.
	maxHeaderDistance = 700 * time.Millisecond
	// maxCursorCount covers the connections of one process that read at the same time.
	maxCursorCount = 8
)

var zeroRun = make([]byte, zeroRunBytes)

// CheckContinuity returns a view of source whose sequential reads fail at a backward jump
// of the timestamps, or at a zero-filled range, that affects the timestamps from start to end.
func CheckContinuity(source *io.SectionReader, description *media.Description, start, end time.Duration) *io.SectionReader {
	checker := &continuityChecker{
		source: source, isTransport: description.Format == media.FormatMPEGTS, streamID: description.ListMediaStreams()[0].ID,
		startTicks: timescale.ConvertToTicks(start), length: end - start,
	}
	return io.NewSectionReader(checker, 0, source.Size())
}

type continuityChecker struct {
	source      *io.SectionReader
	isTransport bool
	streamID    int64
	startTicks  int64
	length      time.Duration

	mutex   sync.Mutex
	cursors []*cursor
}

// cursor is the state of one sequential read.
type cursor struct {
	offset int64
	// times holds the latest decode times, relative to startTicks.
	times []time.Duration
	// hasZeroRun means that a zero-filled range follows the last of times.
	hasZeroRun bool
}

func (c *continuityChecker) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := c.source.ReadAt(buffer, offset)
	end := offset + int64(count)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := &cursor{offset: offset}
	isContinued := func(other *cursor) bool { return offset <= other.offset && other.offset < end }
	if index := slices.IndexFunc(c.cursors, isContinued); index >= 0 {
		current, c.cursors = c.cursors[index], slices.Concat(c.cursors[:index], c.cursors[index+1:])
	}
	c.cursors = append(c.cursors[max(len(c.cursors)-maxCursorCount, 0):], current)
	if err := c.advanceCursor(current, buffer[current.offset-offset:count]); err != nil {
		return 0, err
	}
	return count, err
}

func (c *continuityChecker) advanceCursor(current *cursor, data []byte) error {
	position := int64(0)
	for _, h := range identifyHeaders(data, 0, c.isTransport) {
		if h.id != c.streamID {
			continue
		}
		instant := timescale.ConvertToDuration(subtractTimestamps(h.getDecodeTime(), c.startTicks))
		hasZeroRun := current.hasZeroRun || bytes.Contains(data[position:h.offset], zeroRun)
		current.times, current.hasZeroRun, position = append(current.times[max(len(current.times)-3, 0):], instant), false, h.offset
		if err := c.checkTimes(current.times, hasZeroRun, current.offset+position); err != nil {
			return err
		}
	}
	current.hasZeroRun = current.hasZeroRun || bytes.Contains(data[position:], zeroRun)
	current.offset += int64(len(data))
	return nil
}

func (c *continuityChecker) checkTimes(times []time.Duration, hasZeroRun bool, offset int64) error {
	if last := len(times) - 1; hasZeroRun && last > 0 && times[last-1] <= c.length && times[last] >= 0 &&
		(c.isTransport || times[last]-times[last-1] > maxHeaderDistance) {
		return fmt.Errorf("%w: a range before offset %d is zero-filled", container.ErrOverwritten, offset)
	}
	// Two timestamps on each side distinguish a jump from a transmission error.
	if len(times) == 4 {
		before, after := min(times[0], times[1]), max(times[2], times[3])
		if before-after > timescale.ConvertToDuration(maxBackwardJump) && after <= c.length && before >= 0 {
			return problem.Errorf(problem.SourceDamaged, "the timestamps jump back by %s near offset %d, "+
				"so two passages claim the same time: remux the source", (before - after).Round(time.Second), offset)
		}
	}
	return nil
}

// ZeroRunDetector is an io.ReaderAt that records whether it has read a zero-filled range. It is for one goroutine.
type ZeroRunDetector struct {
	Source     io.ReaderAt
	HasZeroRun bool
}

// ReadAt implements io.ReaderAt.
func (d *ZeroRunDetector) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := d.Source.ReadAt(buffer, offset)
	d.HasZeroRun = d.HasZeroRun || bytes.Contains(buffer[:count], zeroRun)
	return count, err
}
