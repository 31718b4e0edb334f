package transcode

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/segment"
)

// CheckEncoder encodes a video input as a job would, and discards the result.
func CheckEncoder(ctx context.Context, runner *process.Runner, command process.Command) error {
	job := &Job{Job: encoder.Job{Track: segment.Track720p, Threads: 1}, Runner: runner}
	settings := &resident.Video{Preset: x264Preset, Parameters: "threads=1"}
	command = job.buildEncodeCommand(command, "fps=25,"+outputFormatFilter, settings)
	return runner.Run(ctx, command, func(output io.Reader) error {
		_, err := flv.NewReader(output).ReadPacket()
		return err
	})
}

// buildEncodeCommand completes the command of an input so that it writes H.264, or AAC if video is nil, for a flv.Reader.
func (j *Job) buildEncodeCommand(command process.Command, filter string, video *resident.Video) process.Command {
	command.Request = &resident.Request{
		Filter: filter, DecoderThreadCount: j.countDecoderThreads(), FilterThreadCount: j.countThreads(),
		Video: video, AudioBitsPerSecond: audioBitsPerSecond, Priority: j.computePriority(),
	}
	arguments := []string{"-c:a", "aac", "-b:a", strconv.Itoa(audioBitsPerSecond), "-flags", "+bitexact"}
	if video != nil {
		arguments = []string{
			"-c:v", "libx264", "-preset", video.Preset, "-x264-params", video.Parameters, "-fps_mode", "passthrough",
			"-forced-idr", "1", "-force_key_frames", j.formatKeyframeTimes(video.Keyframes), "-bsf:v", "filter_units=remove_types=6",
		}
	}
	return j.buildCommand(command, filter, append(arguments,
		"-f", "flv", "-flvflags", "no_duration_filesize+no_metadata", "-avoid_negative_ts", "disabled", "-flush_packets", "1"))
}

func (j *Job) formatKeyframeTimes(keyframes []int64) string {
	times := []string{"0"}
	for _, number := range keyframes {
		// ffmpeg 6 and later can round the exact time past its frame.
		start := ComputeFrameTime(j.getTrackInfo().FrameRate, number) - time.Millisecond
		times = append(times, fmt.Sprint(start.Microseconds(), "us"))
	}
	return strings.Join(times, ",")
}

// buildCommand completes the command of an input with a filter graph and output options.
func (j *Job) buildCommand(command process.Command, filter string, outputArguments []string) process.Command {
	command.Suspension, command.Priority = j.Suspension, j.computePriority()
	filterThreads, decoderThreads := strconv.Itoa(j.countThreads()), strconv.Itoa(j.countDecoderThreads())
	command.Arguments = slices.Concat(
		// The video filter graph is kept when the resolution changes, because it counts frames.
		[]string{"-copyts", "-filter_threads", filterThreads, "-threads", decoderThreads, "-noautorotate", "-reinit_filter:v", "0"},
		command.Arguments, []string{"-filter", filter, "-map_metadata", "-1", "-map_chapters", "-1"},
		outputArguments, []string{"pipe:1"})
	return command
}

// pipeOutput returns a process.Command.Feed that writes the output of command.
func (j *Job) pipeOutput(ctx context.Context, command process.Command) func(io.Writer) error {
	return func(stdin io.Writer) error {
		return j.Runner.Run(ctx, command, func(output io.Reader) error {
			_, err := io.Copy(stdin, output)
			return err
		})
	}
}

// computePriority orders the encodes that compete for a core, also those of
// different workers on one machine. The range is moderate, because a job can
// become urgent while it runs and an unprivileged process cannot lower niceness.
// Beside one busy process, niceness 4 gets 29% of a core, and 14 gets 4%.
func (j *Job) computePriority() resident.Priority {
	switch {
	case runtime.NumCPU() == 1:
		return 19 // The reads, heartbeats and uploads of the worker have no other core.
	case j.IsBlocking:
		return 0
	case j.Tier == demand.Must:
		return 2
	case j.Tier == demand.Soon:
		return 4
	default:
		return 14
	}
}
