package transcode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/framegrid"
	"github.com/dimora/playhead/internal/media/resize"
	"github.com/dimora/playhead/internal/segment"
)

// EncodeVideo encodes the segments of a video rendition in one process, so that each source frame is decoded once.
// For a part it emits a fragment with the frames of that part, or no bytes if the part has no frame.
func EncodeVideo(ctx context.Context, job *Job, video *media.Video) error {
	return EncodeVideoUntil(ctx, job, video, math.MaxInt64)
}

// EncodeVideoUntil is EncodeVideo for the frames before endFrame. The job holds those of an incomplete segment or part.
// It starts another process wherever the source needs other filters.
func EncodeVideoUntil(ctx context.Context, job *Job, video *media.Video, endFrame int64) error {
	job.isEncoderBound = job.checkEncoderBound(video)
	job.hasInBandHeaders = job.Track.IsCopied() || job.Headers.isForeign(job.getTrackInfo().InitSegment)
	run := &videoRun{Job: job, video: video, format: frameFormat{conversion: InferConversion(video), orientation: video.Orientation}}
	run.followsOrientation = video.OrientationSource == media.OrientationFromMessage || len(video.InheritedOrientations) > 0
	for limit, retriedFrame := endFrame, int64(-1); ; {
		if err := job.emitEmptyParts(); err != nil || job.Segments.IsEmpty() || job.findNextFrame() >= endFrame {
			return err
		} else if job.findNextFrame() >= limit {
			limit = endFrame
		}
		err := run.encodeUntil(ctx, limit)
		switch change, isChange := errors.AsType[*formatChangeError](err); {
		case !isChange && err != nil:
			return err
		case !isChange:
		case change.frameNumber > job.findNextFrame():
			limit = change.frameNumber
		case change.frameNumber == retriedFrame:
			return fmt.Errorf("%w: two decodes of frame %d differ in their colours", ErrWrongFrames, retriedFrame)
		default:
			run.format, retriedFrame = change.format, change.frameNumber
		}
	}
}

// videoRun encodes the frames of a job that have one format.
type videoRun struct {
	*Job
	video  *media.Video
	format frameFormat
	// followsOrientation selects Job.followOrientation, and removesOrientation selects Job.removeOrientation.
	followsOrientation, removesOrientation bool
}

// encodeUntil encodes the rest of the job or, if that exceeds endFrame, of its next segment or part up to endFrame.
func (r *videoRun) encodeUntil(ctx context.Context, endFrame int64) error {
	if _, jobEnd := r.computeJobFrames(); jobEnd <= endFrame && len(r.heldSamples) == 0 {
		return r.encodeFrames(ctx)
	}
	job, single := r.Job, *r.Job
	defer func() { r.Job = job }()
	_, segmentEnd := job.computeFrameRange(job.Segments.Start + 1)
	single.Segments.End, single.NextParts = job.Segments.Start+1, nil
	single.selection, r.Job = &frameRange{job.findNextFrame(), min(endFrame, segmentEnd)}, &single
	if err := r.encodeFrames(ctx); err != nil {
		return err
	}
	if job.heldSamples, job.hasInBandHeaders = single.heldSamples, single.hasInBandHeaders; endFrame < segmentEnd {
		return nil
	}
	job.heldSamples = nil
	return job.emitSamples(job.newVideoClock(), single.heldSamples)
}

func (r *videoRun) encodeFrames(ctx context.Context) error {
	firstFrame, endFrame := r.computeJobFrames()
	timeRange := r.buildVideoTimeRange(r.video, firstFrame, endFrame)
	attempt := func(in input.Input) error {
		for {
			switch err := r.encodeInput(ctx, in, timeRange); {
			case errors.Is(err, errGraphRestarted) && !r.removesOrientation && orientationRemovers[r.video.Codec] != "":
				r.followsOrientation, r.removesOrientation = r.video.FollowsOrientationMessages(), true
			case errors.Is(err, errOrientationMessage) && !r.followsOrientation:
				r.followsOrientation = true
			case errors.Is(err, ErrDamagedFrame) && r.needsSingleThreadRetry(in):
				r.Threads = 1
			default:
				return err
			}
		}
	}
	err := r.TryInputs(ctx, timeRange, attempt)
	if frame, isLarger := errors.AsType[*largerFrameError](err); isLarger {
		if err := r.confirmLargerFrame(ctx, frame, timeRange); err != nil {
			return err
		}
		r.LadderVideo = nil
		err = r.TryInputs(ctx, timeRange, attempt)
	}
	if errors.Is(err, ErrForeignHeaders) && !r.hasInBandHeaders {
		r.hasInBandHeaders = true
		if err = r.TryInputs(ctx, timeRange, attempt); err == nil {
			r.Headers.addForeign(r.getTrackInfo().InitSegment)
		}
	}
	return err
}

