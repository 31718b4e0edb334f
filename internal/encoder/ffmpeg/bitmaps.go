package ffmpeg

import (
	"context"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

// maxOverlaySegmentCount bounds the memory for the rendered subtitles of a run.
const maxOverlaySegmentCount = 8

// listBitmapTracks returns segment.Manifest.BitmapSubtitles, and removes the warnings about their streams.
// The default is the forced track in the language of the default audio, or else the first forced track.
func (p *titleProbe) listBitmapTracks() (tracks []segment.TrackInfo) {
	description := p.data.Description
	description.BitmapSubtitles = slices.DeleteFunc(description.BitmapSubtitles, func(stream *media.Stream) bool {
		return description.Video == nil || p.data.Matroska == nil || !subtitles.IsBitmapCodec(stream.Codec)
	})
	audioTracks, defaultIndex := description.ListAudioTracks(), -1
	for index, stream := range description.BitmapSubtitles {
		warning := probe.FormatSubtitleWarning(stream.Index, stream.Codec)
		description.Warnings = slices.DeleteFunc(description.Warnings, func(other string) bool { return other == warning })
		tracks = append(tracks, segment.TrackInfo{Language: stream.Language, Label: stream.Label, Roles: stream.Roles})
		if stream.Roles.IsForced && (defaultIndex < 0 || len(audioTracks) > 0 && stream.Language != tracks[defaultIndex].Language &&
			stream.Language == audioTracks[findDefaultAudio(audioTracks)][0].Language) {
			defaultIndex = index
		}
	}
	if defaultIndex >= 0 {
		tracks[defaultIndex].IsDefault = true
	}
	return tracks
}

// encodeBurnedVideo emits the segments of a job for a burned track.
func (r *titleReader) encodeBurnedVideo(ctx context.Context, job *transcode.Job) error {
	description := r.Data.Description
	for end := job.Segments.End; !job.Segments.IsEmpty(); job.Segments.End = end {
		job.Segments.End = min(end, job.Segments.Start+maxOverlaySegmentCount)
		timeRange := media.TimeRange{
			Stream: description.BitmapSubtitles[job.Track.GetBitmapIndex()], Kind: segment.KindSubtitles,
			Start: job.Origin + segment.GetStart(job.Segments.Start), End: job.Origin + segment.GetStart(job.Segments.End),
		}
		if r.probeGap != nil { // The index lacks the blocks in the gap.
			r.assumeSearchIsComplete("the subtitles", timeRange.End-job.Origin)
		}
		file, start, err := r.Data.Matroska.BuildBitmapFile(container.NewReader(r.Source), r.LoadPage, timeRange)
		if err == nil {
			err = job.RenderOverlay(ctx, description.Video, file, start)
		}
		if err != nil {
			return fmt.Errorf("render subtitle stream %d: %w", timeRange.Stream.Index, err)
		} else if err := transcode.EncodeVideo(ctx, job, description.Video); err != nil {
			return err
		}
	}
	return nil
}
