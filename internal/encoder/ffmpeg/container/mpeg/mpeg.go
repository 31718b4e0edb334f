// Package mpeg removes timestamp discontinuities from MPEG transport and
// program streams, in which ffmpeg can seek only if timestamps are continuous.
// It also demultiplexes DVD LPCM.
package mpeg

import (
	"io"
	"slices"
	"sort"
)

// Span is a byte range with continuous timestamps. It ends where the next starts. Its JSON form is stored.
type Span struct {
	Offset int64
	// Shift is the number of 90 kHz ticks that is added to each timestamp.
	Shift int64
	// Threshold is set if the span starts with a forward jump, and is the
	// timestamp in the middle of the jump. It assigns the frames that
	// interleaving or reordering placed on the other side of Offset.
	Threshold *int64 `json:",omitempty"`
}

// ApplySpans returns a view of source with shifted timestamps.
func ApplySpans(source *io.SectionReader, spans []Span) *io.SectionReader {
	if len(spans) == 0 {
		return source
	}
	return io.NewSectionReader(shiftedReader{source, spans}, 0, source.Size())
}

type shiftedReader struct {
	source *io.SectionReader
	spans  []Span
}

// ReadAt is called only with ranges inside the source.
func (r shiftedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	start := max(offset-maxHeaderBytes, 0)
	data, err := readRange(r.source, start, offset+int64(len(buffer))+maxHeaderBytes)
	if err != nil {
		return 0, err
	}
	for _, header := range slices.Collect(listHeaders(data, start)) {
		for field := range slices.Chunk(header.fields, timestampBytes) {
			ticks := parseTimestamp(field)
			putTimestamp(field, ticks+r.findSpan(header.offset, ticks).Shift)
		}
	}
	return copy(buffer, data[offset-start:]), nil
}

func (r shiftedReader) findSpan(offset, ticks int64) Span {
	next := sort.Search(len(r.spans), func(index int) bool { return r.spans[index].Offset > offset })
	if next < len(r.spans) && r.spans[next].Threshold != nil && subtractTimestamps(ticks, *r.spans[next].Threshold) >= 0 {
		return r.spans[next]
	}
	if threshold := r.spans[next-1].Threshold; threshold != nil && subtractTimestamps(ticks, *threshold) < 0 {
		return r.spans[next-2]
	}
	return r.spans[next-1]
}

// readRange returns the part of [start, end) that lies inside source.
func readRange(source *io.SectionReader, start, end int64) ([]byte, error) {
	data := make([]byte, max(min(end, source.Size())-start, 0))
	if count, err := source.ReadAt(data, start); count < len(data) {
		return nil, err
	}
	return data, nil
}
