package ffmpeg

import (
	"context"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// formatSampleCount is the number of positions at which a review looks for another format.
	formatSampleCount = 8
	// audioSampleBytes holds the program tables and several audio packets of a transport stream.
	audioSampleBytes = 2 << 20
)

func (r *review) comparePassages(context.Context) error {
	if count := len(r.current.Data.Passages); count != len(r.stored.Data.Passages) {
		return newDefect("the %d passages of the source were played as one, or with a wrong timestamp", count)
	}
	return nil
}

// checkOutliers finds a wrong timestamp, up to which the picture froze or the sound was silent. Only MP4 has a table of them.
func (r *review) checkOutliers(context.Context) error {
	data, source, hasOutlier := r.current.Data, r.current.Source, false
	for _, track := range data.MP4 {
		hasOutlier = hasOutlier || track.HasOutlier
	}
	if r.current.Outliers != nil && source.Size() <= maxFullReviewBytes {
		if _, err := io.Copy(io.Discard, io.NewSectionReader(source, 0, source.Size())); err != nil {
			return err
		}
		hasOutlier = r.current.Outliers.HasOutlier()
	}
	if data.Matroska != nil && source.Size() <= maxFullReviewBytes {
		for ordinal, stream := range data.Description.ListMediaStreams() {
			timeRange := media.TimeRange{Stream: stream, Kind: segment.KindAudio, Start: stream.Start, End: stream.End}
			if ordinal == 0 && data.Description.Video != nil {
				timeRange.Kind = segment.KindVideo
			}
			excerpt, err := data.Matroska.FindExcerpt(container.NewReader(source), r.current.LoadPage, timeRange)
			if err != nil {
				return reader.IgnoreDamage(err)
			}
			hasOutlier = hasOutlier || excerpt.HasOutlier
		}
	}
	if hasOutlier {
		return newDefect("one packet has a wrong timestamp, which was taken for a gap")
	}
	return nil
}

// checkPictureFormats finds video whose frames were converted with other colours, or shown with another shape, than they state.
func (r *review) checkPictureFormats(ctx context.Context) error {
	stored, current := r.stored.Data.Description.Video, r.current.Data.Description.Video
	switch {
	case current == nil:
		return nil
	case current.Orientation != stored.Orientation:
		return newDefect("the orientation that the frames state was ignored")
	case current.Crop != stored.Crop:
		return newDefect("the container's crop was ignored")
	case transcode.InferConversion(current) != transcode.InferConversion(stored):
		return newDefect("the colours of the first frames were converted wrongly")
	case current.HasUnlabelledFullRange():
		return newDefect("the full range that the container states was ignored")
	case !current.CanChangeSize():
		return nil
	}
	r.current.Runner = r.runner
	keyframes, err := keyframeSampler{titleReader: r.current, count: formatSampleCount}.sampleKeyframes(ctx)
	for _, keyframe := range keyframes {
		if transcode.InferFrameConversion(current, keyframe.FrameFormat) != transcode.InferConversion(stored) {
			return newDefect("the change of the colours at timestamp %s was ignored", keyframe.Time)
		}
		// The version of this worker's ffmpeg stands for that of the workers that encoded the title.
		if change := math.Abs(keyframe.PixelAspectRatio/current.PixelAspectRatio - 1); r.runner.IgnoresAspectChanges() &&
			current.FollowsAspectChanges && keyframe.PixelAspectRatio > 0 && change > transcode.MaxAspectChange {
			return newDefect("the change of the pixel aspect ratio at timestamp %s was ignored", keyframe.Time)
		}
	}
	return err
}

// checkOrientationChanges finds frames that state another orientation than the first.
func (r *review) checkOrientationChanges(ctx context.Context) (err error) {
	description := r.current.Data.Description
	video := description.Video
	if video == nil || !video.FollowsOrientationMessages() {
		return nil
	}
	var tracker *container.OrientationTracker
	if times := video.ListSampleTimes(formatSampleCount); r.current.Data.GetIndex().HasStream(video.Index) {
		tracker, err = r.trackIndexedOrientation(times)
	} else {
		scanner := probe.Scanner{Runner: r.runner, Source: r.current.Source, Description: description}
		tracker, err = scanner.SampleOrientation(ctx, times)
	}
	if instant, isFound := tracker.FindDeviation(); isFound {
		return newDefect("the change of the orientation at timestamp %s was ignored", instant)
	}
	return reader.IgnoreDamage(err)
}

