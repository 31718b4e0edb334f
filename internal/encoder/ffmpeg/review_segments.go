package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

const (
	// firstRepairingRevision is the first probe revision whose release repaired audio frames, and encoded replacements.
	firstRepairingRevision = 2
	// An AAC frame of digital silence has at most maxSilentFrameBytes.
	maxSilentFrameBytes, minAudibleFrameBytes = 8, 24
	// minLostFrameCount exceeds the frames at the edge of a silence, in which two encodes can differ.
	minLostFrameCount = 3
)

func (r *review) compareCopiedTracks(context.Context) error {
	for _, stored := range r.storedManifest.Original.Tracks {
		switch current, ordinal := r.currentManifest.FindTrack(stored.Track), stored.Track.ToEncoded().Ordinal(); {
		case current == nil:
			return newDefect("track %s cannot be copied: %s", stored.Track, r.currentManifest.Original.Refusals[stored.Track])
		case !slices.Equal(current.Starts, stored.Starts),
			stored.Track.Kind() == segment.KindAudio && !r.current.Data.Remux.AdoptAudioPlan(r.stored.Data.Remux, ordinal):
			return newDefect("the segments of track %s start at other times now", stored.Track)
		}
	}
	return nil
}

// ReviewSegment implements encoder.Reviewer.
func (e *Encoder) ReviewSegment(ctx context.Context, job encoder.Job, stored []byte, probeRevision int) error {
	ctx = process.MarkConfidential(ctx, job.File.IsEncrypted())
	recorder := &reader.UnreadRecorder{File: job.File}
	job.File = recorder
	title, err := openTitle(ctx, job, e.logger)
	if err != nil {
		return err
	}
	title.AdaptToRunner(e.runner)
	r := &segmentReview{encoder: e, job: job, reader: title, stored: stored, probeRevision: probeRevision}
	switch {
	case job.Track.Kind() == segment.KindSubtitles:
		err = r.checkSubtitles(ctx)
	case job.Track.IsCopied():
		err = r.checkCopy(ctx)
	case job.Track.Kind() == segment.KindVideo:
		if err = r.checkHeldFrame(ctx); err == nil && job.MayHaveEditedSource {
			err = reader.IgnoreDamage(r.checkEditedFrames(ctx))
		}
	default:
		err = r.checkAudio(ctx)
	}
	return cmp.Or(err, recorder.GetFirstError())
}

// segmentReview compares one stored object with the source.
type segmentReview struct {
	encoder *Encoder
	job     encoder.Job
	reader  *titleReader
	stored  []byte
	// probeRevision is that of the manifest under review.
	probeRevision int
}

func (r *segmentReview) newDefect(effect string) error {
	return newDefect("segment %d of track %s %s", r.job.Segments.Start, r.job.Track, effect)
}

func (r *segmentReview) checkCopy(ctx context.Context) error {
	digest, isRecord := segment.DecodeDigestRecord(r.stored)
	if !isRecord {
		digest = segment.ComputeDigest(r.stored)
	}
	rebuilt, err := r.encoder.Remux(ctx, r.job)
	needsEncode := errors.Is(err, media.ErrNeedsEncode)
	switch {
	case needsEncode && !isRecord && r.probeRevision >= firstRepairingRevision &&
		r.reader.Data.Remux.MayBeReplacement(r.job.Track, r.stored):
		if r.job.Track.Kind() == segment.KindAudio {
			return r.checkSilence(ctx)
		}
		return nil
	case needsEncode || problem.GetCode(err) == problem.UnsupportedMedia:
		return newDefect("%v", err)
	case err == nil && segment.ComputeDigest(rebuilt) != digest:
		return r.newDefect("has other packets or times now")
	default:
		return err
	}
}

func (r *segmentReview) checkAudio(ctx context.Context) error {
	if r.probeRevision < firstRepairingRevision {
		description := r.reader.Data.Description
		start := description.Origin + segment.GetStart(r.job.Segments.Start)
		audio := description.ListAudioTracks()[r.job.Track.Ordinal()][0]
		if err := r.reader.findDroppedAudio(ctx, audio, start, start+segment.Duration); err != nil {
			return err
		}
	}
	return r.checkSilence(ctx)
}

