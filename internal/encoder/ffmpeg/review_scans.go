package ffmpeg

import (
	"context"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// checkProvisionalProbe finds fields of a stored probe of this revision that the workers of revision 2 have ignored.
func (r *review) checkProvisionalProbe(context.Context) error {
	data, video := r.stored.Data, r.stored.Data.Description.Video
	hasNewStreamField := func(stream *media.Stream) bool { return stream.IsCut || stream.HasUnreliableSeeks }
	hasNewAudioField := func(audio *media.Audio) bool { return audio.Drifts != nil || audio.MistimedFrameCount > 0 }
	if r.storedManifest.IsProvisional && (data.Passages != nil || data.Patches != nil ||
		slices.ContainsFunc(data.Description.ListMediaStreams(), hasNewStreamField) ||
		slices.ContainsFunc(data.Description.Audio, hasNewAudioField) ||
		video != nil && (video.HasLaterSize || video.SlideDuration > 0 || video.FlushedFrameDuration > 0 ||
			video.OrientationSource == media.OrientationFromMessage)) {
		return newDefect("workers of an earlier release may have encoded segments without a part of the probe")
	}
	return nil
}

// compareScans finds stored probes in which a scan of the source has failed, or has misjudged a jump of the timestamps.
func (r *review) compareScans(context.Context) error {
	switch stored, current := r.stored.Data.Description.Video, r.current.Data.Description.Video; {
	case max(len(r.stored.Data.Spans), 1) != max(len(r.current.Data.Spans), 1):
		return newDefect("a jump of the timestamps was missed, or a pause was removed")
	case r.current.Data.Description.Format == "avi" && len(r.current.Data.Patches) != len(r.stored.Data.Patches):
		return newDefect("seeks counted the entries of a damaged index")
	case r.current.Data.IsRetimed && (!r.stored.Data.IsRetimed || r.storedManifest.IsProvisional):
		return newDefect("the rate of an edit, or a gap between two, was ignored")
	case current == nil:
		return nil
	case current.HasUnorderedTimestamps != stored.HasUnorderedTimestamps || current.DecoderDelay != stored.DecoderDelay ||
		current.SlideDuration != stored.SlideDuration || current.FlushedFrameDuration != stored.FlushedFrameDuration:
		return newDefect("frames were timed in decoding order")
	case r.current.Data.EditedVideo != nil && r.current.Data.EditedVideo.IsReordered &&
		(r.stored.Data.EditedVideo == nil || r.storedManifest.IsProvisional):
		return newDefect("reordered frames after an edit were shown late")
	case current.UntimedFrameCount != stored.UntimedFrameCount:
		return newDefect("the times of frames without a timestamp were inferred wrongly")
	case len(current.InheritedOrientations) > len(stored.InheritedOrientations):
		return newDefect("open GOPs did not inherit a change of the orientation")
	case current.HasUnindexedInheritedSets && !stored.HasUnindexedInheritedSets:
		return newDefect("parameter sets that later GOPs inherit were ignored after a seek")
	default:
		return nil
	}
}

// seekableCodecs had right seeks, although their streams are marked: ZMBV repeats its palette, and G.726 has an exact byte rate.
var seekableCodecs = []string{"zmbv", "adpcm_g726"}

// compareStreamBounds finds streams of which the stored probe has played other times than the source presents.
func (r *review) compareStreamBounds(context.Context) error {
	hasMistimedFrames := func(audio *media.Audio) bool { return audio.MistimedFrameCount > 0 }
	if slices.ContainsFunc(r.current.Data.Description.Audio, hasMistimedFrames) {
		return newDefect("audio from before the cut of the source was played")
	}
	storedStreams := r.stored.Data.Description.ListMediaStreams()
	titleEnd := r.current.Data.Description.Origin + r.currentManifest.Duration
	for offset, stream := range r.current.Data.Description.ListMediaStreams() {
		switch stored := storedStreams[offset]; {
		case stream.IsCut && !stored.IsCut:
			return newDefect("packets of stream %d that its edit list hides were played", stream.Index)
		case stream.DecoderDelay != stored.DecoderDelay:
			return newDefect("stream %d had a delay of %s, expected %s", stream.Index, stored.DecoderDelay, stream.DecoderDelay)
		case stream.HasUnreliableSeeks && !stored.HasUnreliableSeeks && !slices.Contains(seekableCodecs, stream.Codec):
			return newDefect("seeks in stream %d landed at other times, or lost the palette", stream.Index)
		case r.current.Data.Description.Format == media.FormatMP4 && min(stream.End, titleEnd) > stored.End+maxDurationChange:
			return newDefect("stream %d was cut off at timestamp %s", stream.Index, stored.End)
		}
	}
	return nil
}

// compareInheritedSets finds parameter sets that the jobs of the stored probe could not find.
func (r *review) compareInheritedSets(context.Context) error {
	video := r.current.Data.Description.Video
	if video == nil || len(video.InheritedSets) == 0 {
		return nil
	}
	search := r.stored.newParameterSearch(container.NewReader(r.stored.Source))
	if search == nil {
		return nil
	}
	err := search.checkChanges(video.InheritedSets)
	if errors.Is(err, encoder.ErrNeedsFullProbe) { // The current probe has found them without one.
		return newDefect("parameter sets that later GOPs inherit were ignored after a seek")
	}
	return err
}

// checkReorderedPauses finds Matroska video in which a frame is stored before one that is due over
// media.MaxInterleaveError earlier. The jobs of the stored probe stopped reading there, and held an earlier frame.
func (r *review) checkReorderedPauses(context.Context) error {
	video, index := r.current.Data.Description.Video, r.current.Data.Matroska
	if video == nil || index == nil || !index.HasStream(video.Index) {
		return nil
	}
	extents := slices.Collect(index.ListExtents(r.currentPages, &video.Stream, r.current.Source.Size()))
	if len(extents) == 0 && r.current.Source.Size() <= maxFullReviewBytes {
		extents = []container.Extent{{Start: video.Start, End: video.End}}
	}
	for _, extent := range extents {
		if extent.End-extent.Start <= media.MaxInterleaveError {
			continue
		}
		excerpt, err := index.FindExcerpt(container.NewReader(r.current.Source), r.current.LoadPage,
			media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: extent.Start, End: extent.End})
		if err != nil {
			return classifyReviewError(err)
		}
		latest := extent.Start
		for _, sample := range excerpt.Samples {
			instant := excerpt.Timescale.ConvertToDuration(sample.PTS)
			if latest = max(latest, instant); latest-instant > media.MaxInterleaveError {
				return newDefect("the frame at timestamp %s, which follows a pause in the file, was not shown", instant)
			}
		}
	}
	return nil
}
