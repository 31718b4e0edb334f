package ffmpeg

import (
	"context"
	"math"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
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
		data.Description = &description
		reader := newTitleReader(ctx, job.Job, data, r.gate, r.Logger)
		reader.AdaptToRunner(r.Runner)
		job.TryInputs = reader.tryInputs
		if err := transcode.EncodeVideoUntil(ctx, job, video, endFrame); err != nil {
			return err
		}
	}
	return nil
}
