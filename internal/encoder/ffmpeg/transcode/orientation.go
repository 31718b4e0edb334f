package transcode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
)

// errOrientationMessage means that the frames have a display orientation message, which the job has not followed.
var errOrientationMessage = fmt.Errorf("%w: the frames state an orientation", ErrWrongFrames)

// errGraphRestarted means that ffmpeg has rebuilt the filter graph, which counts frames, for another display matrix.
var errGraphRestarted = fmt.Errorf("%w: the frames change their display matrix", ErrWrongFrames)

// orientationRemovers holds, by codec, the bitstream filter that removes display orientation SEI messages.
var orientationRemovers = map[string]string{
	"h264": "h264_metadata=display_orientation=remove", "hevc": "filter_units=remove_types=39",
}

// listOrientationFilters returns the filters that apply orientation.
func listOrientationFilters(orientation media.Orientation) (filters []string) {
	if orientation.IsTransposed {
		filters = append(filters, "transpose=cclock_flip")
	}
	if orientation.IsFlippedHorizontally {
		filters = append(filters, "hflip")
	}
	if orientation.IsFlippedVertically {
		filters = append(filters, "vflip")
	}
	return filters
}

// followOrientation sets format.orientation from the messages in the packets of in.
// It fails with a formatChangeError if the frames that the job still has differ in it.
func (j *Job) followOrientation(ctx context.Context, video *media.Video, in input.Input, format *frameFormat) error {
	const reorderMargin = time.Second
	firstFrame, endFrame := j.computeJobFrames()
	origin := j.Origin - in.TimestampOffset
	command := in.BuildProbeCommand(origin + computeSamplingTime(video, endFrame) + reorderMargin)
	shifted := *video
	shifted.InheritedOrientations = slices.Clone(video.InheritedOrientations)
	for index := range shifted.InheritedOrientations {
		shifted.InheritedOrientations[index].Time -= in.TimestampOffset
	}
	tracker, err := probe.TrackOrientation(ctx, j.Runner, command, &shifted, in.PacketFormat)
	if err != nil {
		return err
	}
	// Only an indexed input has HasFedOrientation, and a job of a full probe has no LadderVideo.
	for _, gop := range tracker.ListOpenGOPs() {
		isKnown := gop.Orientation == tracker.Inherited.FindOrientation(gop.Time, video.Orientation)
		// The demuxer of another input can move the message of a keyframe to the next packet, which must have been read.
		isComplete := in.HasFedOrientation != nil || gop.Time <= origin+computeSamplingTime(video, endFrame)
		if !isKnown && isComplete && j.LadderVideo != nil {
			return fmt.Errorf("%w: an open GOP inherits the orientation of an earlier message", encoder.ErrNeedsFullProbe)
		}
	}
	changes := tracker.ListChanges()
	for number := firstFrame; number < endFrame && len(changes) > 0; number++ {
		for len(changes) > 1 && changes[1].Time <= origin+computeSamplingTime(video, number) {
			changes = changes[1:]
		}
		if number == firstFrame {
			format.orientation = changes[0].Orientation
		} else if changes[0].Orientation != format.orientation {
			return &formatChangeError{frameNumber: number, format: *format}
		}
	}
	return nil
}

// removeOrientation returns the input command for the packets of in without their display orientation
// messages. A second process copies them, because ffmpeg 5.1 and 6 have no bitstream filters for inputs.
func (j *Job) removeOrientation(ctx context.Context, video *media.Video, in input.Input) process.Command {
	// The pipe has neither negative nor wrapping timestamps.
	offset := 10*time.Hour - (j.Origin - in.TimestampOffset + computeSamplingTime(video, j.findNextFrame())).Truncate(time.Second)
	filters, format := orientationRemovers[video.Codec], "nut"
	if in.Command.Feed != nil {
		filters += ",setts=pts=PTS:dts=STARTPTS-600/TB+N" // ffmpeg would alter each PTS that is below its guess of the DTS.
	} else if in.MayLosePackets {
		format = media.FormatMPEGTS // A packet can lack timestamps.
	}
	command := in.Command
	command.Suspension, command.Priority = j.Suspension, j.computePriority()
	command.Arguments = slices.Concat([]string{"-copyts"}, command.Arguments, []string{
		"-c", "copy", "-bsf:v", filters, "-output_ts_offset", fmt.Sprint(offset.Seconds()), "-max_delay", "0", "-f", format, "pipe:1",
	})
	return process.Command{
		Arguments: []string{"-itsoffset", fmt.Sprint(-offset.Seconds()), "-strict", "1", "-f", format, "-i", "pipe:0"},
		Feed:      j.pipeOutput(ctx, command),
	}
}
