package mpeg

import (
	"bytes"
	"io"
	"math"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// intervalCount is the number of equal byte ranges whose bounds are sampled.
	intervalCount = 32
	// A search for one header reads searchBytes at a time, up to maxSearchBytes.
	searchBytes    = 64 << 10
	maxSearchBytes = 2 << 20
	// scanBytes is the size of a range that is scanned instead of bisected.
	scanBytes = 512 << 10
	// An outlier is one of the ranges whose durations deviate most from their sizes, and by a multiple of the median deviation.
	maxOutlierCount = 4
	outlierFactor   = 3
	// maxBisectionCount bounds the reads of one file.
	maxBisectionCount = 256
	// Jumps within these limits are gaps or jitter. The forward limit is ffmpeg's.
	maxForwardJump  = 10 * ticksPerSecond
	maxBackwardJump = ticksPerSecond
	// maxInterleaveTicks is how far apart neighbouring packets are unless an encoder has delayed one.
	maxInterleaveTicks = maxForwardJump / 4
	// firstDecodeTime leaves room for streams that start before the reference stream.
	firstDecodeTime = 100 * ticksPerSecond
)

var pictureStartCode = []byte{0, 0, 1, 0}

// search finds the discontinuities of one reference stream.
type search struct {
	source      *io.SectionReader
	isTransport bool
	referenceID int64
	// survey, if set, makes findSpans scan each range in which it has an irregular header, and no other.
	survey *Survey
	// findsOnlyRestarts means that the reference is audio beside sparse video, so a forward jump can be a gap.
	findsOnlyRestarts bool
	ticksPerByte      float64
	bisectionCount    int
	spans             []Span
	// ignoredIDs holds the streams that are neither video nor audio. Teletext, for one, can have another clock.
	ignoredIDs []int64

	mutex sync.Mutex
	// firstOffsets maps the ID of each stream to its earliest header that was read.
	firstOffsets map[int64]int64
}

// findSpans sets spans, and returns evenly spaced headers of the reference stream. Without
// a survey, ranges whose duration does not fit their size are bisected.
func (s *search) findSpans(audio []*media.Audio) (bounds []header, err error) {
	_, headers, err := s.readHeaders(0, scanBytes)
	if len(headers) == 0 {
		return nil, err
	}
	first := headers[max(slices.IndexFunc(headers, header.isVideo), 0)]
	s.referenceID, s.spans = first.id, []Span{{Shift: firstDecodeTime - first.getDecodeTime()}}
	bounds, err = s.findJumps()
	if len(bounds) > intervalCount || !first.isVideo() || len(audio) == 0 || err != nil {
		return bounds, err
	}
	// Video that some samples lack can hide a restart of the clock: the frames of two stills have the same time.
	videoSpans := s.spans
	s.referenceID, s.findsOnlyRestarts, s.spans, s.bisectionCount = audio[0].ID, true, videoSpans[:1:1], 0
	if audioBounds, err := s.findJumps(); len(s.spans) > len(videoSpans) || err != nil {
		return audioBounds, err
	}
	s.spans = videoSpans
	return bounds, nil
}

// findJumps is findSpans for the stream with referenceID.
func (s *search) findJumps() (bounds []header, err error) {
	if bounds, err = s.sampleHeaders(); len(bounds) < 2 || err != nil {
		return bounds, err
	}
	var rates []float64
	for index, high := range bounds[1:] {
		rates = append(rates, float64(measureDistance(bounds[index], high))/float64(high.offset-bounds[index].offset))
	}
	slices.Sort(rates)
	s.ticksPerByte = max(rates[len(rates)/2], 0)
	var deviations []int64
	for index, high := range bounds[1:] {
		deviations = append(deviations, s.measureDeviation(bounds[index], high))
	}
	sorted := slices.Sorted(slices.Values(deviations))
	minOutlier := max(sorted[max(len(sorted)-maxOutlierCount, 0)], outlierFactor*sorted[len(sorted)/2], maxBackwardJump/2)
	for index, high := range bounds[1:] {
		if err := s.bisectRange(bounds[index], high, deviations[index] >= minOutlier); err != nil {
			return nil, err
		}
	}
	if len(s.spans) > maxBisectionCount {
		s.spans = s.spans[:1]
	}
	return bounds, nil
}

