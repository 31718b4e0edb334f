package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func (r *review) compareCopiedTracks(context.Context) error {
	for _, stored := range r.storedManifest.Original.Tracks {
		switch current, ordinal := r.currentManifest.FindTrack(stored.Track), stored.Track.ToEncoded().Ordinal(); {
		case current == nil:
			return newDefect("track %s cannot be copied: %s", stored.Track, r.currentManifest.Original.Refusals[stored.Track])
		case !slices.Equal(current.Starts, stored.Starts),
			stored.Track.Kind() == segment.KindAudio && !r.current.data.Remux.AdoptAudioPlan(r.stored.data.Remux, ordinal):
			return newDefect("the segments of track %s start at other times now", stored.Track)
		}
	}
	return nil
}

// ReviewSegment implements encoder.Reviewer.
func (e *Encoder) ReviewSegment(ctx context.Context, job encoder.Job, stored []byte) error {
	return requireAllReads(job, func(job encoder.Job) error { return e.reviewStoredObject(ctx, job, stored) })
}

func (e *Encoder) reviewStoredObject(ctx context.Context, job encoder.Job, stored []byte) error {
	if job.Track.Kind() == segment.KindSubtitles {
		return e.reviewSubtitleSegment(ctx, job, stored)
	} else if !job.Track.IsCopied() {
		return e.reviewAudioSegment(ctx, job)
	}
	digest, isRecord := segment.DecodeDigestRecord(stored)
	if !isRecord {
		digest = segment.ComputeDigest(stored)
	}
	switch rebuilt, err := e.Remux(ctx, job); {
	case errors.Is(err, media.ErrNeedsEncode) || problem.GetCode(err) == problem.UnsupportedMedia:
		return newDefect("%v", err)
	case err == nil && segment.ComputeDigest(rebuilt) != digest:
		return newDefect("segment %d of track %s has other packets or times now", job.Segments.Start, job.Track)
	default:
		return err
	}
}

func (e *Encoder) reviewAudioSegment(ctx context.Context, job encoder.Job) error {
	ctx = process.MarkConfidential(ctx, job.File.IsEncrypted())
	reader, err := openTitle(ctx, job, e.logger)
	if err != nil {
		return err
	}
	reader.adaptToRunner(e.runner)
	description := reader.data.Description
	start := description.Origin + segment.GetStart(job.Segments.Start)
	return reader.findDroppedAudio(ctx, description.ListAudioTracks()[job.Track.Ordinal()][0], start, start+segment.GetStart(1))
}

// reviewSubtitleSegment finds markup that was shown as text.
func (e *Encoder) reviewSubtitleSegment(ctx context.Context, job encoder.Job, stored []byte) error {
	escapedBracket := []byte("&lt;")
	if !bytes.Contains(stored, escapedBracket) {
		return nil
	}
	return e.Encode(ctx, job, func(index uint32, rebuilt []byte) error {
		if bytes.Count(rebuilt, escapedBracket) < bytes.Count(stored, escapedBracket) {
			return newDefect("segment %d of track %s showed markup as text", index, job.Track)
		}
		return nil
	})
}