// trackIndexedOrientation reads every packet of a small source, and the keyframe before each of times of a large one.
func (r *review) trackIndexedOrientation(times []time.Duration) (*container.OrientationTracker, error) {
	video, reader := r.current.Data.Description.Video, container.NewReader(r.current.Source)
	format := container.InferPacketFormat(r.current.Data.Description)
	tracker := &container.OrientationTracker{Format: format, Default: video.Orientation}
	isSmall := reader.Size() <= maxFullReviewBytes
	if isSmall {
		times = []time.Duration{video.Start}
	}
	for _, start := range times {
		timeRange := media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: start, End: start}
		if isSmall {
			timeRange.End = video.End
		}
		excerpt, err := r.current.Data.GetIndex().FindExcerpt(reader, r.current.LoadPage, timeRange)
		if err != nil {
			return tracker, err
		} else if !isSmall {
			excerpt.Samples = excerpt.Samples[:min(len(excerpt.Samples), 2)]
			reader.PlanReads(excerpt.Samples...)
		}
		for _, sample := range excerpt.Samples {
			packet, err := excerpt.ReadPayload(reader, sample)
			if err != nil {
				return tracker, err
			}
			tracker.AddPacket(packet, excerpt.Timescale.ConvertToDuration(sample.PTS), sample.IsKeyframe)
		}
	}
	return tracker, nil
}

// checkMPEG4Seeks finds titles in which a seek of ffmpeg 7 or later, if this worker has it, started at a predicted frame.
func (r *review) checkMPEG4Seeks(ctx context.Context) error {
	description := r.current.Data.Description
	if description.Video == nil || description.Video.Codec != "mpeg4" || !r.runner.IsFFmpeg7OrLater() {
		return nil
	}
	if !description.IsMPEG() {
		scan, err := probe.Scanner{Runner: r.runner, Source: r.current.Source, Description: description}.ScanKeyframes(ctx)
		if err != nil || scan.FlaggedPacketCount <= len(scan.Keyframes) {
			return classifyReviewError(err)
		}
	}
	return newDefect("decoding started at MPEG-4 frames that are no keyframes")
}

// checkAVISeeks finds titles in which the frames after a seek were shown late.
func (r *review) checkAVISeeks(ctx context.Context) error {
	description := r.current.Data.Description
	if description.Video == nil || !description.Video.ReadsByIndex {
		return nil
	}
	isShifted, err := probe.Scanner{Runner: r.runner, Source: r.current.Source, Description: description}.HasShiftedAVISeeks(ctx)
	if isShifted {
		return newDefect("dropped frames were counted twice after a seek")
	}
	return err
}

// checkSampleRates finds AAC in a transport stream that was chopped after a change of its sample rate.
func (r *review) checkSampleRates(ctx context.Context) error {
	description, source := r.current.Data.Description, r.current.Source
	isAAC := func(audio *media.Audio) bool { return strings.HasPrefix(audio.Codec, "aac") }
	if description.Format != media.FormatMPEGTS || !slices.ContainsFunc(description.Audio, isAAC) {
		return nil
	}
	for ordinal := range int64(sizeSampleCount) {
		offset := source.Size() * (2*ordinal + 1) / (2 * sizeSampleCount)
		sample, err := probe.Describe(ctx, r.runner, io.NewSectionReader(source, offset, min(audioSampleBytes, source.Size()-offset)))
		if reader.IsDamage(err) || problem.GetCode(err) == problem.UnsupportedMedia {
			continue
		} else if err != nil {
			return err
		}
		for _, audio := range description.Audio {
			hasOtherRate := func(other *media.Audio) bool { return other.ID == audio.ID && other.SampleRate != audio.SampleRate }
			if isAAC(audio) && slices.ContainsFunc(sample.Audio, hasOtherRate) {
				return newDefect("audio stream %d was chopped after a change of its sample rate", audio.Index)
			}
		}
	}
	return nil
}