// readHeaders returns the bytes and the headers in [start, end).
func (s *search) readHeaders(start, end int64) ([]byte, []header, error) {
	data, err := readRange(s.source, start, end)
	headers := slices.DeleteFunc(identifyHeaders(data, start, s.isTransport), func(h header) bool {
		return slices.Contains(s.ignoredIDs, h.id)
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, h := range headers {
		if offset, isKnown := s.firstOffsets[h.id]; !isKnown || h.offset < offset {
			s.firstOffsets[h.id] = h.offset
		}
	}
	return data, headers, err
}

func (s *search) estimateDistance(from, to header) int64 {
	return int64(s.ticksPerByte * float64(to.offset-from.offset))
}

func (s *search) measureDeviation(from, to header) int64 {
	deviation := measureDistance(from, to) - s.estimateDistance(from, to)
	return max(deviation, -deviation)
}

func measureDistance(from, to header) int64 {
	return subtractTimestamps(to.getDecodeTime(), from.getDecodeTime())
}

// sampleHeaders returns evenly spaced headers of the reference stream, including its last.
func (s *search) sampleHeaders() ([]header, error) {
	samples := make([][]header, intervalCount+1)
	var group errgroup.Group
	for index := range int64(intervalCount) {
		group.Go(func() error {
			headers, err := s.searchHeaders(s.source.Size()*index/intervalCount, searchBytes)
			samples[index] = headers[:min(len(headers), 1)]
			return err
		})
	}
	group.Go(func() error {
		headers, err := s.searchHeaders(max(s.source.Size()-searchBytes, 0), -searchBytes)
		samples[intervalCount] = headers[max(len(headers)-1, 0):]
		return err
	})
	err := group.Wait()
	return slices.CompactFunc(slices.Concat(samples...), func(a, b header) bool { return a.offset == b.offset }), err
}

// searchHeaders moves from start by step bytes at a time, and returns the first headers of the reference stream that it reads.
func (s *search) searchHeaders(start, step int64) (headers []header, err error) {
	for count := int64(0); count < maxSearchBytes/searchBytes && len(headers) == 0 && err == nil; count++ {
		offset := max(start+count*step, 0)
		_, headers, err = s.readHeaders(offset, offset+searchBytes+maxHeaderBytes)
		headers = slices.DeleteFunc(headers, s.isOtherStream)
	}
	return headers, err
}

func (s *search) isOtherStream(h header) bool { return h.id != s.referenceID }

// bisectRange searches both halves of a range whose duration is implausible, and the less plausible half of an outlier.
func (s *search) bisectRange(low, high header, isOutlier bool) error {
	size, isSurveyed := high.offset-low.offset, s.survey != nil
	if isSurveyed && !s.survey.hasIrregularHeader(low.offset, high.offset) {
		return nil
	} else if size <= scanBytes || isSurveyed && size <= container.ReadBudgetBytes/intervalCount+scanBytes {
		return s.scanRange(low, high)
	}
	actual, expected := measureDistance(low, high), s.estimateDistance(low, high)
	isPlausible := !isOutlier && actual > expected/4 && actual < expected*3/2+maxForwardJump
	if !isSurveyed && (isPlausible || s.bisectionCount >= maxBisectionCount) {
		return nil
	}
	s.bisectionCount++
	middle := low.offset + size/2
	if isSurveyed {
		middle = s.selectSplit(low.offset, high.offset)
	}
	headers, err := s.searchHeaders(middle, searchBytes)
	switch {
	case len(headers) == 0 && err == nil && isSurveyed && size <= container.ReadBudgetBytes:
		return s.scanRange(low, high)
	case len(headers) == 0:
		return err
	case headers[0].offset >= high.offset:
		return s.scanRange(low, high)
	}
	isFirstWorse := s.measureDeviation(low, headers[0]) > s.measureDeviation(headers[0], high)
	if err := s.bisectRange(low, headers[0], isOutlier && isFirstWorse); err != nil {
		return err
	}
	return s.bisectRange(headers[0], high, isOutlier && !isFirstWorse)
}

// selectSplit returns an offset between start and end, just before or after the first block with an irregular header.
func (s *search) selectSplit(start, end int64) int64 {
	block := start / scanBytes
	block += int64(sort.Search(int(end/scanBytes-block), func(index int) bool {
		return s.survey.hasIrregularHeader(start, (block+int64(index))*scanBytes)
	}))
	if offset := (block - 1) * scanBytes; offset > start+scanBytes {
		return offset
	}
	return min((block+1)*scanBytes, end-scanBytes)
}

// scanRange adds a span for each jump after low, up to and including high.
func (s *search) scanRange(low, high header) error {
	start := max(low.offset-searchBytes, 0) // Earlier headers give the frame duration.
	data, all, err := s.readHeaders(start, high.offset+maxHeaderBytes)
	references := slices.DeleteFunc(slices.Clone(all), s.isOtherStream)
	frameDuration := int64(ticksPerSecond / 25)
	for index := 1; index < len(references); index++ {
		before, after := references[index-1], references[index]
		// A packet of a program stream can hold several MPEG-2 pictures.
		frameCount := int64(max(bytes.Count(data[before.offset-start:after.offset-start], pictureStartCode), 1))
		if s.findsOnlyRestarts {
			frameCount = 1
		}
		distance := measureDistance(before, after)
		isInsideJump := func(h header) bool {
			return min(measureDistance(before, h), measureDistance(h, after)) > maxInterleaveTicks
		}
		if distance >= -maxBackwardJump && distance <= maxForwardJump {
			frameDuration = max(distance/frameCount, 1)
		} else if after.offset > low.offset && (distance < 0 || !s.findsOnlyRestarts) &&
			!slices.ContainsFunc(selectBetweenRestarts(all, references, index), isInsideJump) {
			span := Span{Offset: after.offset, Shift: s.spans[len(s.spans)-1].Shift + frameCount*frameDuration - distance}
			if distance > 0 {
				if isPause, err := s.isPause(before, after); err != nil {
					return err
				} else if isPause {
					continue
				}
				span.Threshold = new(before.getDecodeTime() + distance/2)
			} else if err := s.placeRestart(&span, all, before, after, frameDuration); err != nil {
				return err
			}
			s.spans = append(s.spans, span)
		}
	}
	return err
}

// selectBetweenRestarts returns the headers of all between the nearest backward jumps of references on both
// sides of the pair that ends at index. The timestamps of the others belong to another clock.
func selectBetweenRestarts(all, references []header, index int) []header {
	isRestart := func(index int) bool {
		return measureDistance(references[index-1], references[index]) < -maxBackwardJump
	}
	start, end := int64(0), int64(math.MaxInt64)
	for earlier := index - 1; earlier > 0 && start == 0; earlier-- {
		if isRestart(earlier) {
			start = references[earlier].offset
		}
	}
	for later := index + 1; later < len(references) && end == math.MaxInt64; later++ {
		if isRestart(later) {
			end = references[later-1].offset
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(h header) bool { return h.offset < start || h.offset > end })
}
