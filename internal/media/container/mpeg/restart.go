package mpeg

const (
	// maxIgnoredOverlap covers the different ends of the streams of a recording that was cut at an arbitrary byte.
	maxIgnoredOverlap = ticksPerSecond / 2
	// maxAudioPacketTicks bounds the estimated duration of the last packet before a jump.
	maxAudioPacketTicks = ticksPerSecond
)

// placeRestart completes the span of a backward jump between two headers of the reference stream. all has those between.
func (s *search) placeRestart(span *Span, all []header, before, after header, frameDuration int64) error {
	earlier, err := s.readStreams(before.offset, s.spans[len(s.spans)-1].Offset)
	if err != nil {
		return err
	}
	for _, h := range all {
		if h.offset > before.offset && h.offset < span.Offset && s.followsRestart(h, earlier[h.id], before, after) {
			span.Offset = h.offset
		} else if h.offset > before.offset {
			earlier[h.id] = append(earlier[h.id], h)
		}
	}
	overlap, err := s.measureOverlap(*span, frameDuration)
	span.Shift += overlap
	return err
}

// followsRestart reports whether h, between before and after, has the later clock. own holds the earlier headers of its stream.
func (s *search) followsRestart(h header, own []header, before, after header) bool {
	isCloserToAfter := measureDistance(before, h) <= measureDistance(before, after)/2
	switch {
	case len(own) == 0:
		// A muxer can store all of a sparse video after the audio.
		return isCloserToAfter && (!s.findsOnlyRestarts || before.offset-s.spans[len(s.spans)-1].Offset > maxInterleaveBytes/2)
	case h.isVideo() && s.findsOnlyRestarts:
		return measureDistance(own[len(own)-1], h) <= 0
	default:
		return isCloserToAfter || measureDistance(own[len(own)-1], h) < -maxBackwardJump
	}
}

// measureOverlap returns the ticks by which span, which follows a backward jump, must be delayed so that none of its
// streams starts before it has ended in the earlier spans. Audio can last minutes longer than the last video frame.
func (s *search) measureOverlap(span Span, frameDuration int64) (overlap int64, _ error) {
	earlier, err := s.readStreams(span.Offset, s.spans[len(s.spans)-1].Offset)
	if err != nil {
		return 0, err
	}
	later, err := s.readStreams(span.Offset, s.source.Size())
	for id, headers := range earlier {
		if len(later[id]) == 0 {
			continue
		}
		duration := frameDuration
		if last := len(headers) - 1; id != s.referenceID {
			duration = min(max(measureDistance(headers[max(last-1, 0)], headers[last]), 0), maxAudioPacketTicks)
		}
		start := later[id][0].getPresentationTime() + span.Shift
		for _, h := range headers {
			end := h.getPresentationTime() + findSpan(s.spans, h.offset, h.getPresentationTime()).Shift + duration
			overlap = max(overlap, subtractTimestamps(end, start))
		}
	}
	if overlap <= maxIgnoredOverlap {
		return 0, err
	}
	return overlap, err
}

// readStreams reads from offset towards limit until it has met each known stream, and returns the headers by stream ID.
func (s *search) readStreams(offset, limit int64) (streams map[int64][]header, _ error) {
	for size := int64(scanBytes); ; size *= 4 {
		end := min(max(limit, offset-size), offset+size)
		_, headers, err := s.readHeaders(max(min(offset, end)-transportPacketBytes, 0), max(offset, end)+maxHeaderBytes)
		streams = map[int64][]header{}
		for _, h := range headers {
			if h.offset >= min(offset, end) && h.offset < max(offset, end) {
				streams[h.id] = append(streams[h.id], h)
			}
		}
		if err != nil || len(streams) >= s.countStreams() || end == limit || 4*size > maxInterleaveBytes {
			return streams, err
		}
	}
}
