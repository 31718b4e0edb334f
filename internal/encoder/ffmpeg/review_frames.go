package ffmpeg

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

const (
	// maxRepeatedFrameBytes is the size of an encoded frame that only repeats the one before it.
	maxRepeatedFrameBytes = 100
	// In a segment of fewer than minSettledFrameCount frames, a repeated frame can still refine the keyframe.
	minSettledFrameCount = 4
	// Two encodes of one picture differ by less than maxCellDifference in the mean luma of each square of cellPixels.
	cellPixels, maxCellDifference = 8, 32
	maxCellBytes                  = 16 << 20
	// At the limit of its bit rate, an encode differs from another by up to maxNoiseRatio times as much as two others do.
	maxNoiseRatio = 3
)

// checkHeldFrame finds a video segment that ends on a still picture which the source does not show there.
// Earlier releases held a frame where a search gave up or a process failed, neither of which happened with an MP4 index,
// and after an open-GOP keyframe of H.264 that few packets followed.
func (r *segmentReview) checkHeldFrame(ctx context.Context) error {
	samples, err := fragment.ParseSamples(r.stored)
	if err != nil || len(samples) >= minSettledFrameCount && len(samples[len(samples)-1].Data) > maxRepeatedFrameBytes {
		return err
	}
	if r.reader.Data.MP4.HasStream(r.reader.Data.Description.Video.Index) {
		if isOpen, err := r.startsInOpenGOP(); !isOpen {
			return reader.IgnoreDamage(err)
		}
	}
	return reader.IgnoreDamage(r.encoder.Encode(ctx, r.job, func(_ uint32, rebuilt []byte) error {
		expected, err := r.decodeLastFrame(ctx, rebuilt)
		if err != nil {
			return err
		}
		actual, err := r.decodeLastFrame(ctx, r.stored)
		if err == nil && measureCellDifference(expected, actual) >= maxCellDifference {
			return r.newDefect("holds another frame than the source shows")
		}
		return err
	}))
}

// startsInOpenGOP reports whether the segment of indexed video is decoded from an H.264 keyframe that is no IDR picture.
func (r *segmentReview) startsInOpenGOP() (bool, error) {
	description, packets := r.reader.Data.Description, container.NewReader(r.reader.Source)
	video := description.Video
	if video.Codec != "h264" {
		return false, nil
	}
	start := description.Origin + r.job.Manifest.GetTimeline(r.job.Manifest.FindTrack(r.job.Track)).GetStart(r.job.Segments.Start) +
		video.SourceFrameDuration/2
	excerpt, err := r.reader.Data.GetIndex().FindExcerpt(packets, r.reader.LoadPage,
		media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: start, End: start})
	return err == nil && !reader.StartsWithIDR(packets, excerpt, video.NALLengthSize), err
}

// checkEditedFrames finds a frame of a video segment that the source does not show there.
func (r *segmentReview) checkEditedFrames(ctx context.Context) error {
	stored, err := r.decodeFrames(ctx, r.stored)
	if err != nil {
		return err
	}
	rebuilt, err := r.rebuildFrames(ctx, false)
	if err != nil || measureFrameDifference(stored, rebuilt, 1) < maxCellDifference {
		return err
	}
	// A second encode with other settings shows how much of the difference is compression noise.
	reference, err := r.rebuildFrames(ctx, true)
	if err != nil {
		return err
	}
	noise := measureFrameDifference(rebuilt, reference, 0)
	if measureFrameDifference(stored, reference, 1) >= max(maxCellDifference, maxNoiseRatio*noise) {
		return r.newDefect("has a frame that the source does not show, which can have been edited")
	}
	return nil
}

// rebuildFrames returns decodeFrames of a new encode of the segment, with Config.PrefersQuality set to prefersQuality.
func (r *segmentReview) rebuildFrames(ctx context.Context, prefersQuality bool) (frames [][]byte, _ error) {
	rebuilder := *r.encoder
	rebuilder.prefersQuality = prefersQuality
	err := rebuilder.Encode(ctx, r.job, func(_ uint32, rebuilt []byte) (err error) {
		frames, err = r.decodeFrames(ctx, rebuilt)
		return err
	})
	return frames, err
}

// measureFrameDifference returns the largest difference of a frame of actual from the
// most similar one of expected whose index differs by at most maxShift.
func measureFrameDifference(actual, expected [][]byte, maxShift int) (largest int) {
	for index := range min(len(actual), len(expected)) {
		smallest := math.MaxInt
		for _, candidate := range expected[max(index-maxShift, 0):min(index+maxShift+1, len(expected))] {
			smallest = min(smallest, measureCellDifference(actual[index], candidate))
		}
		largest = max(largest, smallest)
	}
	return largest
}

// measureCellDifference returns the largest difference in luma between the cells of two frames.
func measureCellDifference(first, second []byte) (largest int) {
	if len(first) != len(second) {
		return math.MaxUint8
	}
	for index, luma := range first {
		largest = max(largest, int(max(luma, second[index])-min(luma, second[index])))
	}
	return largest
}

// decodeLastFrame returns the last result of decodeFrames, or nil.
func (r *segmentReview) decodeLastFrame(ctx context.Context, data []byte) ([]byte, error) {
	frames, err := r.decodeFrames(ctx, data)
	if len(frames) == 0 {
		return nil, err
	}
	return frames[len(frames)-1], err
}

// decodeFrames returns the mean luma of each cell of each frame of a segment of the job's track.
func (r *segmentReview) decodeFrames(ctx context.Context, data []byte) ([][]byte, error) {
	track := r.job.Manifest.FindTrack(r.job.Track)
	width, height := max(track.Width/cellPixels, 1), max(track.Height/cellPixels, 1)
	command := input.NewPipedCommand(func(stdin io.Writer) error {
		_, err := stdin.Write(slices.Concat(track.InitSegment, data))
		return err
	})
	command.Arguments = slices.Concat([]string{"-threads", "1"}, command.Arguments, strings.Fields(fmt.Sprintf(
		"-vf scale=%d:%d:flags=area,format=gray -fps_mode passthrough -f rawvideo pipe:1", width, height)))
	cells, err := r.encoder.runner.ReadOutput(ctx, command, maxCellBytes)
	return slices.Collect(slices.Chunk(cells, width*height)), err
}
