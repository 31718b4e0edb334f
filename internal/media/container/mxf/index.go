package mxf

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/source"
)

const (
	// Seek points are at least minIntervalLength elements apart.
	minIntervalLength = 12
	// maxSoundBytes exceeds the sound of one frame, but not that of a clip.
	maxSoundBytes = 1 << 20
	// endMargin covers the frames after a time range that a deinterlacer needs, and those that are stored before them.
	endMargin = 200 * time.Millisecond
)

// sampleBytes holds the size of one sample of the audio codecs that an Index supports.
var sampleBytes = map[string]int64{"pcm_s16le": 2, "pcm_s24le": 3}

// Index holds the seek points of frame-wrapped MPEG-2 video and PCM by ffmpeg's stream indexes. Its JSON form is stored.
type Index map[int]IndexedStream

// IndexedStream is an element of Index.
type IndexedStream struct {
	TrackNumber uint32
	// Page holds a container.Sample for each interval between two seek points. A tick is a frame, or a byte of sound.
	Page      uint32
	Timescale container.Timescale
	// ChannelCount is 0 for video.
	ChannelCount int64 `json:",omitempty"`
}

// clock times the elements of one track, which have no timestamps.
type clock struct {
	// ticks is the duration of the elements so far, and groupStart that of those before the current GOP.
	ticks, groupStart int64
	// orderError is the sum of the differences between decoding and presentation order. It is 0 after a whole GOP.
	orderError int64
}

// addElement fails with container.ErrUnsupported if it cannot tell the time of element.
func (c *clock) addElement(reader *container.Reader, element Element) (container.Sample, error) {
	size := element.Length()
	sample := container.Sample{Offset: element.Start, Size: size, PTS: c.ticks, Duration: size, IsKeyframe: true}
	if !element.IsPicture {
		if c.ticks += size; size > maxSoundBytes {
			return sample, container.ErrUnsupported
		}
		return sample, nil
	}
	head, err := reader.ReadRange(element.Start, min(size, container.PacketPrefixBytes))
	if err != nil {
		return sample, err
	}
	headers, picture, _ := bytes.Cut(head, []byte{0, 0, 1, 0})
	startsGroup := bytes.Contains(headers, []byte{0, 0, 1, 0xB8})
	if len(picture) < 2 || startsGroup && c.orderError != 0 {
		return sample, container.ErrUnsupported
	} else if startsGroup {
		c.groupStart = c.ticks
	}
	sample.PTS, sample.Duration = c.groupStart+int64(picture[0])<<2+int64(picture[1])>>6, 1 // temporal_reference
	sample.IsKeyframe = startsGroup && bytes.HasPrefix(headers, []byte{0, 0, 1, 0xB3})
	c.ticks, c.orderError = c.ticks+1, c.orderError+sample.PTS-c.ticks
	return sample, nil
}

// Survey collects the seek points of each track, until one of its elements has no certain time. Its zero value is empty.
type Survey struct {
	tracks map[uint32]*surveyedTrack
	// HasGap rules out an index, because elements can be missing.
	HasGap bool
}

type surveyedTrack struct {
	clock
	intervals container.SampleEncoder
	// current is the unfinished interval, which has elementCount elements.
	current      container.Sample
	elementCount int
	// firstOffset and firstPTS are those of the first element.
	firstOffset, firstPTS int64
	hasEnded              bool
}

// AddElement takes the next element of the file.
func (s *Survey) AddElement(reader *container.Reader, element Element) error {
	if s.tracks == nil {
		s.tracks = map[uint32]*surveyedTrack{}
	}
	track := s.tracks[element.TrackNumber]
	if track == nil && len(s.tracks) < math.MaxUint8 {
		track = &surveyedTrack{firstOffset: element.KeyOffset, current: container.Sample{Offset: element.KeyOffset}}
		s.tracks[element.TrackNumber] = track
	} else if track == nil || track.hasEnded {
		return nil
	}
	ticks := track.ticks
	sample, err := track.addElement(reader, element)
	if track.hasEnded = errors.Is(err, container.ErrUnsupported) || ticks == 0 && !sample.IsKeyframe; track.hasEnded {
		return nil
	} else if ticks == 0 {
		track.firstPTS = sample.PTS
	} else if sample.IsKeyframe && track.elementCount >= minIntervalLength {
		track.intervals.AddSample(track.current)
		track.current, track.elementCount = container.Sample{Offset: element.KeyOffset, PTS: ticks}, 0
	}
	track.current.Size, track.current.Duration = element.End-track.current.Offset, track.ticks-track.current.PTS
	track.elementCount++
	return err
}

