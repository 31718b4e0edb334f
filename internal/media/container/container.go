// Package container holds what the MP4 and Matroska indexes share. An index is
// built once per title. It finds the packets of a time range, so that ffmpeg gets
// only those and parses nothing else of the source.
package container

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// ErrUnsupported means that only ffmpeg can demultiplex a source, or a part of it.
var ErrUnsupported = errors.New("malformed or unsupported container structure")

// ErrOverwritten means that a part of a source was replaced by other bytes, which ffmpeg would skip or conceal.
var ErrOverwritten = problem.Errorf(problem.SourceDamaged, "the source is damaged")

// CopyIndex locates the packets of a source, for a copy of their frames.
type CopyIndex interface {
	// HasStream reports whether the stream with that ffmpeg index is indexed.
	HasStream(streamIndex int) bool
	// FindExcerpt returns the packets needed to decode timeRange.
	FindExcerpt(reader *Reader, loadPage PageLoader, timeRange media.TimeRange) (*Excerpt, error)
	// ListExtents iterates over the packets of the video stream, in decoding order, without reading the source.
	ListExtents(pages Pages, stream *media.Stream, sourceSize int64) iter.Seq[Extent]
	// ReadCodecConfiguration returns the decoder configuration record of a stream, such as an AudioSpecificConfig.
	// It fails with ErrUnsupported if the packets are compressed or encrypted.
	ReadCodecConfiguration(loadPage PageLoader, streamIndex int) ([]byte, error)
	// SplitFrames returns the codec frames in the bytes of one sample.
	SplitFrames(sample []byte) ([][]byte, error)
}

// CheckingIndex is a CopyIndex whose SplitFrames also compares the framing that it removes with the description of the stream.
type CheckingIndex interface {
	// DisableChecks returns an index that yields the same frames without that comparison.
	DisableChecks() CopyIndex
}

// Index is a CopyIndex whose excerpts have a Muxer, so that encodes can use it.
type Index interface {
	CopyIndex
	// ListPages returns the pages that FindExcerpt loads first for a time range of a stream that starts at the timestamp start.
	ListPages(streamIndex int, start time.Duration) []uint32
	// FindExtentStart returns the first packet of an extent of the video stream, without a Muxer. It reads only headers.
	FindExtentStart(reader *Reader, streamIndex int, extent Extent) (*Excerpt, error)
}

// Sample locates one packet. Times are in the ticks of its track.
type Sample struct {
	Offset, Size  int64
	PTS, Duration int64
	IsKeyframe    bool
}

// Timescale is the number of ticks per second.
type Timescale float64

// ConvertToTicks returns the last tick at or before instant.
func (t Timescale) ConvertToTicks(instant time.Duration) int64 {
	return int64(math.Floor(instant.Seconds() * float64(t)))
}

// ConvertToDuration reverses ConvertToTicks.
func (t Timescale) ConvertToDuration(ticks int64) time.Duration {
	return time.Duration(math.Round(float64(ticks) / float64(t) * float64(time.Second)))
}

// MaxReorderDistance bounds how many packets with a later PTS can precede a video packet.
const MaxReorderDistance = 16

// Selection picks the samples that are needed to decode the ticks from Start up to and including End.
type Selection struct {
	Start, End int64

	samples     []Sample
	neededCount int
}

// AddSample takes the next sample in decoding order, and reports whether more can be needed.
func (s *Selection) AddSample(sample Sample) bool {
	if sample.IsKeyframe && (sample.PTS <= s.Start || len(s.samples) == 0) {
		s.samples, s.neededCount = s.samples[:0], 1
	}
	if s.neededCount == 0 {
		return true
	}
	s.samples = append(s.samples, sample)
	if sample.PTS <= s.End {
		s.neededCount = len(s.samples)
	}
	return len(s.samples)-s.neededCount < MaxReorderDistance
}

// GetSamples returns the needed samples. They start with the last keyframe at
// or before Start or, if there is none, with the first keyframe.
func (s *Selection) GetSamples() []Sample { return s.samples[:s.neededCount] }

// GetFollowingSamples returns the samples that AddSample has taken after those of GetSamples.
func (s *Selection) GetFollowingSamples() []Sample { return s.samples[s.neededCount:] }

