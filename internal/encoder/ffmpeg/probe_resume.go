package ffmpeg

import (
	"context"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/joined"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// If the packets of a container have timestamps, the readable bytes after a gap are a passage that those timestamps position.
// A gap in an MPEG stream can contain a discontinuity, so that needs an index pass which finds one clock on both sides.

// maxResumeProbeCount bounds the probes of all ranges after the prefix.
const maxResumeProbeCount = 16

// resumeAfterGaps adds the passages of file after gap, at which prefix ends, and sets p.data.Suffix.PlayableRanges.
func (p *titleProbe) resumeAfterGaps(ctx context.Context, file source.File, prefix *passageProbe, gap source.Range) error {
	if video := prefix.data.Description.Video; video != nil && reader.DependsOnEarlierGOPs(video) {
		return nil
	}
	endOfFile := source.Range{Start: file.Size(), End: file.Size()}
	for count, nextGap := 0, endOfFile; count < maxResumeProbeCount && gap.End < file.Size(); count++ {
		recorder := &reader.UnreadRecorder{File: file}
		err := p.addResumedPassage(ctx, recorder, prefix, source.Range{Start: gap.End, End: nextGap.Start})
		if err != nil && !reader.IsDamage(err) && problem.GetCode(err) != problem.UnsupportedMedia {
			return err
		}
		if unread := recorder.SelectRanges(); err == nil || len(unread) == 0 || unread[0].End <= gap.End {
			gap, nextGap = nextGap, endOfFile
		} else if nextGap, err = reader.FindGap(ctx, file, gap.End, unread[0]); err != nil {
			return err
		}
	}
	return nil
}

// findResumption returns the passage of the packets of content from offset on. p is the probe of a prefix of content.
func (p *titleProbe) findResumption(content *io.SectionReader, offset int64) (container.Resumption, error) {
	switch description, reader := p.data.Description, container.NewReader(content); {
	case p.tables != nil:
		return p.tables.FindResumption(reader, offset)
	case p.metadata != nil:
		return p.metadata.FindResumption(reader, offset)
	case description.Format == media.FormatFLV:
		return joined.FindFLVResumption(container.NewReader(p.source), reader, offset)
	case description.IsMPEG() && p.readsEveryPacket && p.data.Spans == nil:
		return container.Resumption{Ranges: container.Passage{{Start: offset, End: content.Size()}}}, nil
	default:
		return container.Resumption{}, container.ErrUnsupported
	}
}

// addResumedPassage fails with container.ErrUnsupported unless the packets in readable continue the streams of prefix.
func (p *titleProbe) addResumedPassage(ctx context.Context, file source.File, prefix *passageProbe, readable source.Range) error {
	resumption, err := prefix.findResumption(io.NewSectionReader(source.NewReader(ctx, file), 0, readable.End), readable.Start)
	if err != nil {
		return err
	}
	extended := *p
	extended.file, extended.data.Passages = reader.PaddedFile{File: file, Padding: resumption.Padding}, slices.Clone(p.data.Passages)
	probed, err := extended.probePassage(ctx, resumption.Ranges)
	if err != nil {
		return err
	}
	passages, _, err := probed.findPassages(ctx)
	if err != nil {
		return err
	}
	description, previous := probed.data.Description, &extended.data.Passages[len(p.data.Passages)-1]
	origin := previous.Data.Description.Origin
	if passages != nil || !previous.IsContinuedBy(description, origin) || description.IsMPEG() && !probed.continuesClock(*previous) {
		return container.ErrUnsupported
	}
	start, err := probed.findCompleteStart(ctx)
	if err != nil {
		return err
	} else if description.Video != nil {
		description.Video.X264Build = previous.Data.Description.Video.X264Build
	}
	for index, audio := range description.Audio {
		audio.ContinueFrameGrid(previous.Data.Description.Audio[index])
	}
	previous.End = description.Origin - origin
	extended.addPassage(probed)
	added := &extended.data.Passages[len(p.data.Passages)]
	added.Padding = resumption.Padding
	playable := segment.Range{Start: segment.ToIndex(start-origin+passageMargin) + 1, End: math.MaxUint32}
	if readable.End < file.Size() {
		end, err := extended.measureCompleteEnd(ctx, *added)
		if playable.End = segment.ToIndex(end); err != nil || playable.IsEmpty() {
			return err
		}
	}
	p.data, p.pages = extended.data, extended.pages
	p.data.Suffix.PlayableRanges = append(p.data.Suffix.PlayableRanges, playable)
	return nil
}

// continuesClock reports whether p has no discontinuity, and the bit rate explains the time between previous and p.
func (p *passageProbe) continuesClock(previous reader.Passage) bool {
	const maxRateFactor = 4
	gapDuration := p.data.Description.Origin - previous.Data.Description.Origin - previous.End
	secondsPerByte := (previous.End - previous.Start + p.duration).Seconds() / float64(previous.Ranges.CountBytes()+p.file.Size())
	expectedSeconds := float64(p.ranges[0].Start-previous.GetEndOffset()) * secondsPerByte
	return p.data.Spans == nil && (gapDuration-prefixEndMargin).Seconds() <= maxRateFactor*expectedSeconds
}

// findCompleteStart returns the timestamp from which a passage after a gap has the packets of all its streams.
func (p *titleProbe) findCompleteStart(ctx context.Context) (start time.Duration, err error) {
	if start = p.data.Description.Origin; p.data.Description.Video != nil {
		// With open GOPs or intra refresh, frames of the first GOP refer to earlier ones.
		start, err = p.newScanner().FindSecondKeyframe(ctx)
	}
	for _, stream := range p.data.Description.ListMediaStreams() {
		start = max(start, stream.Start)
	}
	return start, err
}
