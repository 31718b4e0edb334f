package remux

import (
	"math"
	"time"
)

// Durations in ticks of videoTimescale.
const (
	// targetSegmentTicks holds 60 frames at 29.97 per second. A segment takes as many GOPs as fit.
	targetSegmentTicks = videoTimescale * 201 / 100
	minSegmentTicks    = videoTimescale / 2
	// maxAlignedTicks holds x264's default GOP of 250 frames at 23.976 per second, and maxSegmentTicks at 1 per second.
	maxAlignedTicks = 12 * videoTimescale
	maxSegmentTicks = 300 * videoTimescale
)

// Limits of a segment beyond maxAlignedTicks, which bound the download and the decoding after a seek.
const (
	maxLongSegmentBytes  = 4 << 20
	maxLongSegmentFrames = 2000
)

// span is a GOP or a segment, from tick start to tick end.
type span struct {
	start, end int64
	bytes      int64
}

// listGOPs returns the GOPs from media time 0 to the end of the video. It fails if their times overlap.
func (p *videoPlan) listGOPs(source *Source) (gops []span, refusal error) {
	end, latest := p.findEnd(source), int64(math.MinInt64)
	for extent := range source.Index.ListExtents(source.Pages, &source.Description.Video.Stream, source.Content.Size()) {
		ticks := p.convertTime(extent.Start - source.Description.Origin)
		startsGOP := extent.StartsWithKeyframe && ticks >= 0 && ticks < end
		if startsGOP {
			gops = append(gops, span{start: ticks, end: end})
		}
		if len(gops) > 0 {
			current := &gops[len(gops)-1]
			current.bytes += extent.Bytes + sampleOverheadBytes
			if refusal == nil && (ticks < current.start || startsGOP && ticks <= latest) {
				refusal = newRefusal("the GOP at %s is open", convertFromVideoTicks(current.start))
			}
		}
		latest = max(latest, ticks)
	}
	switch {
	case len(gops) == 0:
		refusal = newRefusal("the container has no index of keyframes")
	case gops[0].start != 0:
		refusal = newRefusal("the first keyframe is at %s, expected 0s", convertFromVideoTicks(gops[0].start))
	}
	for index := 1; index < len(gops); index++ {
		gops[index-1].end = gops[index].start
	}
	return gops, refusal
}

// divideIntoSegments returns at least one segment.
func (p *videoPlan) divideIntoSegments(source *Source) ([]span, error) {
	gops, err := p.listGOPs(source)
	if err != nil {
		return nil, err
	}
	segments, end := []span{gops[0]}, gops[len(gops)-1].end
	for _, gop := range gops[1:] {
		last := &segments[len(segments)-1]
		if gop.end-last.start <= targetSegmentTicks || min(gop.start-last.start, end-gop.start) < minSegmentTicks {
			last.end, last.bytes = gop.end, last.bytes+gop.bytes
		} else {
			segments = append(segments, gop)
		}
	}
	for _, checked := range segments {
		start, end := convertFromVideoTicks(checked.start), convertFromVideoTicks(checked.end)
		maxTicks, maxBytes := min(maxSegmentTicks, maxLongSegmentFrames*p.FrameTicks), int64(maxSegmentBytes)
		if checked.end-checked.start > maxAlignedTicks {
			maxBytes = maxLongSegmentBytes
		}
		if checked.end-checked.start > maxTicks {
			return nil, newRefusal("the GOP at %s lasts %s, expected at most %s", start, end-start, convertFromVideoTicks(maxTicks))
		} else if checked.bytes > maxBytes {
			return nil, newRefusal("the GOP at %s lasts %s and has %d bytes, expected at most %d",
				start, end-start, checked.bytes, maxBytes)
		}
	}
	return segments, nil
}

// computePeakBitRate follows RFC 8216: a segment shorter than half of the target duration counts together with the next.
func computePeakBitRate(segments []span) (bitsPerSecond int) {
	var minTicks int64
	for _, measured := range segments {
		targetDuration := convertFromVideoTicks(measured.end - measured.start).Round(time.Second)
		minTicks = max(minTicks, convertToTicks(targetDuration/2, videoTimescale))
	}
	for index, first := range segments {
		var byteCount int64
		for _, last := range segments[index:] {
			if byteCount += last.bytes + fragmentOverheadBytes; last.end-first.start >= minTicks {
				bitsPerSecond = max(bitsPerSecond, int(8*byteCount*videoTimescale/(last.end-first.start)))
				break
			}
		}
	}
	return bitsPerSecond
}