// BuildIndex returns the tracks whose first timestamp and duration agree with those that ffmpeg has found.
func (s *Survey) BuildIndex(description *media.Description, pages *container.Pages) Index {
	index := Index{}
	addStream := func(stream *media.Stream, indexed IndexedStream) {
		for number, track := range s.tracks {
			duration := indexed.Timescale.ConvertToDuration(track.ticks)
			if track.hasEnded || s.HasGap || track.firstOffset != stream.FirstPacketOffset || track.firstPTS != stream.FirstPacketPTS ||
				(duration-stream.End).Abs() > endMargin {
				continue
			} else if track.orderError == 0 {
				track.current.Duration = math.MaxInt32 << 8
				track.intervals.AddSample(track.current)
			}
			indexed.TrackNumber, indexed.Page = number, pages.AddPages(track.intervals.Page)
			index[stream.Index] = indexed
		}
	}
	if video := description.Video; video != nil && video.Codec == "mpeg2video" {
		addStream(&video.Stream, IndexedStream{Timescale: container.Timescale(1 / video.SourceFrameDuration.Seconds())})
	}
	for _, audio := range description.Audio {
		// Matroska states no channel layout.
		if size, count := sampleBytes[audio.Codec], int64(audio.ChannelCount); size > 0 && (count <= 2 || audio.Gains != nil) {
			addStream(&audio.Stream, IndexedStream{Timescale: container.Timescale(audio.SampleRate * size * count), ChannelCount: count})
		}
	}
	return index
}

// FindExcerpt returns the packets that timeRange needs, or nil if i omits them. video is that of the source.
func (i Index) FindExcerpt(
	reader *container.Reader, loadPage container.PageLoader, video *media.Video, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	stream, isIndexed := i[timeRange.Stream.Index]
	if !isIndexed {
		return nil, nil
	}
	page, err := loadPage(stream.Page)
	// The pictures that are presented before a keyframe refer to the GOP before it.
	start := stream.Timescale.ConvertToTicks(timeRange.Start - endMargin)
	end := stream.Timescale.ConvertToTicks(timeRange.End + endMargin)
	var first, last container.Sample
	for last = range container.DecodeSamples(page) {
		if last.PTS <= max(start, 0) {
			first = last
		}
		if last.PTS+last.Duration > end {
			break
		}
	}
	if last.PTS+last.Duration <= end {
		return nil, err
	}
	reader.PlanReads(container.Sample{Offset: first.Offset, Size: last.Offset + last.Size - first.Offset})
	times := clock{ticks: first.PTS}
	selection := container.Selection{Start: timeRange.Start.Microseconds(), End: (timeRange.End + endMargin/2).Microseconds()}
	err = ScanEssence(reader, source.Range{Start: first.Offset, End: last.Offset + last.Size}, func(element Element) error {
		if element.TrackNumber != stream.TrackNumber {
			return nil
		}
		sample, err := times.addElement(reader, element)
		sample.PTS = stream.Timescale.ConvertToDuration(sample.PTS).Round(time.Microsecond).Microseconds()
		selection.AddSample(sample)
		return err
	}, func(source.Range) {})
	samples, size := selection.GetSamples(), sampleBytes[timeRange.Stream.Codec]
	if err != nil || len(samples) == 0 {
		return nil, err
	} else if stream.ChannelCount == 0 {
		return matroska.NewVideoExcerpt("V_MPEG2", video, samples), nil
	}
	return matroska.NewPCMExcerpt(int64(stream.Timescale)/size/stream.ChannelCount, stream.ChannelCount, 8*size, samples), nil
}
