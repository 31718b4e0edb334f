package transcode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/resize"
	"github.com/dimora/playhead/internal/segment"
)

// EncodeVideo encodes the segments of a video rendition in one process, so that each source frame is decoded once.
// For a part it emits a fragment with the frames of that part, or no bytes if the part has no frame.
func EncodeVideo(ctx context.Context, job *Job, video *media.Video) error {
	if err := job.emitEmptyParts(); err != nil || job.Segments.IsEmpty() {
		return err
	}
	firstFrame, endFrame := job.computeJobFrames()
	timeRange := job.buildVideoTimeRange(video, firstFrame, endFrame)
	job.isEncoderBound = job.checkEncoderBound(video)
	hasBFrames := fmp4.HasEditList(job.getTrackInfo().InitSegment)
	job.hasInBandHeaders = job.Track.IsCopied() || job.Headers.isForeign(job.getTrackInfo().InitSegment)
	attempt := func(in input.Input) error {
		// An earlier attempt can have emitted segments.
		firstFrame, _ := job.computeJobFrames()
		command := job.buildVideoCommand(video, in, hasBFrames)
		monitor := newDamageMonitor(in, video.End-job.Origin)
		command.VisitLogLine = monitor.visitLine
		return job.Runner.Run(ctx, command, func(output io.Reader) error {
			return job.emitVideoSegments(flv.NewReader(output), monitor, firstFrame, hasBFrames)
		})
	}
	err := job.TryInputs(ctx, timeRange, attempt)
	if errors.Is(err, ErrForeignHeaders) && !job.hasInBandHeaders {
		job.hasInBandHeaders = true
		if err = job.TryInputs(ctx, timeRange, attempt); err == nil {
			job.Headers.addForeign(job.getTrackInfo().InitSegment)
		}
	}
	return err
}

// buildVideoCommand returns the command that encodes the segments which the job still has.
func (j *Job) buildVideoCommand(video *media.Video, in input.Input, hasBFrames bool) process.Command {
	firstFrame, endFrame := j.computeJobFrames()
	track := *j.getTrackInfo()
	buildFilter := func() string {
		filter := buildTimingFilter(video, in, j.Origin, firstFrame, endFrame) + "," +
			buildPictureFilter(video, in, &track, j.Runner.HasZscale())
		if endFrame < j.computeFirstFrame(j.Segments.End) && !hasBFrames {
			// x264 gives few bits to a frame that nothing refers to. A discarded copy keeps the end of a part sharp.
			filter += ",tpad=stop=1:stop_mode=clone"
		}
		return filter
	}
	settings := j.buildVideoSettings(hasBFrames)
	settings.SkipsDeblocking = video.Codec == "h264" && !j.PrefersQuality
	command := j.buildEncodeCommand(in.Command, buildFilter(), settings)
	source, output := resize.Size{Width: video.Width, Height: video.Height}, resize.Size{Width: track.Width, Height: track.Height}
	if !j.PrefersQuality && needsOnlyResizing(video) && !video.IsTransposed &&
		source != output && resize.IsSupported(source, output) {
		track.Width, track.Height = source.Width, source.Height
		command.Request.Filter, settings.OutputSize = buildFilter(), &output
	}
	return command
}

// emitEmptyParts emits the leading parts that have no frame.
func (j *Job) emitEmptyParts() (err error) {
	for err == nil && !j.Segments.IsEmpty() {
		if start, end := j.computeFrameRange(j.Segments.End); start < end {
			break
		}
		err = j.EmitNextSegment(nil)
	}
	return err
}

// buildVideoTimeRange returns the part of the source that the output frames from firstFrame up to endFrame show.
func (j *Job) buildVideoTimeRange(video *media.Video, firstFrame, endFrame int64) media.TimeRange {
	var times []time.Duration
	for number := firstFrame; number < endFrame; number++ {
		times = append(times, j.Origin+computeSamplingTime(video, number))
	}
	timeRange := media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: times[0], End: times[len(times)-1]}
	if last := video.End - media.TimestampPrecision; video.IsCut && (timeRange.Start < video.Start || timeRange.End > last) {
		timeRange.Start, timeRange.End = max(min(timeRange.Start, last), video.Start), max(min(timeRange.End, last), video.Start)
		timeRange.End += media.TimestampPrecision / 2 // A conversion to ticks rounds down.
		return timeRange
	}
	// A packet of interlaced video can hold one field, which is shown together with the other.
	if isRateDivided := ComputeFrameTime(video.FrameRate, 2) > 3*video.SourceFrameDuration; isRateDivided && !video.MayBeInterlaced {
		timeRange.SamplingTimes = times
	}
	return timeRange
}

// emitVideoSegments emits the segments of the job from packets whose time 0 is firstFrame.
func (j *Job) emitVideoSegments(packets *flv.Reader, monitor *damageMonitor, firstFrame int64, hasBFrames bool) error {
	track := j.getTrackInfo()
	clock := fmp4.NewVideoClock(track.FrameRate, hasBFrames)
	framesPerSecond := float64(track.FrameRate.Frames) / float64(track.FrameRate.Seconds)
	for !j.Segments.IsEmpty() {
		start, end := j.computeFrameRange(j.Segments.Start + 1)
		var samples []fmp4.Sample
		for range end - start {
			packet, err := packets.ReadPacket()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			number := firstFrame + int64(math.Round(packet.PresentationTime.Seconds()*framesPerSecond))
			samples = append(samples, fmp4.Sample{Data: packet.Data, FrameNumber: number, IsKeyframe: packet.IsKeyframe})
		}
		if err := cmp.Or(monitor.checkSegment(j.Segments.Start), validateSamples(samples, start, end)); err != nil {
			return err
		}
		if err := j.checkHeaders(packets.Configuration, samples[0].Data); err != nil {
			return err
		}
		if err := renumberIDRPictures(packets.Configuration, samples); err != nil {
			return err
		}
		if err := j.emitSamples(clock, samples); err != nil {
			return err
		}
		if err := j.emitEmptyParts(); err != nil {
			return err
		}
	}
	return nil
}

// validateSamples checks that samples hold each frame from start up to end once, and that the first is a keyframe.
func validateSamples(samples []fmp4.Sample, start, end int64) error {
	if int64(len(samples)) != end-start {
		return fmt.Errorf("%w: %d video frames, expected %d", ErrWrongFrames, len(samples), end-start)
	}
	isSeen := make([]bool, len(samples))
	for offset, sample := range samples {
		number := sample.FrameNumber
		if number < start || number >= end || isSeen[number-start] || offset == 0 && (number != start || !sample.IsKeyframe) {
			return fmt.Errorf("%w: packet %d is frame %d, expected frames %d to %d starting with a keyframe",
				ErrWrongFrames, offset, number, start, end-1)
		}
		isSeen[number-start] = true
	}
	return nil
}
