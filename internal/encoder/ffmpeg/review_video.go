package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/container"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/mpeg"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// maxFullReviewBytes is the size up to which a review reads every video packet.
	maxFullReviewBytes = 32 << 20
	// reviewSampleCount is the number of evenly spaced keyframes that a review reads of a larger source.
	reviewSampleCount = 16
	maxChecksumBytes  = 64 << 10
)

func (r *review) compareVideo(context.Context) error {
	switch video := r.current.data.Description.Video; {
	case max(len(r.stored.data.Spans), 1) != max(len(r.current.data.Spans), 1):
		return newDefect("a jump of the timestamps was missed")
	case video == nil:
		return nil
	case video.Crop != probe.Crop{} || video.FieldOrder != "":
		return newDefect("the container's crop or field order was ignored")
	case video.HasUnorderedTimestamps || r.current.data.Matroska != nil && r.current.data.Matroska.HasVFWPresentationTimes:
		return newDefect("frames were timed in decoding order")
	case video.UntimedFrameCount > 0 || video.DecoderDelay != r.stored.data.Description.Video.DecoderDelay:
		return newDefect("the times of frames without a timestamp were inferred wrongly")
	case video.X264Build > 0:
		return newDefect("the decoder did not know the x264 build after a seek")
	default:
		return r.checkFirstGOP(video)
	}
}

