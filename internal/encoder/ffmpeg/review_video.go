package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/segment"
)

const maxChecksumBytes = 64 << 10

func (r *review) compareVideo(context.Context) error {
	switch video := r.current.Data.Description.Video; {
	case video == nil:
		return nil
	case video.Crop != media.Crop{} || video.FieldOrder != "":
		return newDefect("the container's crop or field order was ignored")
	case video.HasUnorderedTimestamps || r.current.Data.Matroska != nil && r.current.Data.Matroska.HasVFWPresentationTimes:
		return newDefect("frames were timed in decoding order")
	case video.UntimedFrameCount > 0:
		return newDefect("the times of frames without a timestamp were inferred wrongly")
	case video.HasUnknownKeyframes:
		return newDefect("decoding started at frames that can depend on earlier ones")
	case video.X264Build > 0:
		return newDefect("the decoder did not know the x264 build after a seek")
	default:
		return r.checkFirstGOP(video)
	}
}

func (r *review) checkDecoderSettings(context.Context) error {
	switch video := r.current.Data.Description.Video; {
	case video != nil && (len(video.InheritedSets) > 0 || video.HasUnindexedInheritedSets):
		return newDefect("parameter sets that later GOPs inherit were ignored after a seek")
	case video != nil && r.current.Data.Description.Format == "mxf" &&
		3*video.SourceFrameDuration < 2*r.stored.Data.Description.Video.SourceFrameDuration:
		return newDefect("frames were timed at a fraction of the edit rate")
	default:
		return nil
	}
}

// checkFirstGOP finds segments that were one frame early. If a segment was decoded from
// the start of the stream, its start time was rounded to microseconds, and then down to a frame.
func (r *review) checkFirstGOP(video *media.Video) error {
	for index := uint32(1); index < r.currentManifest.SegmentCount(); index++ {
		frameNumber := video.FrameRate.FirstFrame(index)
		if index > 1 || !r.current.Data.Description.IsMPEG() {
			excerpt, timeRange, err := r.findExcerpt(frameNumber, frameNumber)
			if excerpt == nil || excerpt.MayStartLate(timeRange) {
				return err
			}
		}
		seconds := math.Round(transcode.ComputeFrameTime(video.FrameRate, frameNumber).Seconds()*1e6) / 1e6
		if int64(seconds*1e6)*video.FrameRate.Frames > frameNumber*video.FrameRate.Seconds*1e6 {
			return newDefect("segment %d was one frame early", index)
		}
	}
	return nil
}

// findExcerpt returns the packets of the output frames from first up to and including last, or nil if none is indexed.
func (r *review) findExcerpt(first, last int64) (*container.Excerpt, media.TimeRange, error) {
	description, index := r.current.Data.Description, r.current.Data.GetIndex()
	video := description.Video
	origin := description.Origin + video.SourceFrameDuration/2
	timeRange := media.TimeRange{
		Stream: &video.Stream, Kind: segment.KindVideo,
		Start: origin + transcode.ComputeFrameTime(video.FrameRate, first),
		End:   origin + transcode.ComputeFrameTime(video.FrameRate, last),
	}
	if !index.HasStream(video.Index) {
		return nil, timeRange, nil
	}
	excerpt, err := index.FindExcerpt(container.NewReader(r.current.Source), r.current.LoadPage, timeRange)
	if err != nil || len(excerpt.Samples) == 0 {
		return nil, timeRange, classifyReviewError(err)
	}
	return excerpt, timeRange, nil
}

// classifyReviewError returns a defect for damage that was concealed, and nil for damage that always failed the encode.
func classifyReviewError(err error) error {
	if errors.Is(err, container.ErrOverwritten) {
		return newDefect("%v", err)
	} else if reader.IsDamage(err) {
		return nil
	}
	return err
}

func (r *review) findLastFrame() int64 {
	return r.current.Data.Description.Video.FrameRate.FindFrameFrom(r.currentManifest.Duration) - 1
}

// checkLastGOPs finds segments that lost frames as media.Video.ComputeRecoveryDuration describes.
func (r *review) checkLastGOPs(ctx context.Context) error {
	const checkedSegmentCount = 3
	video, packets := r.current.Data.Description.Video, container.NewReader(r.current.Source)
	count := r.currentManifest.SegmentCount()
	for index := count - min(count-1, checkedSegmentCount); index < count && video != nil && video.Codec == "h264"; index++ {
		excerpt, timeRange, err := r.findExcerpt(video.FrameRate.FirstFrame(index), video.FrameRate.FirstFrame(index+1)-1)
		if excerpt == nil {
			return err
		}
		if time.Duration(len(excerpt.Samples))*video.SourceFrameDuration > video.ComputeRecoveryDuration() ||
			reader.StartsWithIDR(packets, excerpt, video.NALLengthSize) {
			continue
		}
		command := input.NewExcerptInput(excerpt, packets, timeRange, reader.KeepEveryPacket).Command
		command.Arguments = slices.Concat(
			[]string{"-threads", "1"}, command.Arguments, []string{"-fps_mode", "passthrough", "-f", "framecrc", "-"})
		checksums, err := r.runner.ReadOutput(ctx, command, maxChecksumBytes)
		if err != nil {
			return classifyReviewError(err)
		}
		keyframe := excerpt.Samples[0]
		decodable := slices.DeleteFunc(excerpt.Samples, func(sample container.Sample) bool { return sample.PTS < keyframe.PTS })
		if frameCount := bytes.Count(checksums, []byte("\n0,")); frameCount > 0 && frameCount < len(decodable) {
			return newDefect("segment %d repeated a frame in place of %d others", index, len(decodable)-frameCount)
		}
	}
	return nil
}

// checkHEVCSeeks finds titles in which a seek can have had the effect that mpeg.HEVCKeyframe describes.
func (r *review) checkHEVCSeeks(context.Context) error {
	const minFrameCount = 128 // The effect needs a wraparound of the picture order count.
	description := r.current.Data.Description
	if !mpeg.HasHEVCVideo(description) || r.currentManifest.Duration < minFrameCount*description.Video.SourceFrameDuration {
		return nil
	}
	video := &description.Video.Stream
	keyframe, err := r.current.Data.FindHEVCKeyframe(r.current.Source, media.TimeRange{
		Stream: video, Start: video.End, End: video.End,
	})
	if keyframe != nil && keyframe.IsOpenGOP {
		return newDefect("open-GOP HEVC was decoded from pictures that are no keyframes")
	}
	return classifyReviewError(err)
}
