package ffmpeg

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
)

const (
	// maxFullReviewBytes is the size up to which a review reads every video packet.
	maxFullReviewBytes = 32 << 20
	// reviewSampleCount is the number of evenly spaced keyframes that a review reads of a larger source.
	reviewSampleCount = 16
)

// checkZeroRuns finds zero-filled ranges that a demuxer has skipped. Zeros can be padding, so the video must also fail to encode.
func (r *review) checkZeroRuns(ctx context.Context) error {
	description, size := r.current.Data.Description, r.current.Source.Size()
	skipsDamage := slices.Contains([]string{"flv", "ogg", "asf", "mxf", "nut", "rm", media.FormatMPEGPS}, description.Format)
	if description.Video == nil || size > maxFullReviewBytes || !skipsDamage {
		return nil
	}
	detector := &mpeg.ZeroRunDetector{Source: r.current.Source}
	if _, err := io.Copy(io.Discard, io.NewSectionReader(detector, 0, size)); err != nil || !detector.HasZeroRun {
		return err
	}
	err := r.encodeFirstTrack(ctx)
	if errors.Is(err, transcode.ErrDamagedFrame) {
		return newDefect("%v", err)
	}
	return classifyReviewError(err)
}

// checkKeyframes finds zero-filled ranges, false keyframes and changes of the picture format.
func (r *review) checkKeyframes(ctx context.Context) error {
	description, source := r.current.Data.Description, r.current.Source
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
	if description.Format == media.FormatMPEGPS && scan.SharedPacketCount > len(scan.PacketTimes)/4 {
		return newDefect("the times of frames that share a packet were inferred wrongly")
	}
	if slices.Contains([]string{"vp8", "vp9", "av1"}, video.Codec) {
		indexedTimes = nil // These decoders also reject a false keyframe.
	}
	return checkKeyframeScan(video, scan, indexedTimes)
}

func checkKeyframeScan(video *media.Video, scan probe.KeyframeScan, indexedTimes []time.Duration) error {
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
	if r.current.Source.Size() <= maxFullReviewBytes {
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
	video, content := r.current.Data.Description.Video, container.NewReader(r.current.Source)
	excerpt, timeRange, err := r.findExcerpt(firstFrame, lastFrame)
	if excerpt == nil {
		return nil, err
	}
	if firstFrame == lastFrame {
		excerpt.Samples = excerpt.Samples[:1]
	}
	hasPadding := false
	excerpt.RepairPacket = func(payload []byte) []byte {
		hasPadding = container.AbsorbPadding(payload, video.NALLengthSize) || hasPadding
		return payload
	}
	if err := excerpt.WritePackets(io.Discard, content, timeRange, reader.KeepEveryPacket); err != nil {
		return nil, classifyReviewError(err)
	} else if hasPadding {
		return nil, newDefect("padded packets were not decoded")
	}
	configuration, _ := r.current.Data.GetIndex().ReadCodecConfiguration(r.current.LoadPage, video.Index) // Most codecs have none.
	hasSPS := len(configuration) > 0 && (video.Codec == "h264" || video.Codec == "hevc")
	for _, sample := range slices.DeleteFunc(excerpt.Samples, func(sample container.Sample) bool { return !sample.IsKeyframe }) {
		packet, err := excerpt.ReadPayload(content, sample)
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
