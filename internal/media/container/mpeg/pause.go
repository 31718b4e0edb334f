package mpeg

import "slices"

// isPause reports whether the forward jump between two headers of the reference stream is a gap of that stream alone.
// Sparse video lies up to minutes from the other streams' packets of the same time, on either side.
func (s *search) isPause(before, after header) (bool, error) {
	if isPause, err := s.hasContinuousStream(after.offset, before, -1); isPause || err != nil {
		return isPause, err
	}
	return s.hasContinuousStream(after.offset, after, 1)
}

// hasContinuousStream reads from offset in direction, which is 1 or -1. At a jump of the clock, another stream either has
// the time of edge there, or reaches it by a jump of its own. The result is true if a stream does neither.
func (s *search) hasContinuousStream(offset int64, edge header, direction int64) (bool, error) {
	for size := int64(searchBytes); size <= maxInterleaveBytes && s.countStreams() > 1; size *= 4 {
		end := offset + direction*size
		_, headers, err := s.readHeaders(max(min(offset, end), 0), max(offset, end))
		if err != nil {
			return false, err
		}
		if direction < 0 {
			slices.Reverse(headers)
		}
		streams := map[int64][]header{}
		for _, h := range headers {
			if s.isOtherStream(h) {
				streams[h.id] = append(streams[h.id], h)
			}
		}
		needsMoreBytes := len(streams) == 0
		for _, stream := range streams {
			if direction*measureDistance(stream[0], edge) <= maxInterleaveTicks {
				continue
			}
			count := countContinuousHeaders(stream)
			if direction*measureDistance(stream[0], stream[count-1]) > 2*maxInterleaveTicks {
				return true, nil
			}
			needsMoreBytes = needsMoreBytes || count == len(stream)
		}
		if !needsMoreBytes || end <= 0 || end >= s.source.Size() {
			break
		}
	}
	return false, nil
}

// countContinuousHeaders returns the number of headers of one stream before its first gap or jump.
func countContinuousHeaders(stream []header) int {
	for index := 1; index < len(stream); index++ {
		if distance := measureDistance(stream[index-1], stream[index]); max(distance, -distance) > maxInterleaveTicks {
			return index
		}
	}
	return len(stream)
}

func (s *search) countStreams() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.firstOffsets)
}
