// Package transcode turns time ranges of source streams into H.264 and AAC segments
// that join without a gap, whatever the order in which they are encoded. ffmpeg
// decodes, filters and encodes; this package counts frames and assigns timestamps.
package transcode

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/segment"
)

// ErrWrongFrames means that an input did not yield exactly the frames of the job.
var ErrWrongFrames = errors.New("decoded frames do not cover the segment")

// InputIterator calls attempt with one input for timeRange after another, for as
// long as it fails with ErrWrongFrames or a process.ExitError.
type InputIterator func(ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error) error

// Job is an encoder.Job with what is needed to carry it out.
type Job struct {
	encoder.Job
	Runner *process.Runner
	// Origin is the source timestamp of media time 0.
	Origin    time.Duration
	TryInputs InputIterator
	Emit      func(index uint32, data []byte) error
	Headers   *HeaderCache
	// PrefersQuality rules out resident.Video.RateControl, SkipsDeblocking and OutputSize.
	PrefersQuality bool
	// LadderVideo, if set, is the video to which the renditions were fitted. A frame that exceeds them fails with
	// encoder.ErrNeedsFullProbe.
	LadderVideo *media.Video
	// PadsPicture means that the track can have another aspect ratio than the video.
	PadsPicture bool

	// hasInBandHeaders puts the SPS and PPS before each keyframe.
	hasInBandHeaders bool
	// replacementParameters is the suffix for x264-params of a job for segment.TrackOriginal.
	replacementParameters string
	// isEncoderBound means that decoding is a small share of the work.
	isEncoderBound bool
	// heldSamples holds the first frames of the next segment or part, if several processes encode it.
	heldSamples []fmp4.Sample
	// selection, if set, narrows a job of one segment or part to the frames of one such process.
	selection *frameRange
}

// frameRange holds the frames from start up to end.
type frameRange struct{ start, end int64 }

func (j *Job) getTrackInfo() *segment.TrackInfo { return j.Manifest.FindTrack(j.Track) }

// computeFirstFrame returns the first frame of the segment at index, or the
// frame count of the track if index follows the last segment.
func (j *Job) computeFirstFrame(index uint32) int64 {
	rate := j.getTrackInfo().FrameRate
	timeline := j.Manifest.GetTimeline(j.getTrackInfo())
	nearest := int64(math.Round(timeline.GetStart(index).Seconds() * float64(rate.Frames) / float64(rate.Seconds)))
	switch {
	// A duration that ends with a whole segment can have been cut within the last frame.
	case index >= timeline.CountSegments() && (timeline.Starts != nil || timeline.End != segment.GetStart(index)):
		return max(nearest, j.computeFirstFrame(index-1)+1)
	case timeline.Starts != nil && j.Track.Kind() == segment.KindVideo:
		return nearest
	default:
		return j.getTrackInfo().FindFirstFrame(index)
	}
}

// computeFrameRange returns the frames of the job's part of the segments from j.Segments.Start up to endIndex.
func (j *Job) computeFrameRange(endIndex uint32) (firstFrame, endFrame int64) {
	if j.selection != nil {
		return j.selection.start, j.selection.end
	}
	return j.Part.Select(j.computeFirstFrame(j.Segments.Start), j.computeFirstFrame(endIndex))
}

// computeJobFrames returns the frames of all segments or parts that the job still has.
func (j *Job) computeJobFrames() (firstFrame, endFrame int64) {
	extended := *j
	if count := len(j.NextParts); count > 0 {
		extended.Part.End = j.NextParts[count-1].End
	}
	return extended.computeFrameRange(j.Segments.End)
}

// EmitNextSegment emits the first of j.Segments, or j.Part, and removes it from the job.
func (j *Job) EmitNextSegment(data []byte) error {
	if err := j.Emit(j.Segments.Start, data); err != nil {
		return err
	}
	j.Advance()
	return nil
}

func (j *Job) emitSamples(clock fmp4.Clock, samples []fmp4.Sample) error {
	data, err := fmp4.BuildSegment(clock, j.Segments.Start, samples)
	if err != nil {
		return err
	}
	return j.EmitNextSegment(data)
}

// ComputeFrameTime returns the media time at which a frame starts.
func ComputeFrameTime(rate segment.FrameRate, frameNumber int64) time.Duration {
	return time.Duration(math.Round(float64(frameNumber*rate.Seconds) / float64(rate.Frames) * float64(time.Second)))
}
