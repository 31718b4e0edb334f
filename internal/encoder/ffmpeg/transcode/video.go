package transcode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/flv"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/fmp4"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/segment"
)

// maxThreads is the most threads that ffmpeg's decoders accept without a warning.
const maxThreads = 16

// EncodeVideo encodes the segments of a video rendition in one process, so that each source frame is decoded once.
func EncodeVideo(ctx context.Context, job *Job, video *probe.Video) error {
	window := input.Window{
		Stream: &video.Stream, Kind: segment.KindVideo,
		Start: job.Origin + computeSamplingTime(video, job.computeFirstFrame(job.Segments.Start)),
		End:   job.Origin + computeSamplingTime(video, job.computeFirstFrame(job.Segments.End)-1),
	}
	hasBFrames := fmp4.HasEditList(job.getTrackInfo().InitSegment)
	threads := strconv.Itoa(min(job.Threads, maxThreads))
	return job.TryInputs(ctx, window, func(in input.Input) error {
		firstFrame := job.computeFirstFrame(job.Segments.Start)
		filter := buildTimingFilter(video, in, job.Origin, firstFrame, job.computeFirstFrame(job.Segments.End)) +
			"," + buildPictureFilter(video, job.getTrackInfo())
		// The filter graph is kept when the resolution changes, because it counts frames.
		decoderArguments := []string{"-filter_threads", threads, "-threads", threads, "-noautorotate", "-reinit_filter", "0"}
		in.Command.Arguments = append(decoderArguments, in.Command.Arguments...)
		keyframes, isPeriodic := job.buildKeyframeExpression()
		command := job.buildCommand(in.Command, filter,
			append(listX264Arguments(job.Track, threads, hasBFrames), "-forced-idr", "1", "-force_key_frames", "expr:"+keyframes))
		command.IsRecurring = command.IsRecurring && isPeriodic
		return job.Runner.Run(ctx, command, func(output io.Reader) error {
			return job.emitVideoSegments(flv.NewReader(output), firstFrame, hasBFrames)
		})
	})
}

// listX264Arguments returns the output options of a rendition. With
// stitchable=1 and chromaloc=0, the SPS and PPS do not depend on the source.
func listX264Arguments(track segment.Track, threads string, hasBFrames bool) []string {
	bitsPerSecond := segment.Renditions[track.Ordinal()].BitsPerSecond
	bFrameCount := "0"
	if hasBFrames {
		bFrameCount = "3"
	}
	return append([]string{
		"-fps_mode", "passthrough", "-c:v", "libx264", "-threads", threads, "-preset", "veryfast", "-crf", "23", "-bf", bFrameCount,
		"-maxrate", strconv.Itoa(bitsPerSecond), "-bufsize", strconv.Itoa(2 * bitsPerSecond),
		"-x264-params", "keyint=infinite:scenecut=0:stitchable=1:chromaloc=0",
		"-bsf:v", "filter_units=remove_types=6",
	}, flvArguments...)
}

// buildKeyframeExpression returns an expression that is true for the first
// frame of each segment. isPeriodic means that it depends only on the frame rate.
func (j *Job) buildKeyframeExpression() (expression string, isPeriodic bool) {
	period, isPeriodic := j.getTrackInfo().FrameRate.FirstFrame(1), true
	var terms []string
	for index := j.Segments.Start; index < j.Segments.End; index++ {
		distance := j.computeFirstFrame(index) - j.computeFirstFrame(j.Segments.Start)
		isPeriodic = isPeriodic && distance == int64(len(terms))*period
		terms = append(terms, fmt.Sprintf("eq(n,%d)", distance))
	}
	if isPeriodic {
		return fmt.Sprintf("eq(mod(n,%d),0)", period), true
	}
	return strings.Join(terms, "+"), false
}

// emitVideoSegments emits the segments of the job from packets whose time 0 is firstFrame.
func (j *Job) emitVideoSegments(packets *flv.Reader, firstFrame int64, hasBFrames bool) error {
	track := j.getTrackInfo()
	clock := fmp4.NewVideoClock(track.FrameRate, hasBFrames)
	framesPerSecond := float64(track.FrameRate.Frames) / float64(track.FrameRate.Seconds)
	for !j.Segments.IsEmpty() {
		start, end := j.computeFirstFrame(j.Segments.Start), j.computeFirstFrame(j.Segments.Start+1)
		var samples []fmp4.Sample
		for range end - start {
			packet, err := packets.ReadPacket()
			if errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: %d video frames, expected %d", ErrWrongFrames, len(samples), end-start)
			} else if err != nil {
				return err
			}
			number := firstFrame + int64(math.Round(packet.PresentationTime.Seconds()*framesPerSecond))
			isDuplicate := slices.ContainsFunc(samples, func(sample fmp4.Sample) bool { return sample.FrameNumber == number })
			if number < start || number >= end || isDuplicate || len(samples) == 0 && (number != start || !packet.IsKeyframe) {
				return fmt.Errorf("%w: packet %d is frame %d, expected frames %d to %d starting with a keyframe",
					ErrWrongFrames, len(samples), number, start, end-1)
			}
			samples = append(samples, fmp4.Sample{Data: packet.Data, FrameNumber: number, IsKeyframe: packet.IsKeyframe})
		}
		initSegment, _, err := fmp4.BuildVideoInit(clock, packets.Configuration)
		if err != nil {
			return err
		}
		if !bytes.Equal(initSegment, track.InitSegment) {
			return fmt.Errorf("SPS or PPS of track %s differs from its init segment: workers need the same x264 version", j.Track)
		}
		if err := j.emitSamples(clock, samples); err != nil {
			return err
		}
	}
	return nil
}
