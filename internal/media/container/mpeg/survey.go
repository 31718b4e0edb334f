package mpeg

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// Survey holds what ScanLayout and FindPassages need from a read of a whole source. A nil Survey ignores its input.
type Survey struct {
	ignoredIDs []int64
	streams    map[int64]*surveyedStream
	// passages is nil unless the source is a transport stream with a program map.
	passages *passageSearch
	// lastSection holds the payload of the packet with the latest map, if that fits one packet.
	lastSection []byte
	// clock is nil unless the pictures of the video need CanDemultiplexVideo.
	clock *frameClock
	// gaps holds, in ascending order, ranges that have bytes outside packets.
	gaps []source.Range
}

type surveyedStream struct {
	intervalLog
	firstOffset int64
	// decodeTime is that of the latest header, and ticks its distance from the first.
	decodeTime, ticks int64
	// irregularBlocks holds, in ascending order, offset/scanBytes of each header that can be a jump or an outlier.
	irregularBlocks []int64
}

// NewSurvey reads the first program maps of source. description is that of its start.
func NewSurvey(source *io.SectionReader, description *media.Description) (s *Survey, err error) {
	s = &Survey{ignoredIDs: listIgnoredIDs(description), streams: map[int64]*surveyedStream{}}
	if description.Format == media.FormatMPEGTS {
		s.passages, err = newPassageSearch(source, description)
	} else if CanDemultiplexVideo(description) {
		s.clock = &frameClock{reference: timescale.ConvertToTicks(description.Video.Start.Truncate(time.Second))}
	}
	return s, err
}

func (s *Survey) addHeader(h header) {
	if s == nil || slices.Contains(s.ignoredIDs, h.id) {
		return
	}
	stream, decodeTime := s.streams[h.id], h.getDecodeTime()
	if stream == nil {
		stream = &surveyedStream{firstOffset: h.offset, decodeTime: decodeTime}
		s.streams[h.id] = stream
	}
	step, delay := subtractTimestamps(decodeTime, stream.decodeTime), subtractTimestamps(h.getPresentationTime(), decodeTime)
	stream.decodeTime, stream.ticks = decodeTime, stream.ticks+step
	// Any outlier near the start affects the description, which ffprobe takes from there.
	isIrregular := step < -maxBackwardJump || step > maxForwardJump ||
		h.offset < maxInterleaveBytes && max(step, delay, -delay) > maxNeighbourTicks
	if count := len(stream.irregularBlocks); isIrregular && (count == 0 || stream.irregularBlocks[count-1] != h.offset/scanBytes) {
		stream.irregularBlocks = append(stream.irregularBlocks, h.offset/scanBytes)
	}
}

// addSection takes a table that starts at payloadOffset of the first packet of data, which lies at offset.
func (s *Survey) addSection(data []byte, offset int64, payloadOffset, packetSize int) {
	if s == nil || s.passages == nil || offset < s.passages.firstOffset || len(data) < payloadOffset+mapHeaderBytes ||
		!bytes.HasPrefix(data[payloadOffset:], mapSignature) {
		return
	}
	if bytes.Equal(data[payloadOffset:transportPacketBytes], s.lastSection) {
		return
	} else if section := joinSection(data, payloadOffset+1, packetSize); section != nil {
		s.passages.addMap(programMap{Program: parseMap(section), offset: offset})
		if s.lastSection = s.lastSection[:0]; payloadOffset+1+len(section) <= transportPacketBytes {
			s.lastSection = append(s.lastSection, data[payloadOffset:transportPacketBytes]...)
		}
	}
}

// hasIrregularHeader reports whether the timestamps of any stream can be discontinuous from offset start up to and including end.
func (s *Survey) hasIrregularHeader(start, end int64) bool {
	for _, stream := range s.streams {
		index, _ := slices.BinarySearch(stream.irregularBlocks, start/scanBytes)
		if index < len(stream.irregularBlocks) && stream.irregularBlocks[index] <= end/scanBytes {
			return true
		}
	}
	return false
}

// needsLayout reports whether the source can have a discontinuity, repeated timestamps, or a stream that description lacks.
func (s *Survey) needsLayout(description *media.Description) bool {
	for id, stream := range s.streams {
		if !description.IsStreamKnown(id) || timescale.ConvertToDuration(stream.ticks) > maxSectionDuration-time.Hour {
			return true
		}
	}
	return s.hasIrregularHeader(0, math.MaxInt64)
}

func (s *Survey) watchPictures(splitter *container.PictureSplitter) {
	if s != nil && s.clock != nil {
		splitter.VisitUnit = s.clock.addUnit
	}
}

