package remux

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

const (
	usualAudioBitsPerSecond = 128_000
	// maxAudioShortfall is the longest time at either end of a title that is filled with silence.
	maxAudioShortfall = 250 * time.Millisecond
	// maxDiscontinuityCount is the number of gaps and overlaps in segment.Duration. More indicate another sample rate.
	maxDiscontinuityCount = 4
)

// audioPlan describes copied audio. Frame n starts at sample Phase + n*media.Audio.FrameStep
// of the media time, and the segments hold the same frame numbers as those of an encoded track.
type audioPlan struct {
	// Codec is the result of omitDefaultCodec.
	Codec string `json:",omitempty"`
	Phase int64
	// ChannelCount is the channel configuration of AAC, in which 7 stands for 8 channels.
	ChannelCount byte
	// StreamCount is that of Opus with a channel mapping.
	StreamCount byte `json:",omitempty"`
	// CodecDelay is media.Audio.CodecDelay.
	CodecDelay time.Duration `json:",omitempty"`
}

func getAudioFrameRate(audio *media.Audio) segment.FrameRate {
	return segment.FrameRate{Frames: audio.SampleRate, Seconds: audio.FrameStep}
}

// getGridOrigin returns the container's timestamp of frame 0.
func (p audioPlan) getGridOrigin(source *Source, audio *media.Audio) time.Duration {
	return source.Description.Origin + p.CodecDelay + container.Timescale(audio.SampleRate).ConvertToDuration(p.Phase)
}

func (p audioPlan) newStream(source *Source, audio *media.Audio) audioframes.Stream {
	return audioframes.Stream{
		Audio: audio, Content: source.Content, Index: source.Index, LoadPage: source.LoadPage,
		GridOrigin: p.getGridOrigin(source, audio), IgnoresRateChanges: source.mode == modeDeclaredRate,
	}
}

// readFrames returns the frames with the numbers [first, end). It fails with
// media.ErrNeedsEncode if they would not play, or have more than maxGapCount discontinuities.
// With allowsLosses, lost packets do not count.
func (p audioPlan) readFrames(
	source *Source, audio *media.Audio, first, end int64, maxGapCount int, allowsLosses bool,
) ([]audioframes.Frame, error) {
	stream := p.newStream(source, audio)
	read, margin := stream.ReadFrames, int64(0)
	if source.mode == modeVerbatim {
		read, margin = stream.ReadUncorrected, 1
	}
	frames, err := read(first-margin, end-1+margin)
	frames = slices.DeleteFunc(frames, func(frame audioframes.Frame) bool {
		return frame.GetNumber(audio.FrameStep) < first || frame.GetNumber(audio.FrameStep) >= end
	})
	if allowsLosses {
		maxGapCount += countLosses(frames, audio)
	}
	if source.mode != modeChecked {
		return frames, err
	} else if errors.Is(err, container.ErrUnsupported) {
		return nil, fmt.Errorf("%w: %w", media.ErrNeedsEncode, err)
	} else if count := audioframes.CountDiscontinuities(frames, audio.FrameStep); count > maxGapCount {
		return nil, newRefusal("%w: the audio has %d gaps or overlaps from frame %d on", media.ErrNeedsEncode, count, first)
	}
	return frames, cmp.Or(p.newCodec(audio).checkFrames(frames), err)
}

// countLosses returns the number of gaps of whole frames, up to a third of frames. At half the sample rate, each frame has one.
func countLosses(frames []audioframes.Frame, audio *media.Audio) (count int) {
	step, tolerance := audio.FrameStep, convertToTicks(timestampTolerance, audio.SampleRate)
	for index := 1; index < len(frames); index++ {
		if gap := frames[index].Start - frames[index-1].Start - step + tolerance; gap >= step && gap%step <= 2*tolerance {
			count++
		}
	}
	return min(count, len(frames)/3)
}

// isLostFrame reports whether frame has only zeros, which no encoder writes.
func isLostFrame(frame []byte) bool { return len(bytes.TrimRight(frame, "\x00")) == 0 }

// readSegment returns the samples of the segment at index. A gap becomes silence, and an overlap drops the earlier frame.
func (p audioPlan) readSegment(
	source *Source, track *segment.TrackInfo, titleDuration time.Duration, index uint32,
) ([]mp4.FullSample, error) {
	audio := source.Description.ListAudioTracks()[track.Track.ToEncoded().Ordinal()][0]
	rate, timescale := track.FrameRate, container.Timescale(audio.SampleRate)
	first, titleEnd := track.FindFirstFrame(index), rate.FindFrameFrom(titleDuration-timescale.ConvertToDuration(p.Phase))
	end := titleEnd
	if index+1 != track.Starts.Len() {
		end = min(end, track.FindFirstFrame(index+1))
	}
	end = max(end, first+1)
	readEnd, maxGapCount := end, maxDiscontinuityCount
	if gridCount := rate.FirstFrame(1); track.Starts != nil {
		// Fewer frames than those of a segment on the grid could hide jitter, or another sample rate.
		readEnd = max(end, min(first+gridCount, titleEnd))
		maxGapCount = int(maxDiscontinuityCount * max(end-first, gridCount) / gridCount)
	}
	// A track without replacements would lose its version, although an encode would also have silence for a lost packet.
	frames, err := p.readFrames(source, audio, first, readEnd, maxGapCount, track.NeedsFallback())
	if err != nil {
		return nil, err
	}
	samples := make([]mp4.FullSample, end-first)
	for _, frame := range frames {
		if number := frame.GetNumber(audio.FrameStep); number < end {
			samples[number-first].Data = frame.Data
		}
	}
	for offset := range samples {
		sample := &samples[offset]
		if isLostFrame(sample.Data) {
			sample.Data = p.newCodec(audio).buildSilentFrame()
		}
		sample.Sample = mp4.NewSample(mp4.SyncSampleFlags, uint32(audio.FrameStep), uint32(len(sample.Data)), 0)
	}
	samples[0].DecodeTime = uint64(p.Phase + first*audio.FrameStep)
	return samples, nil
}
