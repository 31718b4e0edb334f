package ffmpeg

import (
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

// encodingSampleMargin is how far around a job the packets of a stream that is not UTF-8 are read, to detect its encoding.
const encodingSampleMargin = time.Minute

// readEncodingSample returns the intact packets within encodingSampleMargin of timeRange, as lines.
func (r *titleReader) readEncodingSample(timeRange media.TimeRange) (lines []byte, _ error) {
	packets := container.NewReader(r.Source)
	timeRange.Start, timeRange.End = timeRange.Start-encodingSampleMargin, timeRange.End+encodingSampleMargin
	excerpt, err := r.Data.GetIndex().FindExcerpt(packets, r.LoadPage, timeRange)
	for index := 0; err == nil && index < len(excerpt.Samples); index++ {
		var packet []byte
		packet, err = excerpt.ReadPayload(packets, excerpt.Samples[index])
		lines, err = append(append(lines, packet...), '\n'), reader.IgnoreDamage(err)
	}
	return lines, err
}

func (r *titleReader) decodeTextPackets(timeRange media.TimeRange, language string) (cues []subtitles.Cue, err error) {
	reader, origin := container.NewReader(r.Source), r.Data.Description.Origin
	excerpt, err := r.Data.GetIndex().FindExcerpt(reader, r.LoadPage, timeRange)
	if err != nil {
		return nil, err
	}
	readSample := sync.OnceValues(func() ([]byte, error) { return r.readEncodingSample(timeRange) })
	for _, sample := range excerpt.Samples {
		start, end := excerpt.Timescale.ConvertToDuration(sample.PTS), excerpt.Timescale.ConvertToDuration(sample.PTS+sample.Duration)
		if end <= timeRange.Start {
			continue
		}
		packet, err := excerpt.ReadPayload(reader, sample)
		if err != nil {
			return nil, fmt.Errorf("read the subtitle at %s: %w", start-origin, err)
		}
		text, err := subtitles.DecodePacket(timeRange.Stream.Codec, packet)
		if err != nil {
			lines, readErr := readSample()
			if readErr != nil {
				return nil, readErr
			}
			text, err = subtitles.DecodeLegacyPacket(timeRange.Stream.Codec, packet, lines, language)
		}
		if err != nil {
			return nil, problem.Errorf(problem.SourceDamaged, "decode the subtitle at %s: %w", start-origin, err)
		}
		cues = append(cues, subtitles.Cue{Start: start - origin, End: end - origin, Text: text})
	}
	return cues, nil
}
