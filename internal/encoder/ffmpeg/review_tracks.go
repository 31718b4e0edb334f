package ffmpeg

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// storedSubtitleLookBehind is how far before a segment stored probes made a job search for Matroska cues.
	storedSubtitleLookBehind = 10 * time.Second
	// maxSubtitleReviewBytes is the size of the largest source whose subtitle blocks are all read.
	maxSubtitleReviewBytes = 64 << 20
)

func (r *review) checkAudio(context.Context) error {
	for offset, audio := range r.current.Data.Description.Audio {
		stored := r.stored.Data.Description.Audio[offset]
		if !slices.Equal(audio.Gains, stored.Gains) {
			return newDefect("the channels of audio stream %d are mixed differently now", audio.Index)
		}
		if r.current.Data.Matroska != nil && audio.Start < 0 && (audio.FramePhase-stored.FramePhase)%max(audio.FrameStep, 1) != 0 {
			return newDefect("the frames of audio stream %d were aligned to guessed timestamps", audio.Index)
		}
	}
	if r.current.Data.Matroska == nil {
		return nil
	}
	isLaced, err := r.current.Data.Matroska.HasLacedPCM(container.NewReader(r.current.Source))
	if isLaced {
		return newDefect("laced PCM had clicks at segment boundaries")
	}
	return err
}

// checkAudioFrames leaves a large source to ReviewSegment.
func (r *review) checkAudioFrames(ctx context.Context) error {
	if r.current.Source.Size() > maxFullReviewBytes {
		return nil
	}
	r.current.Runner = r.runner
	for _, audio := range r.current.Data.Description.Audio {
		if err := r.current.findDroppedAudio(ctx, audio, audio.Start, audio.End); err != nil {
			return err
		}
	}
	return nil
}

// findDroppedAudio finds frames that ffmpeg has dropped. It coped with mono beside stereo, and with one displaced timestamp.
func (r *titleReader) findDroppedAudio(ctx context.Context, audio *media.Audio, start, end time.Duration) error {
	repair, err := r.RepairAudio(ctx, media.TimeRange{Stream: &audio.Stream, Start: start, End: end})
	for index := 1; repair != nil && index < len(repair.Frames); index++ {
		if repair.Frames[index-1].IsMoved && repair.Frames[index].IsMoved ||
			repair.Channels != nil && repair.Channels[index] > audioframes.Stereo {
			return newDefect("frames of audio stream %d with irregular timestamps or channels were dropped", audio.Index)
		}
	}
	return reader.IgnoreDamage(err)
}

func (r *review) checkMatroskaSubtitles(context.Context) error {
	if r.current.Data.Matroska == nil {
		return nil
	}
	for _, stream := range r.current.Data.Description.Subtitles {
		check := r.checkSubtitleBlocks
		if r.current.Source.Size() > maxSubtitleReviewBytes {
			check = r.checkSubtitleCuePoints
		}
		if err := check(stream); err != nil {
			return err
		}
	}
	return nil
}

func (r *review) checkSubtitleBlocks(stream *media.Stream) error {
	reader, origin := container.NewReader(r.current.Source), r.current.Data.Description.Origin
	timeRange := media.TimeRange{
		Stream: stream, Kind: segment.KindSubtitles, Start: origin, End: origin + r.currentManifest.Duration,
	}
	excerpt, err := r.current.Data.Matroska.FindExcerpt(reader, r.current.LoadPage, timeRange)
	if err != nil {
		return err
	}
	for _, sample := range excerpt.Samples {
		if packet, err := excerpt.ReadPayload(reader, sample); err != nil {
			return err
		} else if stream.Codec == "webvtt" && !bytes.HasPrefix(packet, []byte("\n\n")) {
			return newDefect("subtitle stream %d showed cue identifiers or settings as text", stream.Index)
		}
	}
	return r.checkCueDurations(stream, excerpt.Samples)
}

func (r *review) checkSubtitleCuePoints(stream *media.Stream) error {
	cuePage := r.current.Data.Matroska.Tracks[stream.Index].Subtitles.CuePage
	if stream.Codec == "webvtt" {
		return newDefect("subtitle stream %d may have shown cue identifiers or settings as text", stream.Index)
	} else if cuePage == nil {
		return nil
	}
	page, err := r.current.LoadPage(*cuePage)
	if err != nil {
		return err
	}
	return r.checkCueDurations(stream, slices.Collect(container.DecodeSamples(page)))
}

func (r *review) checkCueDurations(stream *media.Stream, cues []container.Sample) error {
	for _, cue := range cues {
		if duration := r.current.Data.Matroska.Timescale.ConvertToDuration(cue.Duration); duration > storedSubtitleLookBehind {
			return newDefect("a cue of subtitle stream %d lasts %s, and its end was missing", stream.Index, duration)
		}
	}
	return nil
}
