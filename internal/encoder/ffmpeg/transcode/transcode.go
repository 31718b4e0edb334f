// Package transcode turns windows of source streams into H.264 and AAC segments
// that join without a gap, whatever the order in which they are encoded. ffmpeg
// decodes, filters and encodes; this package counts frames and assigns timestamps.
package transcode

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/fmp4"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/segment"
)

// ErrWrongFrames means that an input did not yield exactly the frames of the job.
var ErrWrongFrames = errors.New("decoded frames do not cover the segment")

// Job is an encoder.Job with what is needed to carry it out.
type Job struct {
	encoder.Job
	Runner *process.Runner
	// Origin is the source timestamp of media time 0.
	Origin time.Duration
	// TryInputs calls attempt with one input for window after another, for as
	// long as it fails with ErrWrongFrames or a process.ExitError.
	TryInputs func(ctx context.Context, window input.Window, attempt func(input.Input) error) error
	Emit      func(index uint32, data []byte) error
}

func (j *Job) getTrackInfo() *segment.TrackInfo { return j.Manifest.FindTrack(j.Track) }

// computeFirstFrame returns the first frame of the segment at index, or the
// frame count of the track if index follows the last segment.
func (j *Job) computeFirstFrame(index uint32) int64 {
	rate := j.getTrackInfo().FrameRate
	if index < j.Manifest.SegmentCount() {
		return rate.FirstFrame(index)
	}
	frameCount := math.Round(j.Manifest.Duration.Seconds() * float64(rate.Frames) / float64(rate.Seconds))
	return max(int64(frameCount), rate.FirstFrame(index-1)+1)
}

// EmitNextSegment emits the first of j.Segments and removes it from the job.
func (j *Job) EmitNextSegment(data []byte) error {
	if err := j.Emit(j.Segments.Start, data); err != nil {
		return err
	}
	j.Segments.Start++
	return nil
}

func (j *Job) emitSamples(clock fmp4.Clock, samples []fmp4.Sample) error {
	data, err := fmp4.BuildSegment(clock, j.Segments.Start, samples)
	if err != nil {
		return err
	}
	return j.EmitNextSegment(data)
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

// buildCommand completes the command of an input with a filter graph and output options.
func (j *Job) buildCommand(command process.Command, filter string, outputArguments []string) process.Command {
	command.Arguments = slices.Concat(
		[]string{"-copyts"}, command.Arguments, j.Runner.ListFilterArguments(),
		[]string{"-map_metadata", "-1", "-map_chapters", "-1"}, outputArguments, []string{"pipe:1"})
	command.Filter, command.Suspension, command.Niceness = filter, j.Suspension, j.computeNiceness()
	return command
}

// flvArguments select an output that flv.Reader can read while it is written, with unshifted timestamps.
var flvArguments = []string{
	"-f", "flv", "-flvflags", "no_duration_filesize+no_metadata", "-avoid_negative_ts", "disabled", "-flush_packets", "1",
}

// ComputeFrameTime returns the media time at which a frame starts.
func ComputeFrameTime(rate segment.FrameRate, frameNumber int64) time.Duration {
	return time.Duration(math.Round(float64(frameNumber*rate.Seconds) / float64(rate.Frames) * float64(time.Second)))
}
