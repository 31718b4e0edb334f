package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// listSubtitleTracks returns a track for each indexed text stream and then for each readable sidecar.
func (p *titleProbe) listSubtitleTracks(ctx context.Context, file source.File) (tracks []segment.TrackInfo, err error) {
	description := p.data.Description
	streams := description.Subtitles
	description.Subtitles = nil
	for _, stream := range streams {
		if !subtitles.IsSupportedCodec(stream.Codec) || p.data.Passages == nil && !p.data.GetIndex().HasStream(stream.Index) {
			description.Warnings = append(description.Warnings, probe.FormatSubtitleWarning(stream.Index, stream.Codec))
			continue
		}
		description.Subtitles = append(description.Subtitles, stream)
		tracks = append(tracks, segment.TrackInfo{Language: stream.Language, Label: stream.Label, Roles: stream.Roles})
	}
	sidecarTracks, err := p.listSidecarTracks(ctx, file)
	tracks = slices.Concat(tracks, sidecarTracks)
	for ordinal := range tracks {
		tracks[ordinal].Track = segment.NewTrack(segment.KindSubtitles, uint8(ordinal))
	}
	for _, warning := range description.Warnings {
		p.logger.WarnContext(ctx, "a part of the source may not be played", "warning", warning)
	}
	return tracks, err
}

// encodeSubtitles emits the WebVTT segments of job.
func (r *titleReader) encodeSubtitles(ctx context.Context, job *transcode.Job) error {
	cues, err := r.readCues(ctx, job)
	for err == nil && !job.Segments.IsEmpty() {
		start := segment.GetStart(job.Segments.Start)
		err = job.EmitNextSegment(subtitles.BuildSegment(cues, start, start+segment.Duration))
	}
	return err
}

// readCues returns at least the cues that overlap the segments of job, in media time.
func (r *titleReader) readCues(ctx context.Context, job *transcode.Job) ([]subtitles.Cue, error) {
	streams, ordinal := r.Data.Description.Subtitles, job.Track.Ordinal()
	if ordinal >= len(streams) {
		return r.readSidecarCues(ordinal - len(streams))
	} else if r.Data.Passages != nil {
		return r.readJoinedCues(ctx, job)
	}
	origin := r.Data.Description.Origin
	timeRange := media.TimeRange{
		Stream: streams[ordinal], Kind: segment.KindSubtitles,
		Start: origin + segment.GetStart(job.Segments.Start), End: origin + segment.GetStart(job.Segments.End),
	}
	if timeRange.Stream.Codec == subtitles.CodecCEA608 {
		return r.decodeCaptions(ctx, job.Runner, timeRange)
	}
	return r.decodeTextPackets(timeRange, job.Manifest.FindTrack(job.Track).Language)
}

// neighborMargin is how far the packets of a stream are read to detect its encoding, or its use of backslash codes.
const neighborMargin = time.Minute

// readNeighbors returns the packets within neighborMargin of timeRange. Malformed ones are empty.
// With an error, it returns those that it could read.
func (r *titleReader) readNeighbors(timeRange media.TimeRange) (neighbors [][]byte, _ error) {
	packets := container.NewReader(r.Source)
	timeRange.Start, timeRange.End = timeRange.Start-neighborMargin, timeRange.End+neighborMargin
	timeRange.IsSample = true
	excerpt, err := r.Data.GetIndex().FindExcerpt(packets, r.LoadPage, timeRange)
	for index := 0; excerpt != nil && reader.IgnoreDamage(err) == nil && index < len(excerpt.Samples); index++ {
		packet, readErr := excerpt.ReadPayload(packets, excerpt.Samples[index])
		if neighbors = append(neighbors, slices.Clone(packet)); !reader.IsDecodingFailure(readErr) {
			err = cmp.Or(readErr, err)
		}
	}
	return neighbors, err
}

func (r *titleReader) decodeTextPackets(timeRange media.TimeRange, language string) (cues []subtitles.Cue, err error) {
	packets, origin := container.NewReader(r.Source), r.Data.Description.Origin
	excerpt, err := r.Data.GetIndex().FindExcerpt(packets, r.LoadPage, timeRange)
	if err != nil {
		return nil, err
	}
	readSample := sync.OnceValues(func() ([][]byte, error) { return r.readNeighbors(timeRange) })
	for _, sample := range excerpt.Samples {
		start, end := excerpt.Timescale.ConvertToDuration(sample.PTS), excerpt.Timescale.ConvertToDuration(sample.PTS+sample.Duration)
		if end <= timeRange.Start {
			continue
		}
		packet, err := excerpt.ReadPayload(packets, sample)
		if err != nil {
			return nil, fmt.Errorf("read the subtitle at %s: %w", start-origin, err)
		}
		var neighbors [][]byte
		if subtitles.NeedsNeighbors(timeRange.Stream.Codec, packet) {
			// The range depends only on the cue, so that all its segments show the same text.
			cueStart := media.TimeRange{Stream: timeRange.Stream, Kind: timeRange.Kind, Start: start, End: start}
			neighbors, err = r.readNeighbors(cueStart)
			// A missing chunk can return, and its cues would then give the later segments another text.
			if err != nil && !reader.IsDecodingFailure(err) && subtitles.NeedsNeighbors(timeRange.Stream.Codec, packet, neighbors...) {
				return nil, fmt.Errorf("read the subtitles around %s: %w", start-origin, err)
			}
		}
		text, err := subtitles.DecodePacket(timeRange.Stream.Codec, packet, neighbors...)
		if err != nil {
			lines, readErr := readSample()
			if readErr != nil {
				return nil, readErr
			}
			joined := bytes.Join(lines, []byte("\n"))
			text, err = subtitles.DecodeLegacyPacket(timeRange.Stream.Codec, packet, joined, language, neighbors...)
		}
		if err != nil {
			return nil, problem.Errorf(problem.SourceDamaged, "decode the subtitle at %s: %w", start-origin, err)
		}
		cues = append(cues, subtitles.Cue{Start: start - origin, End: end - origin, Text: text})
	}
	return cues, nil
}
