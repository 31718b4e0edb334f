package ffmpeg

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/container"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/subtitles"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// listSubtitleTracks returns a track for each indexed subtitle stream and then
// for each sidecar with a cue. Sidecars are copied into index pages, so that
// all segments of a title version come from the same text.
func (p *titleProbe) listSubtitleTracks(ctx context.Context, file source.File) (tracks []segment.TrackInfo, err error) {
	addTrack := func(track segment.TrackInfo) {
		track.Track = segment.NewTrack(segment.KindSubtitles, uint8(len(tracks)))
		tracks = append(tracks, track)
	}
	description := p.data.Description
	description.Subtitles = slices.DeleteFunc(description.Subtitles, func(stream *probe.Stream) bool {
		return !p.data.getIndex().HasStream(stream.Index)
	})
	for _, stream := range description.Subtitles {
		addTrack(segment.TrackInfo{Language: stream.Language, Label: stream.Label})
	}
	sidecars, err := file.ReadSidecars(ctx)
	if err != nil {
		return nil, err
	}
	for _, sidecar := range sidecars {
		cues := subtitles.ParseFile(sidecar.Data)
		if len(cues) == 0 || len(tracks) > math.MaxUint8 {
			p.logger.WarnContext(ctx, "ignoring a subtitle file", "suffix", sidecar.Suffix, "cue_count", len(cues))
			continue
		}
		page, err := json.Marshal(cues)
		if err != nil {
			return nil, err
		}
		p.data.SidecarPages = append(p.data.SidecarPages, p.pages.AddPages(page))
		name := strings.Trim(strings.TrimSuffix(sidecar.Suffix, path.Ext(sidecar.Suffix)), ".")
		code, qualifier, _ := strings.Cut(name, ".")
		track := segment.TrackInfo{Language: probe.NormalizeLanguage(code)}
		if track.Language == "" || qualifier != "" {
			track.Label = name
		}
		addTrack(track)
	}
	return tracks, nil
}

// encodeSubtitles emits the WebVTT segments of job.
func (r *titleReader) encodeSubtitles(job *transcode.Job) error {
	cues, err := r.readCues(job.Track.Ordinal(), segment.StartOf(job.Segments.Start), segment.StartOf(job.Segments.End))
	for err == nil && !job.Segments.IsEmpty() {
		start := segment.StartOf(job.Segments.Start)
		err = job.EmitNextSegment(subtitles.BuildSegment(cues, start, start+segment.Duration))
	}
	return err
}

// readCues returns at least the cues of a subtitle track that overlap media time [start, end).
func (r *titleReader) readCues(ordinal int, start, end time.Duration) (cues []subtitles.Cue, err error) {
	description := r.data.Description
	if sidecar := ordinal - len(description.Subtitles); sidecar >= 0 {
		page, err := r.loadPage(r.data.SidecarPages[sidecar])
		if err != nil {
			return nil, err
		}
		err = json.Unmarshal(page, &cues)
		return cues, err
	}
	stream, origin, reader := description.Subtitles[ordinal], description.Origin, container.NewReader(r.source)
	window := input.Window{Stream: stream, Kind: segment.KindSubtitles, Start: origin + start, End: origin + end}
	excerpt, err := r.data.getIndex().FindExcerpt(reader, r.loadPage, window)
	if err != nil {
		return nil, err
	}
	for _, sample := range excerpt.Samples {
		data, err := reader.ReadRange(sample.Offset, sample.Size)
		if err != nil {
			return nil, fmt.Errorf("read a subtitle packet: %w", err)
		}
		cues = append(cues, subtitles.Cue{
			Start: excerpt.Timescale.ConvertToDuration(sample.PTS) - origin,
			End:   excerpt.Timescale.ConvertToDuration(sample.PTS+sample.Duration) - origin,
			Text:  subtitles.DecodePacket(stream.Codec, data[excerpt.PayloadOffset:]),
		})
	}
	return cues, nil
}