// FindNextKeyframe returns the sample that follows those of GetSamples, or nil unless that is a keyframe.
func (s *Selection) FindNextKeyframe() *Sample {
	if s.neededCount == len(s.samples) || !s.samples[s.neededCount].IsKeyframe {
		return nil
	}
	return new(s.samples[s.neededCount])
}

// Muxer writes samples of one track as a streamable file.
type Muxer interface {
	// BuildHeader returns the bytes that precede all samples.
	BuildHeader() []byte
	// BuildSampleHeader returns the bytes that precede the element of Excerpt.Samples at index, which now has size bytes.
	BuildSampleHeader(index int, size int64) []byte
}

// Excerpt is a sequence of packets of one stream, in decoding order.
type Excerpt struct {
	Samples   []Sample
	Timescale Timescale
	// NextKeyframe is set if Samples ends with a whole GOP, and another follows.
	NextKeyframe *Sample
	// FollowingSamples holds, for Matroska, those that the search has read after Samples.
	FollowingSamples []Sample
	// In a transport stream, packets are missing before the samples at OffsetsAfterLoss, and can be so at the end of those
	// at TruncatedOffsets.
	OffsetsAfterLoss, TruncatedOffsets []int64
	// SlicelessOffsets is set by MarkSlicelessSamples.
	SlicelessOffsets []int64
	// HasOutlier means that the search has replaced the timestamp of a packet: see OutlierRepair.
	HasOutlier bool
	// PayloadOffset is the number of bytes of container framing at the start of each sample.
	PayloadOffset int
	// Decompress is set for subtitles that the container compresses.
	Decompress func(payload []byte) ([]byte, error)
	// RepairPacket, if set, returns what is piped instead of each packet, which it may change, or nil to omit it.
	RepairPacket func(payload []byte) []byte
	// ResetRepair, if set, restores the initial state of RepairPacket. Each call of WritePackets starts with it.
	ResetRepair func()
	// VisitPacket, if set, gets each packet before it is piped.
	VisitPacket func(payload []byte)
	// In the output of Muxer, PTS TickOffset is time 0.
	Muxer      Muxer
	TickOffset int64
}

// ReadPayload returns the packet of sample as its decoder gets it. It is valid until the next read.
func (e *Excerpt) ReadPayload(reader *Reader, sample Sample) ([]byte, error) {
	payload, err := reader.ReadRange(sample.Offset+int64(e.PayloadOffset), sample.Size-int64(e.PayloadOffset))
	if err != nil || e.Decompress == nil {
		return payload, err
	}
	return e.Decompress(payload)
}

// WritePackets writes the excerpt as a file with one stream. Of the packets
// that timeRange does not show, it leaves out those for which isDisposable is true.
func (e *Excerpt) WritePackets(
	writer io.Writer, reader *Reader, timeRange media.TimeRange, isDisposable func(payload []byte) bool,
) error {
	if e.ResetRepair != nil {
		e.ResetRepair()
	}
	isHidden := e.findHiddenSamples(timeRange)
	buffer := e.Muxer.BuildHeader()
	for index, sample := range e.Samples {
		data, err := reader.ReadRange(sample.Offset, sample.Size)
		if err != nil {
			return err
		}
		if IsZeroFilled(timeRange.Stream.Codec, data[e.PayloadOffset:]) {
			return fmt.Errorf("%w: the packet at offset %d is zero-filled", ErrOverwritten, sample.Offset)
		}
		if isHidden[sample.PTS] && isDisposable(data[e.PayloadOffset:]) {
			continue
		}
		framing, payload := data[:e.PayloadOffset], data[e.PayloadOffset:]
		if e.RepairPacket != nil {
			if payload = e.RepairPacket(payload); payload == nil {
				continue
			}
		}
		if e.VisitPacket != nil {
			e.VisitPacket(payload)
		}
		header := e.Muxer.BuildSampleHeader(index, int64(len(framing)+len(payload)))
		buffer = append(append(append(buffer, header...), framing...), payload...)
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
		buffer = buffer[:0]
	}
	return nil
}

// MayStartLate reports whether the first decoded frame can follow the start of timeRange.
// A keyframe can be a recovery point, after which the decoder withholds frames.
func (e *Excerpt) MayStartLate(timeRange media.TimeRange) bool {
	return timeRange.Kind == segment.KindVideo && len(e.Samples) > 0 &&
		e.Timescale.ConvertToDuration(e.Samples[0].PTS) > timeRange.Stream.Start
}
