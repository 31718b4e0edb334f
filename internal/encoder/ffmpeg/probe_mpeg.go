package ffmpeg

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container/mpeg"
)

// scanMPEG reduces a transport or program stream to one program with a continuous clock, and adds its late streams.
func (p *titleProbe) scanMPEG(ctx context.Context) error {
	head := p.data.Description
	var survey *mpeg.Survey
	if p.needsAllPackets() {
		if err := p.scanAllPackets(ctx, &p.data, p.pages, nil); err != nil {
			return err
		}
		survey = p.facts.Survey
	}
	filter := mpeg.NewOutlierFilter(mpeg.SelectStreams(p.source, head.ProgramStreamIDs), head)
	program := filter.OpenView()
	layout, lateStreams, sampledIDs, err := mpeg.ScanLayout(program, head, survey)
	if p.data.SampledStreamIDs = sampledIDs; err != nil {
		return err
	}
	applyLayout := func(layout mpeg.Layout) (err error) {
		p.data.Layout, p.data.Description, p.source = layout, head, mpeg.ApplySpans(program, layout.Spans)
		if len(layout.Spans) > 0 || len(head.ProgramStreamIDs) > 0 || filter.HasOutlier() {
			p.data.Description, err = probe.Describe(ctx, p.runner, p.source)
		}
		return err
	}
	if len(lateStreams) > 0 {
		if err := applyLayout(layout); err != nil {
			return err
		}
		for _, late := range lateStreams {
			section := layout.FindSection(p.source, late.StartOffset, 0, 0)
			start := io.NewSectionReader(section.Source, 0, min(section.Source.Size(), late.MaxAnalysisBytes))
			err := probe.AddLateStream(ctx, p.runner, p.data.Description, late.ID, start, late.StartOffset, section.TimestampOffset)
			if err != nil {
				return err
			}
		}
		if len(p.data.Description.ListMediaStreams()) > len(head.ListMediaStreams()) {
			return nil
		}
	}
	return applyLayout(layout.Simplify())
}

// measureMPEGEnds is probe.MeasureEnds for a transport or program stream.
func (p *titleProbe) measureMPEGEnds(ctx context.Context) error {
	description := p.data.Description
	section, tail := mpeg.Section{Source: p.source}, *description
	if p.data.HasRepeatedTimestamps() {
		end := p.data.Checkpoints[len(p.data.Checkpoints)-1].Time
		section = p.data.FindSection(p.source, 0, end, end)
		tail.DeclaredDuration = end - section.TimestampOffset - tail.Start
	}
	if err := probe.MeasureEnds(ctx, p.runner, section.Source, &tail); err != nil {
		return err
	}
	for _, stream := range description.ListMediaStreams() {
		stream.End += section.TimestampOffset
	}
	if video := description.Video; video != nil && video.UntimedFrameCount > 0 {
		video.End = video.Start + time.Duration(video.UntimedFrameCount)*video.SourceFrameDuration
	} else if video != nil {
		for index := range video.LastPacketTimes {
			video.LastPacketTimes[index] += section.TimestampOffset
		}
	}
	if !mpeg.CanDemultiplexVideo(description) {
		return nil
	}
	video := &description.Video.Stream
	timeRange := media.TimeRange{Stream: video, Start: video.End, End: video.End + media.MaxInterleaveError}
	excerpt, _, err := mpeg.FindVideoExcerpt(p.source, description, timeRange)
	if reader.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	video.End = video.Start
	for _, sample := range excerpt.Samples {
		video.End = max(video.End, excerpt.Timescale.ConvertToDuration(sample.PTS+sample.Duration))
	}
	return nil
}

// contradictsMPEGSamples reports whether err is that of a read that has met what the samples of the probe missed.
func contradictsMPEGSamples(err error) bool {
	return errors.Is(err, mpeg.ErrProgramChanged) || errors.Is(err, mpeg.ErrMissedJump) || errors.Is(err, mpeg.ErrMissedStream)
}
