package transcode

import (
	"context"
	"io"
	"slices"
	"strconv"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/segment"
)

// encoderArguments select the encoder for either kind of track, and an output
// that flv.Reader can read while it is written, with unshifted timestamps.
var encoderArguments = []string{
	"-c:a", "aac", "-c:v", "libx264", "-fps_mode", "passthrough", "-bsf:v", "filter_units=remove_types=6",
	"-force_key_frames", "chapters-0.001", // ffmpeg 6 and later can round the start of a chapter past its frame.
	"-f", "flv", "-flvflags", "no_duration_filesize+no_metadata", "-avoid_negative_ts", "disabled",
}

// AddSpares starts two processes, of which one can serve any job with threadCount threads and an indexed source.
func AddSpares(runner *process.Runner, threadCount int) {
	job := &Job{Job: encoder.Job{Track: segment.Track720p, Threads: threadCount}, Runner: runner}
	for _, job.isEncoderBound = range []bool{false, true} {
		runner.AddSpare(job.buildCommand(input.NewPipedCommand(nil), "", encoderArguments))
	}
}

// CheckEncoder encodes a video input as a job would, and discards the result.
func CheckEncoder(ctx context.Context, runner *process.Runner, inputArguments []string) error {
	job := &Job{Job: encoder.Job{Track: segment.Track720p, Threads: 1}, Runner: runner}
	command := process.Command{Arguments: inputArguments, EncoderOptions: []string{"preset=veryfast", "threads=1"}}
	return runner.Run(ctx, job.buildCommand(command, outputFormatFilter, encoderArguments), func(output io.Reader) error {
		_, err := flv.NewReader(output).ReadPacket()
		return err
	})
}

// buildCommand completes the command of an input with a filter graph and output options.
// The arguments are the same for most jobs, so that they can share spare processes.
func (j *Job) buildCommand(command process.Command, filter string, outputArguments []string) process.Command {
	command.Filter, command.Suspension, command.Niceness = filter, j.Suspension, j.computeNiceness()
	command.IsUrgent = j.IsBlocking || j.Tier == demand.Must
	// Each flush wakes the worker, so packets wait in a buffer of about one audio segment unless that delays a result.
	flushOption := "flush_packets=0"
	if (j.Track.Kind() == segment.KindVideo || command.IsUrgent) && j.Segments.Len() > 1 || !j.Part.IsWhole() {
		flushOption = "flush_packets=1"
	}
	command.EncoderOptions = append([]string{flushOption}, command.EncoderOptions...)
	filterThreads, decoderThreads := strconv.Itoa(j.countThreads()), strconv.Itoa(j.countDecoderThreads())
	command.Arguments = slices.Concat(
		// The video filter graph is kept when the resolution changes, because it counts frames.
		[]string{"-copyts", "-filter_threads", filterThreads, "-threads", decoderThreads, "-noautorotate", "-reinit_filter:v", "0"},
		j.Runner.AddDeferredArguments(command),
		[]string{"-map_metadata", "-1"}, outputArguments, []string{"pipe:1"})
	return command
}

// computeNiceness orders the encodes that compete for a core, also those of
// different workers on one machine. The range is moderate, because a job can
// become urgent while it runs and an unprivileged process cannot lower niceness.
func (j *Job) computeNiceness() int {
	switch {
	case j.IsBlocking:
		return 0
	case j.Tier == demand.Must:
		return 10
	default:
		return 14
	}
}