// checkFirstGOP finds segments that were one frame early. If a segment was decoded from
// the start of the stream, its start time was rounded to microseconds, and then down to a frame.
func (r *review) checkFirstGOP(video *probe.Video) error {
	for index := uint32(1); index < r.currentManifest.SegmentCount(); index++ {
		frameNumber := video.FrameRate.FirstFrame(index)
		if index > 1 || !r.current.data.Description.IsMPEG() {
			excerpt, window, err := r.findExcerpt(frameNumber, frameNumber)
			if excerpt == nil || excerpt.BuildInput(nil, window, nil).MayStartLate {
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
func (r *review) findExcerpt(first, last int64) (*container.Excerpt, input.Window, error) {
	description, index := r.current.data.Description, r.current.data.getIndex()
	video := description.Video
	origin := description.Origin + video.SourceFrameDuration/2
	window := input.Window{
		Stream: &video.Stream, Kind: segment.KindVideo,
		Start: origin + transcode.ComputeFrameTime(video.FrameRate, first),
		End:   origin + transcode.ComputeFrameTime(video.FrameRate, last),
	}
	if !index.HasStream(video.Index) {
		return nil, window, nil
	}
	excerpt, err := index.FindExcerpt(container.NewReader(r.current.source), r.current.loadPage, window)
	if err != nil || len(excerpt.Samples) == 0 {
		return nil, window, classifyReviewError(err)
	}
	return excerpt, window, nil
}

// classifyReviewError returns a defect for damage that was concealed, and nil for damage that always failed the encode.
func classifyReviewError(err error) error {
	if errors.Is(err, container.ErrOverwritten) {
		return newDefect("%v", err)
	} else if isDamage(err) {
		return nil
	}
	return err
}

func (r *review) findLastFrame() int64 {
	return r.current.data.Description.Video.FrameRate.FindFrameFrom(r.currentManifest.Duration) - 1
}

// checkLastGOPs finds segments that lost frames as probe.Video.ComputeRecoveryDuration describes.
func (r *review) checkLastGOPs(ctx context.Context) error {
	const checkedSegmentCount = 3
	video, reader, count := r.current.data.Description.Video, container.NewReader(r.current.source), r.currentManifest.SegmentCount()
	for index := count - min(count-1, checkedSegmentCount); index < count && video != nil && video.Codec == "h264"; index++ {
		excerpt, window, err := r.findExcerpt(video.FrameRate.FirstFrame(index), video.FrameRate.FirstFrame(index+1)-1)
		if excerpt == nil {
			return err
		}
		if time.Duration(len(excerpt.Samples))*video.SourceFrameDuration > video.ComputeRecoveryDuration() ||
			startsWithIDR(reader, excerpt, video.NALLengthSize) {
			continue
		}
		command := excerpt.BuildInput(reader, window, keepEveryPacket).Command
		command.Arguments = slices.Concat(
			[]string{"-threads", "1"}, command.Arguments, []string{"-fps_mode", "passthrough", "-f", "framecrc", "-"})
		command.IsRecurring = false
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

// checkKeyframes finds zero-filled ranges, false keyframes and changes of the picture format.
func (r *review) checkKeyframes(ctx context.Context) error {
	description, source := r.current.data.Description, r.current.source
	video := description.Video
	if video == nil {
		return nil
	}
	if description.IsMPEG() && source.Size() <= maxFullReviewBytes {
		_, err := io.Copy(io.Discard, mpeg.CheckContinuity(source, description, video.Start, video.End))
		if err := classifyReviewError(err); err != nil {
			return err
		}
	}
	indexedTimes, err := r.inspectIndexedPackets()
	// The H.264 decoder outputs nothing after a false keyframe, which made ffmpeg seek further back.
	if err != nil || len(indexedTimes) > 0 && video.Codec == "h264" {
		return err
	}
	scan, err := probe.Scanner{Runner: r.runner, Source: source, Description: description}.ScanKeyframes(ctx)
	if err != nil {
		return classifyReviewError(err)
	}
	if description.Format == probe.FormatMPEGPS && scan.SharedPacketCount > len(scan.PacketTimes)/4 {
		return newDefect("the times of frames that share a packet were inferred wrongly")
	}
	if slices.Contains([]string{"vp8", "vp9", "av1"}, video.Codec) {
		indexedTimes = nil // These decoders also reject a false keyframe.
	}
	return checkKeyframeScan(video, scan, indexedTimes)
}

func checkKeyframeScan(video *probe.Video, scan probe.KeyframeScan, indexedTimes []time.Duration) error {
	var decodedTimes []time.Duration
	for _, keyframe := range scan.Keyframes {
		change := math.Abs(keyframe.DisplayAspectRatio/video.ComputeAspectRatio() - 1)
		if video.FollowsAspectChanges && change > transcode.MaxAspectChange || keyframe.IsInterlaced && !video.MayBeInterlaced {
			return newDefect("the change of the aspect ratio or scan type at timestamp %s was ignored", keyframe.Time)
		}
		decodedTimes = append(decodedTimes, keyframe.Time)
	}
	for _, indexedTime := range indexedTimes {
		isSameTime := func(other time.Duration) bool { return (other - indexedTime).Abs() < time.Millisecond }
		if indexedTime > video.Start && slices.ContainsFunc(scan.PacketTimes, isSameTime) &&
			!slices.ContainsFunc(decodedTimes, isSameTime) {
			return newDefect("decoding started at timestamp %s, which is no keyframe", indexedTime)
		}
	}
	return nil
}

// inspectIndexedPackets returns the timestamps of the keyframes that it has read.
func (r *review) inspectIndexedPackets() ([]time.Duration, error) {
	if r.current.source.Size() <= maxFullReviewBytes {
		return r.inspectExcerpt(0, r.findLastFrame())
	}
	var times [reviewSampleCount][]time.Duration
	var group errgroup.Group
	for index := range times {
		group.Go(func() (err error) {
			frameNumber := r.findLastFrame() * int64(index+1) / reviewSampleCount
			times[index], err = r.inspectExcerpt(frameNumber, frameNumber)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(times[:]...), err
}

func (r *review) inspectExcerpt(firstFrame, lastFrame int64) (keyframeTimes []time.Duration, err error) {
	video, reader := r.current.data.Description.Video, container.NewReader(r.current.source)
	excerpt, window, err := r.findExcerpt(firstFrame, lastFrame)
	if excerpt == nil {
		return nil, err
	}
	if firstFrame == lastFrame {
		excerpt.Samples = excerpt.Samples[:1]
	}
	hasPadding := false
	excerpt.RepairPacket = func(payload []byte) { hasPadding = container.AbsorbPadding(payload, video.NALLengthSize) || hasPadding }
	if err := excerpt.BuildInput(reader, window, keepEveryPacket).Command.Feed(io.Discard); err != nil {
		return nil, classifyReviewError(err)
	} else if hasPadding {
		return nil, newDefect("padded packets were not decoded")
	}
	configuration, _ := r.current.data.getIndex().ReadCodecConfiguration(r.current.loadPage, video.Index) // Most codecs have none.
	hasSPS := len(configuration) > 0 && (video.Codec == "h264" || video.Codec == "hevc")
	for _, sample := range slices.DeleteFunc(excerpt.Samples, func(sample container.Sample) bool { return !sample.IsKeyframe }) {
		packet, err := excerpt.ReadPayload(reader, sample)
		if err != nil {
			return nil, err
		}
		instant := excerpt.Timescale.ConvertToDuration(sample.PTS)
		if hasSPS && container.MayChangeFormat(video.Codec, configuration, packet) ||
			video.Codec == "mpeg2video" && video.FollowsAspectChanges && !container.HasBitstreamAspectRatio(video, nil, packet) {
			return nil, newDefect("the change of the picture format at timestamp %s was ignored", instant)
		}
		keyframeTimes = append(keyframeTimes, instant)
	}
	return keyframeTimes, nil
}