// needsSingleThreadRetry reports whether damage in the log of in can belong to a frame outside the job. Without an index,
// the stream analysis decodes the first packets of the source, and frame threads decode those after the job.
func (r *videoRun) needsSingleThreadRetry(in input.Input) bool {
	return in.Command.Feed == nil && r.Threads > 1
}

// encodeInput encodes the frames that the job still has. An earlier attempt can have emitted segments.
func (r *videoRun) encodeInput(ctx context.Context, in input.Input, timeRange media.TimeRange) error {
	if in.HasConstantFormat {
		r.format.conversion, r.format.pixelAspectRatio = InferConversion(r.video), 0
	} else if err := r.followAspectRatio(ctx, r.video, in, &r.format); err != nil {
		return err
	}
	if r.followsOrientation {
		if err := r.followOrientation(ctx, r.video, in, &r.format); err != nil {
			return err
		}
	}
	firstFrame, _ := r.computeJobFrames()
	damage := newDamageMonitor(in, r.video.Codec, r.video.End-r.Origin, r.needsSingleThreadRetry(in))
	formats := &formatMonitor{video: r.video, ladderVideo: r.LadderVideo, format: r.format, firstFrame: firstFrame}
	if r.video.FollowsOrientationMessages() && !r.followsOrientation {
		formats.hasOrientation = cmp.Or(in.HasFedOrientation, new(atomic.Bool))
	}
	drops := r.newDropMonitor(in, timeRange)
	command := in.Command
	if in.Command.VisitLogLine = damage.visitLine; r.removesOrientation {
		command = r.removeOrientation(ctx, r.video, in)
	}
	command = r.buildVideoCommand(command, in)
	command.VisitLogLine = func(line string) {
		damage.visitLine(line)
		formats.visitLine(line)
		drops.visitLine(line)
	}
	err := r.Runner.Run(ctx, command, func(output io.Reader) error {
		return r.emitVideoSegments(flv.NewReader(output), damage, formats, drops)
	})
	if _, hasExited := errors.AsType[*process.ExitError](err); hasExited {
		return cmp.Or(formats.checkFrames(0), err)
	}
	return err
}

// buildVideoCommand completes command, which reads in, so that it encodes the frames that the job still has.
func (r *videoRun) buildVideoCommand(command process.Command, in input.Input) process.Command {
	firstFrame, endFrame := r.computeJobFrames()
	video, track := r.video, *r.getTrackInfo()
	isTransposed := r.format.orientation.IsTransposed
	hasBFrames := fmp4.HasEditList(track.InitSegment)
	var padFilter string
	mayNeedPadding := r.PadsPicture || isTransposed != video.IsTransposed && !track.Track.IsCopied()
	if width, height := fitPicture(video, isTransposed, &track); mayNeedPadding && (width != track.Width || height != track.Height) {
		padFilter, track.Width, track.Height = fmt.Sprintf(",pad=%d:%d:-1:-1", track.Width, track.Height), width, height
	}
	buildFilter := func(reportsFormat bool) string {
		filter := buildTimingFilter(video, in, r.Origin, firstFrame, endFrame)
		if reportsFormat && video.FollowsOrientationMessages() && in.HasFedOrientation == nil {
			filter = matrixReportFilter + "," + filter // The timing filter drops the keyframe before the job.
		}
		if reportsFormat {
			filter += "," + reportFilter
		}
		filter += "," + buildPictureFilter(video, in, r.format, &track, r.Runner.HasZscale()) + padFilter
		if endFrame < r.computeFirstFrame(r.Segments.End) && !hasBFrames {
			// x264 gives few bits to a frame that nothing refers to. A discarded copy keeps the end of a part sharp.
			filter += ",tpad=stop=1:stop_mode=clone"
		}
		return filter
	}
	settings := r.buildVideoSettings(hasBFrames)
	settings.SkipsDeblocking = container.HasNALUnits(video.Codec) && !r.PrefersQuality
	command = r.buildEncodeCommand(command, buildFilter(true), settings)
	command.Arguments = append(process.ListFrameLogArguments(), command.Arguments...)
	source, output := resize.Size{Width: video.Width, Height: video.Height}, resize.Size{Width: track.Width, Height: track.Height}
	if !r.PrefersQuality && needsOnlyResizing(video, r.format.conversion) && !isTransposed && padFilter == "" &&
		source != output && resize.IsSupported(source, output) {
		track.Width, track.Height, settings.OutputSize = source.Width, source.Height, &output
	}
	command.Request.Filter = buildFilter(!in.HasConstantFormat) // playhead-encoder never restarts its graph.
	return command
}

