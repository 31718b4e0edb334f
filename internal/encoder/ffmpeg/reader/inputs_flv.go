package reader

import (
	"context"
	"io"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/joined"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// flvConfigurationBytes bounds the distance of a stream's codec configuration from Stream.StartOffset.
const flvConfigurationBytes = 4 << 20

// maxFLVGapCount bounds the missing chunks after which one job resumes.
const maxFLVGapCount = 16

// tryAfterFLVGaps repeats attempt with the tags after each missing chunk, because ffmpeg reads FLV without an index from
// its start. It returns damageErr, the failure of the other inputs, if timeRange needs a tag of such a chunk.
func (r *Reader) tryAfterFLVGaps(
	ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error, damageErr error,
) error {
	isVideo := timeRange.Kind == segment.KindVideo
	if r.flvFile == nil || timeRange.Stream.HasUnreliableSeeks || isVideo && DependsOnEarlierGOPs(r.Data.Description.Video) {
		return damageErr
	}
	file, prefixBytes, offset := r.flvFile.File, timeRange.Stream.StartOffset+flvConfigurationBytes, int64(0)
	for unread, count := r.flvFile.SelectRanges(), 0; len(unread) > 0 && count < maxFLVGapCount; count++ {
		gap, err := FindGap(ctx, file, offset, unread[0])
		if err != nil {
			return err
		}
		recorder := &UnreadRecorder{File: file}
		prefixBytes, offset = min(prefixBytes, gap.Start), gap.End
		err = r.tryFLVResumption(ctx, recorder, prefixBytes, offset, timeRange, attempt)
		if !IsDamage(err) {
			return err
		}
		unread = recorder.SelectRanges()
	}
	return damageErr
}

// tryFLVResumption calls attempt with the codec configurations in the first prefixBytes of file, and the tags after offset.
func (r *Reader) tryFLVResumption(
	ctx context.Context, file source.File, prefixBytes, offset int64, timeRange media.TimeRange, attempt func(input.Input) error,
) error {
	content := source.NewReader(ctx, file)
	resumption, err := joined.FindFLVResumption(
		container.NewReader(io.NewSectionReader(content, 0, prefixBytes)), container.NewReader(content), offset)
	if err != nil {
		return err
	}
	resumed := source.NewReader(ctx, &PassageFile{File: file, Ranges: resumption.Ranges})
	for _, in := range input.ListResumedFLVInputs(resumed, r.Data.Description, timeRange) {
		if err = r.attemptInput(in, timeRange, attempt); !IsDecodingFailure(err) {
			break
		}
	}
	return err
}

// DependsOnEarlierGOPs reports whether the timestamps or the decoder state at a keyframe of video need the packets before it.
func DependsOnEarlierGOPs(video *media.Video) bool {
	return video.UntimedFrameCount > 0 || video.HasUnorderedTimestamps || video.HasUnknownKeyframes ||
		video.HasUnindexedInheritedSets || len(video.InheritedSets) > 0 || video.OrientationSource == media.OrientationFromMessage
}
