package ffmpeg

import (
	"context"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
)

// encodeAudio emits the segments of job. For a copied track, they replace those that cannot be copied.
func (r *titleReader) encodeAudio(ctx context.Context, job *transcode.Job) error {
	ordinal, phase := job.Track.ToEncoded().Ordinal(), int64(0)
	if job.Track.IsCopied() {
		phase = r.data.Remux.Audio[ordinal].Phase
	}
	return transcode.EncodeAudio(ctx, job, r.data.Description.ListAudioTracks()[ordinal], phase)
}