func (j *Job) newVideoClock() fmp4.Clock {
	return fmp4.NewVideoClock(j.getTrackInfo().FrameRate, fmp4.HasEditList(j.getTrackInfo().InitSegment))
}

// findNextFrame returns the first frame of the job that is not encoded.
func (j *Job) findNextFrame() int64 {
	firstFrame, _ := j.computeFrameRange(j.Segments.End)
	return firstFrame + int64(len(j.heldSamples))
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
	for number := firstFrame - framegrid.CountLookbackFrames(video); number < endFrame; number++ {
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
	} else if video.MayBeInterlaced && video.Codec == "h264" {
		timeRange.End += framegrid.MaxFieldDuration
	}
	return timeRange
}

// emitVideoSegments emits the segments of the job, or holds its selection, from packets whose time 0 is its first frame.
func (j *Job) emitVideoSegments(packets *flv.Reader, damage *damageMonitor, formats *formatMonitor, drops *dropMonitor) error {
	for firstFrame, _ := j.computeJobFrames(); !j.Segments.IsEmpty(); {
		samples, err := j.readSamples(packets, formats, firstFrame)
		if err != nil {
			return err
		}
		start, end := j.computeFrameRange(j.Segments.Start + 1)
		if err := cmp.Or(damage.checkSegment(j.Segments.Start), validateSamples(samples, start, end)); err != nil {
			return err
		} else if err := cmp.Or(formats.checkSize(damage.in), drops.checkFrames(end)); err != nil {
			return err
		}
		if err := j.checkHeaders(packets.Configuration, samples[0].Data); err != nil {
			return err
		}
		if err := cmp.Or(renumberIDRPictures(packets.Configuration, samples), j.addInitHeaders(samples)); err != nil {
			return err
		}
		if j.selection != nil {
			j.heldSamples = append(j.heldSamples, samples...)
			return nil
		}
		if err := j.emitSamples(j.newVideoClock(), samples); err != nil {
			return err
		}
		if err := j.emitEmptyParts(); err != nil {
			return err
		}
	}
	return nil
}

// readSamples returns the packets of the next segment or part, or fewer at the end of packets, whose time 0 is firstFrame.
func (j *Job) readSamples(packets *flv.Reader, formats *formatMonitor, firstFrame int64) (samples []fmp4.Sample, _ error) {
	rate := j.getTrackInfo().FrameRate
	framesPerSecond := float64(rate.Frames) / float64(rate.Seconds)
	start, end := j.computeFrameRange(j.Segments.Start + 1)
	for range end - start {
		packet, err := packets.ReadPacket()
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if formatErr := formats.checkFrames(end); formatErr != nil || err != nil {
			return samples, formatErr
		}
		number := firstFrame + int64(math.Round(packet.PresentationTime.Seconds()*framesPerSecond))
		samples = append(samples, fmp4.Sample{Data: packet.Data, FrameNumber: number, IsKeyframe: packet.IsKeyframe})
	}
	return samples, nil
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
