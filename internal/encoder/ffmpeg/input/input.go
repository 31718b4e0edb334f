// Package input describes the ways in which ffmpeg can read a time window of one source stream.
package input

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
	"github.com/dimora/playhead/internal/segment"
)

// Window is the part of a stream that is presented from timestamp Start up to and including End.
type Window struct {
	Stream     *probe.Stream
	Kind       segment.TrackKind
	Start, End time.Duration
}

// Input delivers the packets of a Window, and possibly more.
type Input struct {
	// Command has the input options, the input and the -map option.
	Command process.Command
	// TimestampOffset converts the timestamps of the input to source timestamps.
	TimestampOffset time.Duration
	// MayStartLate means that the first decoded frame can follow the start of
	// the window although the stream has earlier frames.
	MayStartLate bool
	// MayStartBetweenKeyframes means that the first frames can lack their references.
	MayStartBetweenKeyframes bool
}

// NewPipedCommand returns the command of an input to which feed writes an MP4 or Matroska file with one stream.
func NewPipedCommand(feed func(io.Writer) error) process.Command {
	// Stream analysis would decode the first frames twice, the first time on one thread.
	// Strict decoding replaces it for H.264 that does not declare its reorder depth.
	arguments := []string{
		"-nofind_stream_info", "-strict", "1",
		"-format_whitelist", "mov,matroska", "-protocol_whitelist", "pipe", "-i", "pipe:0", "-map", "0:0",
	}
	return process.Command{Arguments: arguments, Feed: feed, IsRecurring: true}
}

// NewEmptyAudioInput returns an audio input without samples.
func NewEmptyAudioInput() Input {
	return Input{Command: process.Command{Arguments: []string{"-f", "f32le", "-i", "pipe:0"}}}
}

// MaxInterleaveError is how far from the other streams' packets of the same time a packet is searched for.
const MaxInterleaveError = time.Minute

// seekMarginFactor is the growth of the seek margin from one input to the next.
const seekMarginFactor = 4

// ListSeekingInputs returns inputs in which ffmpeg demultiplexes source itself.
// Each seeks further back than the one before, and the last cannot start late.
func ListSeekingInputs(source *io.SectionReader, description *probe.Description, window Window) []Input {
	selector := fmt.Sprint("0:", window.Stream.Index)
	margin := time.Millisecond // Some demuxers round to the nearest frame.
	if description.IsMPEG() {
		// Streams are numbered in the order of discovery, and a seek ignores keyframes.
		selector, margin = fmt.Sprint("0:i:", window.Stream.ID), 2*time.Second
	} else if window.Kind == segment.KindAudio {
		margin = time.Second
	}
	analysisDuration := window.Stream.Start - description.Start + time.Second
	newInput := func(seekArguments ...string) Input {
		arguments := slices.Concat(
			[]string{"-f", description.Format, "-probesize", "16M", "-analyzeduration", fmt.Sprint(analysisDuration.Microseconds())},
			seekArguments, sourceproxy.ListInputArguments(), []string{"-map", selector})
		return Input{
			Command:         process.Command{Source: source, Arguments: arguments},
			TimestampOffset: -window.Stream.DecoderDelay,
			MayStartLate:    len(seekArguments) > 0, MayStartBetweenKeyframes: len(seekArguments) > 0,
		}
	}
	var inputs []Input
	target := min(window.Start, window.Stream.End)
	for ; target-margin > window.Stream.Start+time.Second; margin = max(margin*seekMarginFactor, time.Second) {
		position := fmt.Sprint((target - margin).Microseconds(), "us")
		inputs = append(inputs, newInput("-noaccurate_seek", "-seek_timestamp", "1", "-ss", position))
		if window.Kind == segment.KindAudio && margin > MaxInterleaveError {
			inputs[len(inputs)-1].MayStartLate = false // The window starts in a gap.
			return inputs
		}
	}
	return append(inputs, newInput())
}
