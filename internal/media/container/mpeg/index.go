package mpeg

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

const (
	// The seek points of video are at least minVideoIntervalTicks apart, and those of audio minAudioIntervalTicks.
	minVideoIntervalTicks, minAudioIntervalTicks = ticksPerSecond * 2 / 5, ticksPerSecond
	// In a longer interval, ffmpeg can know keyframes that the bitstream does not mark.
	maxIntervalTicks = 30 * ticksPerSecond
	// lastIntervalTicks extends the last interval of a stream beyond the end of any title.
	lastIntervalTicks = 1 << 40
	// endMargin covers the frame after a time range that a deinterlacer or a resampler needs.
	endMargin = 200 * time.Millisecond
)

// Index holds the seek points of streams by their ffmpeg indexes. Its JSON form is stored.
//
// An interval reaches from one seek point to the next. The index omits each interval in which the scan has met a jump
// or an error of the timestamps, a frame without one, or bytes outside packets. There, ffmpeg seeks in the source.
type Index map[int]IndexedStream

// IndexedStream is an element of Index.
type IndexedStream struct {
	// Page holds one container.Sample for each interval, with the ticks of source timestamps.
	Page uint32
	// HasStart means that the first interval starts with the first packet of the stream.
	HasStart bool `json:",omitempty"`
	// LeadTicks is the duration of the longest PES packet of audio. After a seek, libav can mistime the frames of the first.
	LeadTicks int64 `json:",omitempty"`
	// Configuration holds the first parameter sets, with start codes. A keyframe need not repeat them.
	Configuration []byte `json:",omitempty"`
}

// interval has the PTS of its seek point as the source states it.
type interval struct {
	offset, pts int64
	isIrregular bool
}

// intervalLog divides one stream into intervals.
type intervalLog struct {
	intervals []interval
	// decodeTime is that of the latest packet that has one. hasUntimedPicture means that a picture without one follows.
	decodeTime        int64
	hasUntimedPicture bool
	// packetCount is the number of packets in the last interval.
	packetCount int
	// maxStep is the largest regular distance between two decode times.
	maxStep int64
}

// addPacket takes what Demuxer.Visit receives. video is nil unless packet is a picture that libav must time.
func (l *intervalLog) addPacket(packet *container.Packet, video *media.Video) {
	step, delay := subtractTimestamps(packet.DTS, l.decodeTime), subtractTimestamps(packet.PTS, packet.DTS)
	isRegular, isSeekPoint, minTicks := step >= 0 && step <= maxNeighbourTicks, packet.HasPTS, int64(minAudioIntervalTicks)
	if video != nil {
		// A picture without a timestamp must be a second field. Pulldown makes a frame last three fields.
		isRegular = isRegular && packet.IsAligned &&
			(!l.hasUntimedPicture || timescale.ConvertToDuration(step) < video.SourceFrameDuration*8/5)
		isSeekPoint, minTicks = packet.HasPTS && packet.IsKeyframe && packet.IsAligned, minVideoIntervalTicks
	}
	if len(l.intervals) == 0 {
		l.intervals, isRegular = []interval{{packet.Offset, packet.PTS, !isSeekPoint}}, true
	} else if isRegular && packet.HasPTS {
		l.maxStep = max(l.maxStep, step)
	}
	last := &l.intervals[len(l.intervals)-1]
	if l.hasUntimedPicture = !packet.HasPTS; packet.HasPTS {
		l.decodeTime, last.isIrregular = packet.DTS, last.isIrregular || !isRegular || delay < 0 || delay > maxNeighbourTicks
	}
	if distance := subtractTimestamps(packet.PTS, last.pts); isSeekPoint && max(distance, -distance) >= minTicks {
		l.intervals, l.packetCount = append(l.intervals, interval{packet.Offset, packet.PTS, !isRegular}), 0
		last = &l.intervals[len(l.intervals)-1]
	}
	if l.packetCount++; l.packetCount == 1 && video != nil && !container.HasNALUnits(video.Codec) {
		last.isIrregular = last.isIrregular || !bytes.Contains(packet.Headers, []byte{0, 0, 1, sequenceCode})
	}
}

// addPacket takes what Demuxer.Visit receives.
func (s *Survey) addPacket(packet *container.Packet, description *media.Description) {
	if s == nil || s.streams[packet.StreamID] == nil {
		return
	}
	var video *media.Video
	if len(packet.Headers) > 0 && description.Format == media.FormatMPEGTS {
		video = description.Video
	}
	s.streams[packet.StreamID].addPacket(packet, video)
}

// addGap takes bytes between two packets.
func (s *Survey) addGap(start, end int64) {
	if s == nil {
		return
	} else if last := len(s.gaps) - 1; last >= 0 && start < s.gaps[last].End+scanBytes {
		s.gaps[last].End = end
	} else {
		s.gaps = append(s.gaps, source.Range{Start: start, End: end})
	}
}

