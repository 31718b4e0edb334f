// Package input describes the ways in which ffmpeg can read a time range of one source stream.
package input

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// Input delivers the packets of a TimeRange, and possibly more.
type Input struct {
	// Command has the input options, the input and the -map option.
	Command process.Command
	// TimestampOffset converts the timestamps of the input to source timestamps.
	TimestampOffset time.Duration
	// OmitsHEVCPictures means that a missing reference is a fault of this input, not of the source.
	OmitsHEVCPictures bool
	// MayStartLate means that the first decoded frame can follow the start of
	// the time range although the stream has earlier frames.
	MayStartLate bool
	// SeekMargin is how long before the time range ffmpeg starts to read.
	SeekMargin time.Duration
	// HasConstantFormat means that all frames have the size, aspect ratio and scan type of the stream's first.
	HasConstantFormat bool
	// MayLosePackets means that decoding errors are concealed, as by a broadcast receiver.
	MayLosePackets bool
	// FrameTimes, if set, holds the source timestamps of the frames in and after the time range, also of those that the input omits.
	FrameTimes []time.Duration
	// PacketFormat is set for video.
	PacketFormat container.PacketFormat
	// HasFedOrientation, if not nil, becomes true before Command.Feed writes a packet with a display orientation message.
	HasFedOrientation *atomic.Bool
}

// BuildProbeCommand returns a command with which ffprobe reads the packets of the input up to its timestamp end.
func (in Input) BuildProbeCommand(end time.Duration) process.Command {
	command, start := process.Command{IsProbe: true, Source: in.Command.Source, Feed: in.Command.Feed}, ""
	for rest := in.Command.Arguments; len(rest) > 0; rest = rest[1:] {
		switch rest[0] {
		case "-noaccurate_seek":
		case "-seek_timestamp", "-bsf:v":
			rest = rest[1:]
		case "-ss":
			start, rest = rest[1], rest[1:]
		case "-map":
			command.Arguments, rest = append(command.Arguments, "-select_streams", strings.TrimPrefix(rest[1], "0:")), rest[1:]
		default:
			command.Arguments = append(command.Arguments, rest[0])
		}
	}
	command.Arguments = append(command.Arguments, "-read_intervals", fmt.Sprint(start, "%", end.Microseconds(), "us"))
	return command
}

// NewPipedCommand returns the command of an input to which feed writes an MP4, Matroska or MPEG-TS file with one stream.
func NewPipedCommand(feed func(io.Writer) error) process.Command {
	arguments := []string{
		"-nofind_stream_info", "-strict", resident.DecoderStrictness,
		"-format_whitelist", resident.InputFormats, "-protocol_whitelist", "pipe", "-i", "pipe:0", "-map", "0:0",
	}
	return process.Command{Arguments: arguments, Feed: feed, FeedsExcerpt: true}
}

// NewExcerptInput returns an input that pipes the output of Excerpt.WritePackets to ffmpeg.
func NewExcerptInput(
	excerpt *container.Excerpt, reader *container.Reader, timeRange media.TimeRange, isDisposable func(payload []byte) bool,
) Input {
	feed := func(stdin io.Writer) error { return excerpt.WritePackets(stdin, reader, timeRange, isDisposable) }
	return Input{
		Command:         NewPipedCommand(feed),
		TimestampOffset: excerpt.Timescale.ConvertToDuration(excerpt.TickOffset), MayStartLate: excerpt.MayStartLate(timeRange),
	}
}

// NewEmptyAudioInput returns an audio input without samples.
func NewEmptyAudioInput() Input {
	return Input{Command: process.Command{Arguments: []string{"-f", "f32le", "-i", "pipe:0"}}}
}

// seekMarginFactor is the growth of the seek margin from one input to the next.
const seekMarginFactor = 4

// ListSeekingInputs returns inputs in which ffmpeg demultiplexes source itself.
// Each seeks further back than the one before, and the last cannot start late.
// timestampOffset converts the timestamps in source to those of timeRange.
func ListSeekingInputs(
	source *io.SectionReader, timestampOffset time.Duration, description *media.Description, timeRange media.TimeRange,
) []Input {
	const minAnalysisBytes = 16_000_000
	analysisBytes, analysisDuration := minAnalysisBytes+timeRange.Stream.StartOffset,
		max(timeRange.Stream.Start-description.Start, 0)+time.Second // Earlier probes stored an overflowed start for Ogg.
	if description.IsMPEG() && timeRange.Stream.StartOffset > 0 {
		analysisDuration = time.Second // source starts at that offset.
	}
	margin := time.Millisecond // Some demuxers round to the nearest frame.
	if description.IsMPEG() {
		margin = 2 * time.Second // A seek ignores keyframes.
	} else if timeRange.Kind == segment.KindAudio {
		margin = time.Second
	}
	var flags []string
	if description.Format == media.FormatMPEGTS && strings.HasPrefix(timeRange.Stream.Codec, "aac") {
		// The demuxer would time the frames within a PES packet by the first sample rate of the stream.
		flags = []string{"-fflags", "+nofillin"}
	}
	newInput := func(seekArguments ...string) Input {
		arguments := slices.Concat(
			flags, []string{"-f", description.Format, "-probesize", fmt.Sprint(analysisBytes)},
			[]string{"-analyzeduration", fmt.Sprint(analysisDuration.Microseconds())},
			description.ListLateStreamArguments(timeRange.Stream),
			seekArguments, sourceproxy.ListInputArguments(), []string{"-map", "0:" + description.FormatSelector(timeRange.Stream)})
		return Input{
			Command:         process.Command{Source: source, Arguments: arguments},
			TimestampOffset: timestampOffset - timeRange.Stream.DecoderDelay,
			MayStartLate:    len(seekArguments) > 0, SeekMargin: margin, MayLosePackets: description.IsMPEG(),
		}
	}
	if video := description.Video; timeRange.Stream.HasUnreliableSeeks || timeRange.Kind == segment.KindVideo &&
		(video.UntimedFrameCount > 0 || video.HasUnknownKeyframes || video.HasUnindexedInheritedSets ||
			video.InheritedSets.FindChange(timeRange.Start).Sets != nil) {
		return []Input{newInput()}
	}
	seekOptions := []string{"-noaccurate_seek", "-seek_timestamp", "1"}
	if timeRange.Kind == segment.KindVideo && description.Video.ReadsByIndex {
		seekOptions = append(seekOptions, "-fflags", media.IndexedReadFlag)
	}
	var inputs []Input
	target, earliestTarget := min(timeRange.Start, timeRange.Stream.End), max(timeRange.Stream.Start, timestampOffset)+time.Second
	for ; target-margin > earliestTarget; margin = max(margin*seekMarginFactor, time.Second) {
		position := fmt.Sprint((target - margin - timestampOffset).Microseconds(), "us")
		inputs = append(inputs, newInput(append(seekOptions, "-ss", position)...))
	}
	return append(inputs, newInput())
}

// ListResumedFLVInputs is ListSeekingInputs for a source that lacks earlier tags, so that each input can start late.
func ListResumedFLVInputs(source *io.SectionReader, description *media.Description, timeRange media.TimeRange) []Input {
	selector := "0:a:0" // The order of the first tags, and thus the stream index, can differ from that of the whole file.
	if timeRange.Kind == segment.KindVideo {
		selector = "0:v:0"
	}
	inputs := ListSeekingInputs(source, 0, description, timeRange)
	for index := range inputs {
		arguments := inputs[index].Command.Arguments
		arguments[slices.Index(arguments, "-map")+1], inputs[index].MayStartLate = selector, true
	}
	return inputs
}
