package container

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math"
	"sync/atomic"
	"weak"
)

// Pages collects the index pages of a title.
type Pages [][]byte

// AddPages appends pages and returns the number of the first.
func (p *Pages) AddPages(pages ...[]byte) uint32 {
	*p = append(*p, pages...)
	return uint32(len(*p) - len(pages))
}

// LoadPage is a PageLoader.
func (p *Pages) LoadPage(page uint32) ([]byte, error) { return (*p)[page], nil }

// PageLoader returns an element of Pages, which is read-only.
type PageLoader func(page uint32) ([]byte, error)

// SampleEncoder writes a page of samples, each as four varints relative to the sample before it.
type SampleEncoder struct {
	Page        []byte
	SampleCount int

	previous Sample
}

// AddSample appends sample to the page.
func (e *SampleEncoder) AddSample(sample Sample) {
	sizeAndFlag := sample.Size << 1
	if sample.IsKeyframe {
		sizeAndFlag++
	}
	page := binary.AppendVarint(e.Page, sample.Offset-e.previous.Offset-e.previous.Size)
	page = binary.AppendVarint(page, sizeAndFlag)
	page = binary.AppendVarint(page, sample.PTS-e.previous.PTS-e.previous.Duration)
	e.Page = binary.AppendVarint(page, sample.Duration-e.previous.Duration)
	e.previous = sample
	e.SampleCount++
}

// DecodeSamples iterates over a page that a SampleEncoder wrote.
func DecodeSamples(page []byte) iter.Seq[Sample] { return DecodeSamplesFrom(page, math.MinInt64) }

// DecodeSamplesFrom is DecodeSamples from the last keyframe, if any, that precedes all samples with a PTS above start.
// page must never change, and no shorter page may share its memory.
func DecodeSamplesFrom(page []byte, start int64) iter.Seq[Sample] {
	return func(yield func(Sample) bool) {
		cursor := skipSamples(page, start)
		sample := Sample{Offset: cursor.endOffset, PTS: cursor.pts, Duration: cursor.duration}
		for position := cursor.position; ; {
			var values [4]int64
			if position = decodeValues(page, position, &values); position < 0 {
				return
			}
			sample = Sample{
				Offset: sample.Offset + sample.Size + values[0], Size: values[1] >> 1, IsKeyframe: values[1]&1 == 1,
				PTS: sample.PTS + sample.Duration + values[2], Duration: sample.Duration + values[3],
			}
			if !yield(sample) {
				return
			}
		}
	}
}

// pageCursor is the state of a decoder before a keyframe of a page. No sample up to that keyframe has a PTS above maxPTS.
type pageCursor struct {
	page                             weak.Pointer[byte]
	position                         int
	endOffset, pts, duration, maxPTS int64
}

// latestCursors holds the latest result of skipSamples by a hash of the page's address. Playback then skips only one segment.
var latestCursors [1 << 12]atomic.Pointer[pageCursor]

var cursorSeed = maphash.MakeSeed()

// skipSamples returns the cursor before the first sample of DecodeSamplesFrom.
func skipSamples(page []byte, start int64) (keyframe pageCursor) {
	if len(page) == 0 || start == math.MinInt64 {
		return keyframe
	}
	keyframe.page, keyframe.maxPTS = weak.Make(&page[0]), math.MinInt64
	slot := &latestCursors[maphash.Comparable(cursorSeed, keyframe.page)%uint64(len(latestCursors))]
	if latest := slot.Load(); latest != nil && latest.page == keyframe.page && latest.maxPTS <= start {
		keyframe = *latest
	}
	var values [4]int64
	for cursor := keyframe; ; {
		next := decodeValues(page, cursor.position, &values)
		pts := cursor.pts + cursor.duration + values[2]
		if cursor.maxPTS = max(cursor.maxPTS, pts); next < 0 || pts > start {
			slot.Store(new(keyframe))
			return keyframe
		} else if values[1]&1 == 1 {
			keyframe = cursor
		}
		cursor.position, cursor.pts = next, pts
		cursor.endOffset, cursor.duration = cursor.endOffset+values[0]+values[1]>>1, cursor.duration+values[3]
	}
}

// decodeValues reads the varints of the sample at position. It returns the position of the next one, or -1 at the end of page.
func decodeValues(page []byte, position int, values *[4]int64) int {
	for index := range values {
		var zigzag uint64
		var length int
		rest := page[position:]
		if len(rest) > 1 && rest[0]&rest[1] < 0x80 { // It has one or two bytes, which a branch would mispredict.
			continuation := uint64(rest[0] >> 7)
			zigzag, length = uint64(rest[0]&0x7F)|continuation*uint64(rest[1])<<7, 1+int(continuation)
		} else if zigzag, length = binary.Uvarint(rest); length <= 0 {
			return -1
		}
		values[index], position = int64(zigzag>>1)^-int64(zigzag&1), position+length
	}
	return position
}
