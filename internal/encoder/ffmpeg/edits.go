package ffmpeg

import (
	"context"
	"math"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
)

// encodeEditedVideo emits the segments of job, with a decoder for each edit.
func (r *titleReader) encodeEditedVideo(ctx context.Context, job *transcode.Job) error {
	edits := r.Data.EditedVideo.Edits
	for index := 0; index < len(edits) && !job.Segments.IsEmpty(); index++ {
		data, description := r.Data, *r.Data.Description
		description.Video, data.MP4 = data.EditedVideo.SelectEdit(*description.Video, index)
		video, endFrame := description.Video, int64(math.MaxInt64)
		if index+1 < len(edits) {
			endFrame = transcode.FindFrameSampledFrom(video, edits[index+1].Start-description.Origin)
		}
		// The parameter sets are audited as those of a stream without an index.
		data.Description, video.HasInBandSets, video.HasAllInheritedSets = &description, false, true
		job.TryInputs = func(ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error) error {
			if err := r.holdUnindexedSeek(timeRange.Start); err != nil {
				return err
			}
			reader := newTitleReader(ctx, job.Job, data, r.Logger)
			reader.AdaptToRunner(r.Runner)
			return reader.tryInputs(ctx, timeRange, attempt)
		}
		if err := transcode.EncodeVideoUntil(ctx, job, video, endFrame); err != nil {
			return err
		}
	}
	return nil
}
