package ffmpeg

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// captionMargin covers the loading of a CEA-608 caption and the 16 s after which a television erases it.
	captionMargin   = 32 * time.Second
	maxCaptionBytes = 4 << 20
)

// listSubtitleTracks returns a track for each indexed text stream and then for each readable sidecar.
func (p *titleProbe) listSubtitleTracks(ctx context.Context, file source.File) (tracks []segment.TrackInfo, err error) {
	description := p.data.Description
	streams := description.Subtitles
	description.Subtitles = nil
	for _, stream := range streams {
		if !subtitles.IsSupportedCodec(stream.Codec) || p.data.Passages == nil && !p.data.getIndex().HasStream(stream.Index) {
			description.Warnings = append(description.Warnings, probe.FormatSubtitleWarning(stream.Index, stream.Codec))
			continue
		}
		if stream.Codec == subtitles.CodecCEA608 && stream.End-stream.Start > captionMargin {
			description.Warnings = append(description.Warnings,
				fmt.Sprintf("a caption of subtitle stream %d (CEA-608) can be missing after its first %s", stream.Index, captionMargin))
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
	streams, ordinal := r.data.Description.Subtitles, job.Track.Ordinal()
	if ordinal >= len(streams) {
		return r.readSidecarCues(ordinal - len(streams))
	} else if r.data.Passages != nil {
		return r.readJoinedCues(ctx, job)
	}
	origin := r.data.Description.Origin
	timeRange := media.TimeRange{
		Stream: streams[ordinal], Kind: segment.KindSubtitles,
		Start: origin + segment.GetStart(job.Segments.Start), End: origin + segment.GetStart(job.Segments.End),
	}
	if timeRange.Stream.Codec == subtitles.CodecCEA608 {
		return r.decodeCaptions(ctx, job.Runner, timeRange)
	}
	return r.decodeTextPackets(timeRange)
}

func (r *titleReader) decodeTextPackets(timeRange media.TimeRange) (cues []subtitles.Cue, err error) {
	reader, origin := container.NewReader(r.source), r.data.Description.Origin
	excerpt, err := r.data.getIndex().FindExcerpt(reader, r.loadPage, timeRange)
	if err != nil {
		return nil, err
	}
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
			return nil, problem.Errorf(problem.SourceDamaged, "decode the subtitle at %s: %w", start-origin, err)
		}
		cues = append(cues, subtitles.Cue{Start: start - origin, End: end - origin, Text: text})
	}
	return cues, nil
}

func (r *titleReader) decodeCaptions(
	ctx context.Context, runner *process.Runner, timeRange media.TimeRange,
) ([]subtitles.Cue, error) {
	timeRange.Start, timeRange.End = timeRange.Start-captionMargin, timeRange.End+captionMargin
	reader := container.NewReader(r.source)
	excerpt, err := r.data.getIndex().FindExcerpt(reader, r.loadPage, timeRange)
	if err != nil || len(excerpt.Samples) == 0 {
		return nil, err
	}
	in := input.NewExcerptInput(excerpt, reader, timeRange, func([]byte) bool { return false })
	command := process.Command{
		Arguments: slices.Concat([]string{"-copyts"}, in.Command.Arguments, []string{"-f", "srt", "pipe:1"}), Feed: in.Command.Feed,
	}
	output, err := runner.ReadOutput(ctx, command, maxCaptionBytes)
	if err != nil || len(output) == 0 {
		return nil, err
	}
	cues, err := subtitles.ParseCaptions(output)
	shift := in.TimestampOffset - r.data.Description.Origin
	for index, cue := range cues {
		cues[index].Start, cues[index].End = cue.Start+shift, cue.End+shift
	}
	return cues, err
}
