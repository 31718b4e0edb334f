package matroska

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// maxLastBlockDuration is how long before the tagged end of a track its last block can start.
	maxLastBlockDuration = time.Second
	// minCachedGapBytes exceeds the distance of the blocks of an interleaved track.
	minCachedGapBytes = 4 << 20
	maxCachedGapCount = 256
)

// GapCache holds the byte ranges of one source that were read, and have no block of a track.
// It is safe for concurrent use. A nil cache holds nothing.
type GapCache struct {
	mutex sync.Mutex
	gaps  []trackGap
}

type trackGap struct {
	source.Range
	trackNumber int64
}

func (c *GapCache) addGap(trackNumber, start, end int64) {
	if c == nil || end-start < minCachedGapBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gaps = slices.DeleteFunc(c.gaps, func(gap trackGap) bool {
		overlaps := gap.trackNumber == trackNumber && gap.Start <= end && start <= gap.End
		if overlaps {
			start, end = min(start, gap.Start), max(end, gap.End)
		}
		return overlaps
	})
	c.gaps = append(c.gaps[max(len(c.gaps)+1-maxCachedGapCount, 0):], trackGap{source.Range{Start: start, End: end}, trackNumber})
}

// findGapEnd returns the end of the gap that contains offset, or 0.
func (c *GapCache) findGapEnd(trackNumber, offset int64) int64 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, gap := range c.gaps {
		if gap.trackNumber == trackNumber && gap.Start <= offset && offset < gap.End {
			return gap.End
		}
	}
	return 0
}

// audioGap bounds a search through bytes that hold no block of an audio track, which can be most of a film.
type audioGap struct {
	search *trackSearch
	// ownOffset is where the search has last met the track, or where it began.
	ownOffset int64
	// ownTicks is the timestamp of that block in a forward search.
	ownTicks int64
	// isUnbounded caches a negative result of endsEarly.
	isUnbounded bool
}

// isLong reports whether the search ends at offset, where the other tracks are distanceTicks beyond the time range.
// Between the first and the last block of a track, only its neighbouring blocks prove a gap.
func (g *audioGap) isLong(offset, distanceTicks int64) (bool, error) {
	timeRange, timescale := g.search.timeRange, g.search.index.Timescale
	if timeRange.Kind != segment.KindAudio || g.isUnbounded || max(offset-g.ownOffset, g.ownOffset-offset) < container.SearchBytes ||
		distanceTicks < timescale.ConvertToTicks(media.MaxInterleaveError) {
		return false, nil
	} else if timeRange.End < timeRange.Stream.Start || offset < min(g.ownOffset, timeRange.Stream.FirstPacketOffset) {
		return true, nil
	}
	duration, err := g.search.readTaggedDuration()
	if duration == 0 && err == nil {
		endsEarly, err := g.search.endsEarly()
		if g.isUnbounded = !endsEarly; endsEarly && g.search.index.OnSearchLimit != nil {
			g.search.index.OnSearchLimit(timeRange)
		}
		return endsEarly, err
	}
	// ffmpeg counts the duration from timestamp 0, and mkvmerge from the first block.
	end, ownTime := max(timeRange.Stream.Start, 0)+duration, timescale.ConvertToDuration(g.ownTicks)
	hasLastBlock := min((duration-ownTime).Abs(), end-ownTime) < maxLastBlockDuration
	return duration > 0 && (timeRange.Start > end || hasLastBlock), err
}

// endsEarly reports whether the track is not far ahead of the first cues, and has no block among those of the last minute.
func (s *trackSearch) endsEarly() (bool, error) {
	if s.index.CuePage == nil || s.getTrack().IsDisplaced {
		return false, nil
	}
	page, err := s.loadPage(*s.index.CuePage)
	if err != nil {
		return false, err
	}
	cues := slices.Collect(container.DecodeSamples(page))
	second, last := cues[min(1, len(cues)-1)], cues[len(cues)-1]
	maxDistance, isInterleaved := s.index.Timescale.ConvertToTicks(media.MaxInterleaveError), true
	err = s.scanTrack(s.index.FirstCluster, func(isOwn bool, sample container.Sample) bool {
		isInterleaved = !isOwn || sample.PTS < second.PTS+maxDistance
		return isInterleaved && sample.Offset < second.Offset
	})
	if err != nil || !isInterleaved {
		return false, err
	}
	// A muxer holds back the last seconds of the video, so a delayed track precedes them.
	offset, err := s.index.findCluster(s.reader, s.loadPage, last.PTS-maxDistance)
	if err != nil {
		return false, err
	}
	keyframe, err := s.findKeyframe(offset, math.MaxInt64)
	return err == nil && keyframe == nil, err
}

// readTaggedDuration returns the DURATION tag of the track, or 0 if it has no reliable one.
func (s *trackSearch) readTaggedDuration() (time.Duration, error) {
	if s.taggedDuration == nil {
		file, err := ReadMetadata(s.reader)
		if err != nil {
			return 0, err
		}
		s.taggedDuration = new(time.Duration)
		for _, entry := range file.listStreamEntries() {
			// A muxer that writes to a pipe copies a stale tag.
			if entry.getInteger(idTrackNumber) == s.getTrack().Number && file.segmentEnd != unknownSize {
				*s.taggedDuration = file.findTaggedDuration(entry)
			}
		}
	}
	return *s.taggedDuration, nil
}

// findTaggedDuration returns the longest DURATION tag of the track with entry, or 0. Others were copied from an input.
func (m *Metadata) findTaggedDuration(entry element) (longest time.Duration) {
	for tag := range m.elements[idTags].listChildren(idTag) {
		for simple := range tag.listChildren(idSimpleTag) {
			fields := strings.Split(simple.getText(idTagString), ":")
			if simple.getText(idTagName) == "DURATION" && len(fields) == 3 &&
				tag.findChild(idTargets).getInteger(idTagTrackUID) == entry.getInteger(idTrackUID) {
				duration, _ := time.ParseDuration(fields[0] + "h" + fields[1] + "m" + fields[2] + "s") // An invalid tag counts as 0.
				longest = max(longest, duration)
			}
		}
	}
	return longest
}
