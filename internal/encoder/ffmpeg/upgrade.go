package ffmpeg

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// Release c36299b published segments before its background audits had checked their assumptions.
const (
	// trackAudit has an object at index 0 once the audit of keyframes, subtitles and audio has passed.
	trackAudit segment.Track = 0x020
	// trackPacketAudit is trackAudit for the audit of every video packet.
	trackPacketAudit segment.Track = 0x021
)

// auditedData holds the fields of reader.TitleData that selected those audits.
type auditedData struct {
	Description struct {
		Format string
		Video  struct {
			AwaitsAudit, HasAllInheritedSets, HasInBandSets, HasOpenGOPs bool
			InheritedSets                                                []json.RawMessage
		}
		Subtitles []struct{ Codec string }
	}
	Matroska struct {
		Tracks map[int]struct{ Subtitles struct{ AwaitsLongCues bool } }
	}
	Passages []struct{ Data auditedData }
}

// needsAudit reports whether segments of kind can depend on the audit of track, other than through Matroska audio.
func (d *auditedData) needsAudit(track segment.Track, kind segment.TrackKind) (isNeeded bool) {
	switch video := d.Description.Video; {
	case kind == segment.KindVideo && track == trackPacketAudit:
		isNeeded = !video.HasAllInheritedSets && (video.HasInBandSets && !video.HasOpenGOPs || len(video.InheritedSets) > 0)
		isNeeded = isNeeded && (d.Description.Format == media.FormatMP4 || d.Description.Format == media.FormatMatroska)
	case kind == segment.KindVideo:
		// A job waited for the audit if a keyframe of a transport stream lacked its parameter sets.
		isNeeded = video.AwaitsAudit && d.Description.Format != media.FormatMPEGTS
	case kind == segment.KindSubtitles && track == trackAudit:
		isNeeded = slices.Contains(d.Description.Subtitles, struct{ Codec string }{subtitles.CodecCEA608})
		for _, track := range d.Matroska.Tracks {
			isNeeded = isNeeded || track.Subtitles.AwaitsLongCues
		}
	}
	for _, passage := range d.Passages {
		isNeeded = isNeeded || passage.Data.needsAudit(track, kind)
	}
	return isNeeded
}

// InspectOutdatedVersion implements encoder.Reprober.
func (e *Encoder) InspectOutdatedVersion(
	ctx context.Context, job encoder.Job, storedKeys []segment.Key, probe *encoder.Probe,
) error {
	data, err := reader.DecodeTitleData(job.Manifest)
	probed, probedErr := reader.DecodeTitleData(probe.Manifest)
	if err := cmp.Or(err, probedErr); err != nil {
		return err
	}
	var audited auditedData
	if err := json.Unmarshal(job.Manifest.EncoderData, &audited); err != nil {
		return err
	}
	isStoredKind := map[segment.TrackKind]bool{}
	for _, key := range storedKeys {
		isStoredKind[key.Track.Kind()] = true
		// The conversion of text has changed, and a probe reads no embedded cue.
		isEmbedded := key.Track.Kind() == segment.KindSubtitles && key.Track.Ordinal() < len(data.Description.Subtitles)
		probe.HasStaleSubtitles = probe.HasStaleSubtitles || isEmbedded
	}
	for _, track := range []segment.Track{trackAudit, trackPacketAudit} {
		if probed.IsComplete || slices.Contains(storedKeys, job.Title.Key(track, 0)) {
			continue
		}
		for kind := range isStoredKind {
			probe.Manifest.NeedsIndex = probe.Manifest.NeedsIndex || audited.needsAudit(track, kind) ||
				kind == segment.KindAudio && track == trackAudit && mayAssumeAudioGap(ctx, job, data)
		}
	}
	return nil
}

// mayAssumeAudioGap is also true if a read fails.
func mayAssumeAudioGap(ctx context.Context, job encoder.Job, data reader.TitleData) bool {
	loadPage := func(page uint32) ([]byte, error) { return job.LoadIndexPage(ctx, page) }
	return slices.ContainsFunc(data.Passages, func(passage reader.Passage) bool {
		return mayAssumeAudioGap(ctx, passage.BuildJob(job), passage.Data)
	}) || data.Matroska != nil && slices.ContainsFunc(data.Description.Audio, func(audio *media.Audio) bool {
		mayAssume, err := data.Matroska.MayAssumeGap(container.NewReader(source.NewReader(ctx, job.File)), loadPage, &audio.Stream)
		return mayAssume || err != nil
	})
}