// BuildIndex returns the index of the surveyed source of size bytes. configuration is that of the video.
func (s *Survey) BuildIndex(
	description *media.Description, layout Layout, size int64, configuration []byte, pages *container.Pages,
) Index {
	index := Index{}
	for _, stream := range description.ListMediaStreams() {
		isVideo := description.Video != nil && stream == &description.Video.Stream
		if s.streams[stream.ID] == nil || !canExtract(description, stream, isVideo) {
			continue
		}
		log := s.streams[stream.ID].intervalLog
		if stream.Codec == "h264" && log.packetCount < media.RecoveryPacketCount {
			log.mergeLastIntervals(description.Video)
		}
		if samples := s.listSamples(log.intervals, description, layout, size); len(samples) > 0 {
			var encoder container.SampleEncoder
			for _, sample := range samples {
				encoder.AddSample(sample)
			}
			indexed := IndexedStream{Page: pages.AddPages(encoder.Page), HasStart: samples[0].Offset == log.intervals[0].offset}
			if isVideo {
				indexed.Configuration = configuration
			} else {
				// The parser expects layer 3, and so gives a first frame of layer 2 no duration.
				indexed.LeadTicks, indexed.HasStart = log.maxStep, indexed.HasStart && stream.Codec != "mp2"
			}
			index[stream.Index] = indexed
		}
	}
	return index
}

// mergeLastIntervals removes the seek points that fewer than media.RecoveryPacketCount packets can follow.
func (l *intervalLog) mergeLastIntervals(video *media.Video) {
	l.intervals = slices.Clone(l.intervals)
	for last := len(l.intervals) - 1; last > 0; last-- {
		if timescale.ConvertToDuration(subtractTimestamps(l.decodeTime, l.intervals[last].pts)) >= video.ComputeRecoveryDuration() {
			break
		}
		l.intervals[last-1].isIrregular = l.intervals[last-1].isIrregular || l.intervals[last].isIrregular
		l.intervals = l.intervals[:last]
	}
}

// listSamples returns the regular elements of intervals, or nil if two of them claim the same time.
func (s *Survey) listSamples(
	intervals []interval, description *media.Description, layout Layout, size int64,
) (samples []container.Sample) {
	gaps, end := s.gaps, int64(math.MinInt64/2)
	for index, current := range intervals {
		sample := container.Sample{
			Offset: current.offset, Size: size - current.offset, IsKeyframe: true,
			PTS: layout.convertTicks(description, current.offset, current.pts), Duration: lastIntervalTicks,
		}
		if index+1 < len(intervals) {
			next := intervals[index+1]
			sample.Size, sample.Duration = next.offset-current.offset, subtractTimestamps(next.pts, current.pts)
			current.isIrregular = current.isIrregular || sample.Duration <= 0 || sample.Duration > maxIntervalTicks ||
				sample.PTS+sample.Duration != layout.convertTicks(description, next.offset, next.pts)
		}
		for len(gaps) > 0 && gaps[0].End < sample.Offset {
			gaps = gaps[1:]
		}
		switch {
		case current.isIrregular || len(gaps) > 0 && gaps[0].Start < sample.Offset+sample.Size:
		case sample.PTS < end-maxBackwardJump:
			return nil
		case sample.PTS >= end:
			samples, end = append(samples, sample), sample.PTS+sample.Duration
		}
	}
	return samples
}

// ListIntervals iterates over the intervals of an indexed stream. The sizes include other streams.
func (i Index) ListIntervals(pages container.Pages, stream *media.Stream) iter.Seq[container.Extent] {
	return container.ListIntervalExtents(pages[i[stream.Index].Page], timescale, stream.End)
}

// Excerpt locates the packets of a time range.
type Excerpt struct {
	// Sample starts at a seek point.
	container.Sample
	// StartsStream means that the stream has no earlier packet.
	StartsStream bool

	configuration []byte
	timeRange     media.TimeRange
}

// FindExcerpt returns nil unless the intervals cover timeRange, and the time before it from which a jump can affect it.
func (i Index) FindExcerpt(loadPage container.PageLoader, timeRange media.TimeRange) (*Excerpt, error) {
	stream, isIndexed := i[timeRange.Stream.Index]
	if !isIndexed {
		return nil, nil
	}
	page, err := loadPage(stream.Page)
	start := timescale.ConvertToTicks(min(timeRange.Start, timeRange.Stream.End)) - stream.LeadTicks
	end := timescale.ConvertToTicks(timeRange.End + endMargin)
	excerpt := &Excerpt{configuration: stream.Configuration, timeRange: timeRange}
	// The intervals so far have no hole between the ticks runStart and runEnd.
	var runStart, runEnd int64
	for sample := range container.DecodeSamples(page) {
		switch {
		case excerpt.Size == 0 && stream.HasStart:
			excerpt.Sample, excerpt.StartsStream, runStart = sample, true, math.MinInt64
		case excerpt.Size == 0 || sample.PTS != runEnd:
			excerpt.Sample, excerpt.StartsStream, runStart = sample, false, sample.PTS
		case sample.PTS <= start:
			excerpt.Sample, excerpt.StartsStream = sample, false
		}
		if runEnd, excerpt.Size = sample.PTS+sample.Duration, sample.Offset+sample.Size-excerpt.Offset; runEnd <= end {
			continue
		} else if runStart <= start-maxBackwardJump {
			return excerpt, nil
		}
		break
	}
	return nil, err
}
