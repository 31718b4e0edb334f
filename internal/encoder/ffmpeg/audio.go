package ffmpeg

import (
	"context"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
)

// produceAudio emits the segments of job.
func (r *titleReader) produceAudio(ctx context.Context, job *transcode.Job) error {
	track := job.Manifest.FindTrack(job.Track)
	if r.Data.Passages != nil {
		return r.encodeJoinedAudio(ctx, job)
	} else if !track.CopiesPackets {
		return r.encodeAudio(ctx, job)
	}
	for end := job.Segments.End; job.Segments.Start < end; {
		job.Segments.End = job.Segments.Start + 1
		data, err := r.Data.Remux.BuildSegment(r.newRemuxSource(), job.Manifest, track, job.Segments.Start)
		if err == nil {
			// A player stops at a damaged frame, which an encode conceals.
			err = transcode.CheckAudioDecodes(ctx, job, slices.Concat(track.InitSegment, data))
		}
		if errors.Is(err, media.ErrNeedsEncode) || reader.IsDecodingFailure(err) {
			err = r.encodeAudio(ctx, job)
		} else if err == nil {
			err = job.EmitNextSegment(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// encodeAudio emits the segments of job. In a track that holds the source's packets, they replace those that cannot be copied.
func (r *titleReader) encodeAudio(ctx context.Context, job *transcode.Job) error {
	ordinal, phase := job.Track.ToEncoded().Ordinal(), job.Manifest.FindTrack(job.Track).Phase
	if job.Track.IsCopied() {
		phase = r.Data.Remux.Audio[ordinal].Phase
	}
	streams := r.Data.Description.ListAudioTracks()[ordinal]
	source := transcode.AudioSource{Streams: streams, Origin: job.Origin, TryInputs: job.TryInputs}
	return transcode.EncodeAudio(ctx, job, []transcode.AudioSource{source}, phase)
}
