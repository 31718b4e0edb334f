// Package mpeg gives random access to MPEG transport and program streams, in which
// ffmpeg can seek only if one clock runs through the file without a jump or a repeat.
// It also demultiplexes the LPCM and the MPEG video of program streams.
package mpeg

import (
	"io"
	"slices"
	"sort"
)

// Layout describes the timestamps of a source. It is zero for most. Its JSON form is stored.
type Layout struct {
	Spans []Span `json:",omitempty"`
	// Checkpoints is set if some stream must be read in sections.
	Checkpoints []Checkpoint `json:",omitempty" output:"-"`
}

// maxInterleaveBytes bounds how far from a jump a frame of its other side can lie.
const maxInterleaveBytes = 16 << 20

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
	return rewriteHeaders(source, func(h header, _ []byte, _ int) {
		for field := range slices.Chunk(h.fields, timestampBytes) {
			ticks := parseTimestamp(field)
			putTimestamp(field, ticks+findSpan(spans, h.offset, ticks).Shift)
		}
	})
}

func findSpan(spans []Span, offset, ticks int64) Span {
	next := sort.Search(len(spans), func(index int) bool { return spans[index].Offset > offset })
	// Far from a jump, a wraparound would reverse the comparison with its threshold.
	isNear := func(span Span) bool {
		return span.Threshold != nil && max(span.Offset-offset, offset-span.Offset) < maxInterleaveBytes
	}
	if next < len(spans) && isNear(spans[next]) && subtractTimestamps(ticks, *spans[next].Threshold) >= 0 {
		return spans[next]
	}
	if isNear(spans[next-1]) && subtractTimestamps(ticks, *spans[next-1].Threshold) < 0 {
		return spans[next-2]
	}
	return spans[next-1]
}

// rewriteHeaders returns a view of source in which rewrite has changed each PES header, which lies at position of data.
func rewriteHeaders(source *io.SectionReader, rewrite func(h header, data []byte, position int)) *io.SectionReader {
	return rewriteRanges(source, func(data []byte, offset int64) {
		for _, h := range slices.Collect(listHeaders(data, offset)) {
			rewrite(h, data, int(h.offset-offset))
		}
	})
}

// rewriteRanges returns a view of source in which rewrite has changed each range that is read, with whole headers at its ends.
func rewriteRanges(source *io.SectionReader, rewrite func(data []byte, offset int64)) *io.SectionReader {
	return io.NewSectionReader(rewritingReader{source, rewrite}, 0, source.Size())
}

type rewritingReader struct {
	source  *io.SectionReader
	rewrite func(data []byte, offset int64)
}

// ReadAt is called only with ranges inside the source.
func (r rewritingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	start := max(offset-packetContextBytes, 0)
	data, err := readRange(r.source, start, offset+int64(len(buffer))+maxHeaderBytes)
	if err != nil {
		return 0, err
	}
	r.rewrite(data, start)
	return copy(buffer, data[offset-start:]), nil
}

// readRange returns the part of [start, end) that lies inside source.
func readRange(source *io.SectionReader, start, end int64) ([]byte, error) {
	data := make([]byte, max(min(end, source.Size())-start, 0))
	if count, err := source.ReadAt(data, start); count < len(data) {
		return nil, err
	}
	return data, nil
}
