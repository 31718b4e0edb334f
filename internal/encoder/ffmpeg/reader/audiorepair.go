package reader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/Eyevinn/mp4ff/aac"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
)

// fixedFrameCodecs maps the codecs whose frames have a constant duration to their Matroska codec IDs.
var fixedFrameCodecs = map[string]string{"aac": "A_AAC", "ac3": "A_AC3", "eac3": "A_EAC3", "mp2": "A_MPEG/L2", "mp3": "A_MPEG/L3"}

// RepairAudio returns the frames of a time range of audio whose timestamps jitter, or whose AAC frames have other
// channels than its configuration. ffmpeg would drop those frames. The result is nil for any other time range.
func (r *Reader) RepairAudio(ctx context.Context, timeRange media.TimeRange) (*AudioRepair, error) {
	index, streams := r.Data.GetIndex(), r.Data.Description.Audio
	ordinal := slices.IndexFunc(streams, func(audio *media.Audio) bool { return &audio.Stream == timeRange.Stream })
	if ordinal < 0 || fixedFrameCodecs[timeRange.Stream.Codec] == "" || streams[ordinal].FrameStep == 0 ||
		!index.HasStream(timeRange.Stream.Index) {
		return nil, nil
	}
	record, err := index.ReadCodecConfiguration(r.LoadPage, timeRange.Stream.Index)
	if err != nil && (r.Data.Matroska != nil || timeRange.Stream.Codec == "aac") {
		return nil, IgnoreUnsupported(err)
	}
	audio, timescale := streams[ordinal], container.Timescale(streams[ordinal].SampleRate)
	repair := AudioRepair{audio: audio, record: record}
	findFrame := func(ticks int64) int64 {
		return int64(math.Floor(float64(ticks-audio.FramePhase) / float64(audio.FrameStep)))
	}
	repair.Frames, err = audioframes.Stream{
		Audio: audio, Content: r.Source, Index: index, LoadPage: r.LoadPage,
		GridOrigin: timescale.ConvertToDuration(audio.FramePhase) + audio.CodecDelay,
	}.ReadFrames(findFrame(timescale.ConvertToTicks(timeRange.Start)), findFrame(timescale.ConvertToTicks(timeRange.End)))
	if err == nil {
		err = repair.findChannels(ctx, r.Runner, r.HasAudioDecoderFailed)
	}
	isMoved := func(frame audioframes.Frame) bool { return frame.IsMoved }
	if err != nil || repair.Channels == nil && !slices.ContainsFunc(repair.Frames, isMoved) {
		return nil, IgnoreUnsupported(err)
	}
	return &repair, nil
}

// IgnoreUnsupported returns err, or nil if that is container.ErrUnsupported.
func IgnoreUnsupported(err error) error {
	if errors.Is(err, container.ErrUnsupported) {
		return nil
	}
	return err
}

// AudioRepair holds the frames of one time range.
type AudioRepair struct {
	audio  *media.Audio
	record []byte
	Frames []audioframes.Frame
	// Channels holds the channel configuration of each AAC frame. It is nil if all have that of record.
	Channels []byte
}

// findChannels sets r.channels. It decodes frames that all look as declared only if hasDecoderFailed.
func (r *AudioRepair) findChannels(ctx context.Context, runner *process.Runner, hasDecoderFailed bool) error {
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(r.record))
	isLowComplexity := err == nil && configuration.ObjectType == aac.AAClc &&
		int64(configuration.SamplingFrequency) == r.audio.SampleRate
	if r.audio.Codec != "aac" || !isLowComplexity || r.audio.Gains != nil {
		return nil
	}
	for _, frame := range r.Frames {
		r.Channels = append(r.Channels, audioframes.InferChannelConfiguration(frame.Data, configuration.ChannelConfiguration))
	}
	if bytes.Count(r.Channels, []byte{configuration.ChannelConfiguration}) == len(r.Channels) && !hasDecoderFailed {
		r.Channels = nil
		return nil
	}
	// 5.1 starts with the same element as mono, but does not decode as mono.
	in, excerpt := r.buildInput()
	arguments := []string{"-f", "matroska", "-of", "csv=p=0", "-show_entries", "frame=pts", "-i", "pipe:0"}
	const maxLineBytes = 64
	command := process.Command{IsProbe: true, Arguments: arguments, Feed: in.Command.Feed}
	output, err := runner.ReadOutput(ctx, command, maxLineBytes*len(r.Frames))
	decodedTimes := strings.FieldsFunc(string(output), func(char rune) bool { return !unicode.IsDigit(char) })
	for index, sample := range excerpt.Samples {
		if r.Channels[index] == audioframes.Mono && !slices.Contains(decodedTimes, fmt.Sprint(sample.PTS-excerpt.TickOffset)) {
			r.Channels[index] = audioframes.Surround
		}
	}
	return err
}

// buildInput gives each frame an ADTS header if r.channels is set.
func (r *AudioRepair) buildInput() (input.Input, *container.Excerpt) {
	var packets []byte
	samples, timescale := make([]container.Sample, len(r.Frames)), container.Timescale(r.audio.SampleRate)
	for index, frame := range r.Frames {
		offset := len(packets)
		if r.Channels != nil {
			// NewADTSHeader fails only for a sample rate that ADTS has no code for.
			header, err := aac.NewADTSHeader(int(r.audio.SampleRate), r.Channels[index], aac.AAClc, uint16(len(frame.Data)))
			if err == nil {
				packets = append(packets, header.Encode()...)
			}
		}
		packets = append(packets, frame.Data...)
		samples[index] = container.Sample{
			Offset: int64(offset), Size: int64(len(packets) - offset), IsKeyframe: true,
			PTS: timescale.ConvertToDuration(r.audio.FramePhase + frame.Start).Microseconds(),
		}
	}
	reader := container.NewReader(io.NewSectionReader(bytes.NewReader(packets), 0, int64(len(packets))))
	excerpt := matroska.NewAudioExcerpt(fixedFrameCodecs[r.audio.Codec], r.record, r.audio.SampleRate, samples)
	return input.NewExcerptInput(excerpt, reader, media.TimeRange{Stream: &r.audio.Stream}, KeepEveryPacket), excerpt
}
