package ffmpeg

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/segment"
)

// encodeImage emits the one object of a job for an image track. It runs the job as one frame of a rendition with the
// size of the image, so that the image shows what the video does, in every format and under the same gate.
func (e *Encoder) encodeImage(
	ctx context.Context, job encoder.Job, title *titleReader, emit func(index uint32, data []byte) error,
) error {
	index, instant := job.Segments.Start, segment.GetImageTime(job.Segments.Start)
	rendition := *job.Manifest.FindTrack(job.Track)
	rendition.Track = segment.Track360p
	job.Manifest = &segment.Manifest{Duration: job.Manifest.Duration, Tracks: []segment.TrackInfo{rendition}}
	job.Track, job.Segments = rendition.Track, segment.Range{Start: segment.ToIndex(instant), End: segment.ToIndex(instant) + 1}
	video := title.Data.Description.Video
	if job.ImageFrame = new(transcode.FindFrameSampledFrom(video, instant)); title.Data.GetIndex().HasStream(video.Index) &&
		title.mayInheritUnknownSets() && video.AwaitsAudit && !video.HasInBandSets {
		title.gate.startScan(title.buildSeekNeed(encoder.ScanKeyframes, instant), false) // It runs beside the first read.
	}
	if err := e.encodeJob(ctx, job, title, func(_ uint32, data []byte) error { return emit(index, data) }); err != nil {
		return fmt.Errorf("make the image at %s: %w", instant, err)
	}
	return nil
}
