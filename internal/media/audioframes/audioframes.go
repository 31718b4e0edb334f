// Package audioframes reads the compressed frames of an indexed audio stream, with corrected timestamps.
package audioframes

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// maxJitterDuration is the longest passage whose displaced timestamps are an error, and not two gaps.
const maxJitterDuration = time.Second

// Frame is one frame of a Stream.
type Frame struct {
	// Start counts samples from Stream.GridOrigin. It is a multiple of the frame step, except for rounding and after a gap.
	Start int64
	Data  []byte
	// IsMoved means that the container's timestamp was that of another frame.
	IsMoved bool
	// SampleRate is 0 unless the frame is AAC whose core has another rate than its stream. Start is then on no grid.
	SampleRate int64
}

// GetNumber returns the nearest position on a grid of step samples.
func (f Frame) GetNumber(step int64) int64 {
	return int64(math.Round(float64(f.Start) / float64(step)))
}

// Index is the part of container.CopyIndex that locates frames.
type Index interface {
	FindExcerpt(reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange) (*container.Excerpt, error)
	SplitFrames(sample []byte) ([][]byte, error)
}

// Stream is an audio stream whose frames all have Audio.FrameStep samples.
type Stream struct {
	Audio    *media.Audio
	Content  *io.SectionReader
	Index    Index
	LoadPage container.PageLoader
	// GridOrigin is the container's timestamp of frame 0.
	GridOrigin time.Duration
	// IgnoresRateChanges yields the frames of release 15d1f199, which took another sample rate for jitter.
	IgnoresRateChanges bool
}

// ReadFrames returns at least the frames with the numbers first to last. A frame
// gets the same number in every call that covers maxJitterDuration.
func (s Stream) ReadFrames(first, last int64) ([]Frame, error) {
	step := s.Audio.FrameStep
	frames, err := s.ReadUncorrected(first, last)
	if err != nil || len(frames) > 0 && frames[len(frames)-1].GetNumber(step) >= last && CountDiscontinuities(frames, step) == 0 {
		return frames, err
	}
	radius := s.Audio.SampleRate * int64(maxJitterDuration/time.Second) / step
	frames, err = s.ReadUncorrected(first-2*radius, last+2*radius)
	if s.Audio.Codec == "aac" && !s.IgnoresRateChanges {
		markRateChanges(frames, s.Audio)
	}
	for rest := frames; len(rest) > 0; {
		count := slices.IndexFunc(rest, func(frame Frame) bool { return frame.SampleRate != rest[0].SampleRate })
		if count < 0 {
			count = len(rest)
		}
		if rest[0].SampleRate == 0 {
			removeJitter(rest[:count], step, int(radius))
		}
		rest = rest[count:]
	}
	return frames, err
}

// ReadUncorrected is ReadFrames with the timestamps of the container.
func (s Stream) ReadUncorrected(first, last int64) (frames []Frame, err error) {
	reader, step, timescale := container.NewReader(s.Content), s.Audio.FrameStep, container.Timescale(s.Audio.SampleRate)
	excerpt, err := s.Index.FindExcerpt(reader, s.LoadPage, media.TimeRange{
		Stream: &s.Audio.Stream, Kind: segment.KindAudio,
		Start: s.GridOrigin + timescale.ConvertToDuration(first*step),
		End:   s.GridOrigin + timescale.ConvertToDuration(last*step+step/2),
	})
	if err != nil {
		return nil, err
	}
	var totalBytes int64
	for _, sample := range excerpt.Samples {
		if totalBytes += max(sample.Size, 0); totalBytes > container.MaxRangeBytes {
			return nil, fmt.Errorf("%w: audio frames %d to %d exceed %d bytes",
				container.ErrUnsupported, first, last, container.MaxRangeBytes)
		}
	}
	packets, frames := make([]byte, totalBytes), make([]Frame, 0, len(excerpt.Samples))
	if err := reader.CopySamples(packets, excerpt.Samples); err != nil {
		return nil, err
	}
	for _, sample := range excerpt.Samples {
		payloads, err := s.Index.SplitFrames(slices.Clip(packets[:sample.Size]))
		packets = packets[sample.Size:]
		if err != nil {
			return nil, err
		}
		start := math.Round((excerpt.Timescale.ConvertToDuration(sample.PTS) - s.GridOrigin).Seconds() * float64(timescale))
		for offset, payload := range payloads {
			frames = append(frames, Frame{Start: int64(start) + int64(offset)*step, Data: payload})
		}
	}
	return frames, nil
}

// CountDiscontinuities returns the number of gaps and overlaps.
func CountDiscontinuities(frames []Frame, step int64) (count int) {
	for index := 1; index < len(frames); index++ {
		if frames[index].GetNumber(step) != frames[index-1].GetNumber(step)+1 {
			count++
		}
	}
	return count
}

// removeJitter applies a median filter to the offsets of frames from gapless audio.
// That keeps gaps and drift, and removes an offset that is undone within radius frames.
func removeJitter(frames []Frame, step int64, radius int) {
	offsets := make([]int64, len(frames))
	for index, frame := range frames {
		offsets[index] = frame.Start - int64(index)*step
	}
	for index, frame := range frames {
		reach := min(radius, index, len(frames)-1-index)
		median := slices.Sorted(slices.Values(offsets[index-reach : index+reach+1]))[reach]
		moved := Frame{Start: median + int64(index)*step, Data: frame.Data, IsMoved: true}
		if moved.GetNumber(step) != frame.GetNumber(step) {
			frames[index] = moved
		}
	}
}