// addVideoPacket takes a PES packet whose payload has size bytes at position of the video stream.
func (s *Survey) addVideoPacket(packet *container.Packet, position int64, size int) {
	if s != nil && s.clock != nil && packet.HasPTS {
		s.clock.timestamps = append(s.clock.timestamps, packetTimestamp{
			sourceOffset: packet.Offset, offset: int(position), endOffset: int(position) + size,
			seconds:      float64(subtractTimestamps(packet.PTS, s.clock.reference)) / ticksPerSecond,
			delaySeconds: float64(subtractTimestamps(packet.PTS, packet.DTS)) / ticksPerSecond,
		})
	}
}

// ListFrameTimes returns the timestamps that FindVideoExcerpt gives the frames of a source with layout, or nil.
func (s *Survey) ListFrameTimes(layout Layout) (times []time.Duration) {
	if s.clock == nil {
		return nil
	}
	s.clock.resolveFrames(0)
	for _, current := range s.clock.resolved {
		ticks := s.clock.reference + current.PTS
		if len(layout.Spans) > 0 {
			ticks = firstDecodeTime + subtractTimestamps(ticks+findSpan(layout.Spans, current.Offset, ticks).Shift, firstDecodeTime)
		}
		times = append(times, timescale.ConvertToDuration(ticks))
	}
	return times
}

// HasUntimedFrames reports, after ListFrameTimes, whether a frame of a program stream lacks its own timestamp.
func (s *Survey) HasUntimedFrames() bool {
	return s != nil && s.clock != nil && s.clock.hasUntimedFrames
}

// frameClock times the frames of a whole program stream, with bounded memory.
type frameClock struct {
	frameParser
	// reference is the tick to which the seconds of timestamps refer.
	reference  int64
	timestamps []packetTimestamp
	// assignedCount frames have had their elements of timestamps.
	assignedCount int
	resolved      []resolvedFrame
	// sourceOffset is that of the latest resolved frame that has one.
	sourceOffset     int64
	hasUntimedFrames bool
}

// resolvedFrame has the ticks after frameClock.reference, and the offset of the packet whose timestamp they follow from.
type resolvedFrame struct{ Offset, PTS int64 }

func (c *frameClock) addUnit(position int64, unit []byte) {
	const batchFrameCount, contextFrameCount = 4096, 128
	if len(c.frames) == 0 && c.frameRate == 0 && unit[0] == pictureCode { // The picture precedes the first sequence header.
		c.timestamps = slices.DeleteFunc(c.timestamps, func(t packetTimestamp) bool { return t.offset <= int(position) })
	}
	if c.addHeader(int(position), unit[0], unit[1:]); len(c.frames) == batchFrameCount {
		c.resolveFrames(contextFrameCount)
	}
}

// resolveFrames moves the times of all but the last keptCount frames to resolved.
func (c *frameClock) resolveFrames(keptCount int) {
	unassignedCount := min(keptCount, 2) // The last frames are incomplete.
	c.timestamps = assignTimestamps(c.frames[c.assignedCount:], len(c.frames)-c.assignedCount-unassignedCount, c.timestamps)
	resolved, count := slices.Clone(c.frames), len(c.frames)-keptCount
	c.hasUntimedFrames = c.hasUntimedFrames ||
		slices.ContainsFunc(resolved[:len(resolved)-unassignedCount], func(f frame) bool { return math.IsNaN(f.seconds) })
	setFlushTimes(resolved)
	if interpolateTimes(sortByPresentation(resolved)) != nil {
		for _, current := range resolved[:count] {
			c.sourceOffset = cmp.Or(current.sourceOffset, c.sourceOffset)
			c.resolved = append(c.resolved, resolvedFrame{c.sourceOffset, int64(math.Round(current.seconds * ticksPerSecond))})
		}
	}
	// The times of the earlier half of the kept frames depend on no later frame.
	c.frames = append(append(c.frames[:0], resolved[count:count+keptCount/2]...), c.frames[count+keptCount/2:]...)
	c.assignedCount = keptCount - unassignedCount
}

// ConvertTimestamp returns the source timestamp of ticks, a PTS or DTS in the packet at offset.
func (l Layout) ConvertTimestamp(description *media.Description, offset, ticks int64) time.Duration {
	return timescale.ConvertToDuration(l.convertTicks(description, offset, ticks))
}

func (l Layout) convertTicks(description *media.Description, offset, ticks int64) int64 {
	const margin = 10 * time.Minute
	if description.Format == media.FormatMPEGTS {
		offset += transportPacketBytes - 1 // A span starts at the PES header.
	}
	if len(l.Spans) > 0 {
		ticks += findSpan(l.Spans, offset, ticks).Shift
	}
	start := description.Start
	for _, checkpoint := range l.Checkpoints {
		if checkpoint.Offset <= offset {
			start = checkpoint.Time
		}
	}
	earliest := timescale.ConvertToTicks(start.Truncate(time.Second) - margin)
	return earliest + (ticks-earliest)&(1<<timestampBits-1)
}
