package ffmpeg

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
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
)

// checkHeldFrame finds a video segment that ends on a still picture which the source does not show there.
// Earlier releases held a frame where a search gave up or a process failed, neither of which happened with an MP4 index.
func (r *segmentReview) checkHeldFrame(ctx context.Context) error {
	if r.reader.data.MP4.HasStream(r.reader.data.Description.Video.Index) {
		return nil
	}
	samples, err := fragment.ParseSamples(r.stored)
	if err != nil || len(samples) >= minSettledFrameCount && len(samples[len(samples)-1].Data) > maxRepeatedFrameBytes {
		return err
	}
	return ignoreDamage(r.encoder.Encode(ctx, r.job, func(_ uint32, rebuilt []byte) error {
		expected, err := r.decodeLastFrame(ctx, rebuilt)
		if err != nil {
			return err
		}
		actual, err := r.decodeLastFrame(ctx, r.stored)
		isSimilar := func(a, b byte) bool { return max(a, b)-min(a, b) < maxCellDifference }
		if err == nil && !slices.EqualFunc(expected, actual, isSimilar) {
			return r.newDefect("holds another frame than the source shows")
		}
		return err
	}))
}

// decodeLastFrame returns the mean luma of each cell of the last frame of a segment of the job's track.
func (r *segmentReview) decodeLastFrame(ctx context.Context, data []byte) ([]byte, error) {
	track := r.job.Manifest.FindTrack(r.job.Track)
	width, height := max(track.Width/cellPixels, 1), max(track.Height/cellPixels, 1)
	command := input.NewPipedCommand(func(stdin io.Writer) error {
		_, err := stdin.Write(slices.Concat(track.InitSegment, data))
		return err
	})
	command.Arguments = slices.Concat([]string{"-threads", "1"}, command.Arguments, strings.Fields(fmt.Sprintf(
		"-vf scale=%d:%d:flags=area,format=gray -fps_mode passthrough -f rawvideo pipe:1", width, height)))
	cells, err := r.encoder.runner.ReadOutput(ctx, command, maxCellBytes)
	return cells[max(len(cells)-width*height, 0):], err
}