// checkSilence finds silent frames where the source has sound.
func (r *segmentReview) checkSilence(ctx context.Context) error {
	stored, err := fragment.ParseSamples(r.stored)
	isSilent := func(index int) bool { return len(stored[index].Data) <= maxSilentFrameBytes }
	if err != nil || !hasFrameRun(len(stored), isSilent) {
		return err
	}
	return reader.IgnoreDamage(r.encoder.Encode(ctx, r.job, func(_ uint32, data []byte) error {
		rebuilt, err := fragment.ParseSamples(data)
		isLost := func(index int) bool { return isSilent(index) && len(rebuilt[index].Data) >= minAudibleFrameBytes }
		if hasFrameRun(min(len(stored), len(rebuilt)), isLost) {
			return r.newDefect("is silent where the source has sound")
		}
		return err
	}))
}

// hasFrameRun reports whether isMatch holds for minLostFrameCount consecutive indexes below frameCount.
func hasFrameRun(frameCount int, isMatch func(index int) bool) bool {
	runLength := 0
	for index := 0; index < frameCount && runLength < minLostFrameCount; index++ {
		if runLength++; !isMatch(index) {
			runLength = 0
		}
	}
	return runLength == minLostFrameCount
}

// cueDecoration matches the timing lines and the style tags of a WebVTT segment.
var cueDecoration = regexp.MustCompile(`(?m)^\S+ --> \S+$|</?[biu]>`)

// checkSubtitles finds lost cues, text that was dropped as markup, and markup that was shown as text. Review has compared
// the cues of the sidecars. Of a large source, it rebuilds only the segments that show a sign of a defect.
func (r *segmentReview) checkSubtitles(ctx context.Context) error {
	isEmbedded := r.job.Track.Ordinal() < len(r.reader.Data.Description.Subtitles)
	isSuspect, err := r.lacksIndexedCues(bytes.Count(r.stored, []byte(" --> ")))
	isSuspect = isSuspect || bytes.Contains(r.stored, []byte("&lt;"))
	if err == nil && !isSuspect && isEmbedded && bytes.Contains(r.stored, []byte(" --> ")) {
		isSuspect, err = r.reader.inheritsRollUpMode(r.reader.Data.Description.Subtitles[r.job.Track.Ordinal()])
	}
	if err != nil || !isSuspect && (!isEmbedded || r.reader.Source.Size() > maxSubtitleReviewBytes) {
		return err
	}
	return r.encoder.Encode(ctx, r.job, func(_ uint32, rebuilt []byte) error {
		if !bytes.Equal(cueDecoration.ReplaceAll(rebuilt, nil), cueDecoration.ReplaceAll(r.stored, nil)) {
			return r.newDefect("has other cues or text now")
		}
		return nil
	})
}

// lacksIndexedCues reports whether the cue points of a Matroska stream list more than cueCount cues in the segment.
func (r *segmentReview) lacksIndexedCues(cueCount int) (bool, error) {
	index, description := r.reader.Data.Matroska, r.reader.Data.Description
	if index == nil || r.job.Track.Ordinal() >= len(description.Subtitles) {
		return false, nil
	}
	cuePage := index.Tracks[description.Subtitles[r.job.Track.Ordinal()].Index].Subtitles.CuePage
	if cuePage == nil {
		return false, nil
	}
	page, err := r.reader.LoadPage(*cuePage)
	start := description.Origin + segment.GetStart(r.job.Segments.Start)
	for cue := range container.DecodeSamples(page) {
		if index.Timescale.ConvertToDuration(cue.PTS) < start+segment.Duration &&
			index.Timescale.ConvertToDuration(cue.PTS+max(cue.Duration, 1)) > start {
			cueCount--
		}
	}
	return cueCount < 0, err
}
