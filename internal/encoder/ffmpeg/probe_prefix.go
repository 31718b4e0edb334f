package ffmpeg

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
)

// If the probe needs an unreadable chunk, the prefix before that gap is probed as a passage, and so are
// the ranges after it: see resumeAfterGaps. UnreadRanges gives the title a new version once the chunk is readable.

const (
	// maxPrefixProbeCount bounds the attempts, each of which can find an earlier unreadable chunk.
	maxPrefixProbeCount = 8
	// prefixEndMargin covers the frames that reordering and interleaving put after the last readable packet of a stream.
	prefixEndMargin = 5 * time.Second
)

// prefixFile is the start of a file, with its sidecars.
type prefixFile struct{ *reader.PassageFile }

func (f prefixFile) ReadSidecars(ctx context.Context) ([]source.Sidecar, error) {
	return f.File.ReadSidecars(ctx)
}

// probeReadablePrefix follows a probe that has failed with cause after the reads in failed.
// It returns cause if no segment can play.
func (e *Encoder) probeReadablePrefix(
	ctx context.Context, title segment.TitleRef, failed *reader.UnreadRecorder, cause error, readsEveryPacket bool,
) (encoder.Probe, error) {
	file := failed.File
	if readsEveryPacket { // The pass has bypassed the shared block cache, which can hold the bytes of the gap.
		ctx = blockcache.WithPrivateCache(ctx, passageCacheBytes)
	}
	for range maxPrefixProbeCount {
		unread := failed.SelectRanges()
		if problem.GetCode(cause) != problem.SourceDamaged || len(unread) == 0 {
			break
		}
		gapReads := &reader.UnreadRecorder{File: file}
		gap, err := reader.FindGap(ctx, gapReads, 0, unread[0])
		if err != nil {
			return encoder.Probe{}, err
		} else if gap.Start == 0 {
			break
		}
		_, readErr := gapReads.ReadAt(source.LimitReadAhead(ctx, 0), make([]byte, unread[0].Length()), unread[0].Start)
		if problem.GetCode(readErr) != problem.SourceDamaged {
			return encoder.Probe{}, problem.Errorf(problem.SourceUnavailable, "the chunks changed during the probe: %v", cause)
		}
		failed = &reader.UnreadRecorder{File: file}
		prefix := prefixFile{&reader.PassageFile{File: failed, Ranges: container.Passage{{End: gap.Start}}}}
		p := &titleProbe{
			runner: e.runner, logger: e.logger.With("title", title.ID), source: source.NewReader(ctx, prefix), file: prefix,
			data: reader.TitleData{Format: reader.TitleDataFormat}, usesBFrames: e.usesBFrames,
			readsEveryPacket: readsEveryPacket, isPartial: true,
		}
		manifest, err := p.describePrefix(ctx, failed, gap, readErr)
		if err == nil {
			p.data.UnreadRanges = append(failed.SelectRanges(), gapReads.SelectRanges()...)
			manifest.EncoderData, err = json.Marshal(p.data)
			return encoder.Probe{Manifest: manifest, IndexPages: p.pages}, err
		} else if !reader.IsDamage(err) && problem.GetCode(err) != problem.UnsupportedMedia {
			return encoder.Probe{}, err
		}
	}
	return encoder.Probe{}, cause
}

// describePrefix probes p.file, which is the part of file before gap. The bytes of gap fail with readErr.
func (p *titleProbe) describePrefix(
	ctx context.Context, file source.File, gap source.Range, readErr error,
) (_ *segment.Manifest, err error) {
	if err := classifyDescriptionError(p.describeSource(ctx)); err != nil {
		return nil, err
	}
	declaredDuration := p.data.Description.DeclaredDuration
	var probed *passageProbe
	if err := p.joinPassages(ctx); err != nil {
		return nil, err
	}
	warnings := p.data.Description.Warnings
	if p.data.Passages == nil { // A passage limits the reads of each job.
		if probed, err = p.probePassage(ctx, container.Passage{{End: gap.Start}}); err != nil {
			return nil, err
		}
		probed.data.Program, p.data = p.data.Program, reader.TitleData{Format: reader.TitleDataFormat}
		p.addPassage(probed)
		warnings = probed.data.Description.Warnings
	}
	completeEnd, err := p.measureCompleteEnd(ctx, p.data.Passages[len(p.data.Passages)-1])
	suffix := &reader.UnreadableSuffix{FirstIndex: segment.ToIndex(completeEnd), Cause: readErr.Error()}
	if p.data.Suffix = suffix; err == nil && probed != nil {
		err = p.resumeAfterGaps(ctx, file, probed, gap)
	}
	if err != nil || suffix.FirstIndex == 0 && suffix.PlayableRanges == nil {
		return nil, cmp.Or(err, readErr)
	}
	last, warning := p.data.Passages[len(p.data.Passages)-1], "not all segments after %s are playable: %v"
	duration := last.End
	if last.GetEndOffset() < file.Size() {
		warning = "not all segments after %s are playable, and the duration is an estimate: %v"
		duration = min(time.Duration(float64(last.End)*float64(file.Size())/float64(last.GetEndOffset())), maxTitleDuration)
		if declaredDuration > last.End+prefixEndMargin && declaredDuration < maxTitleDuration {
			duration = declaredDuration
		}
	}
	description := describePassages(p.data.Passages)
	for _, stream := range description.ListMediaStreams() {
		stream.End = description.Origin + duration
	}
	description.Warnings = append(slices.Clone(warnings), fmt.Sprintf(warning, segment.GetStart(suffix.FirstIndex), readErr))
	p.data.Description, p.data.IsComplete = description, p.readsEveryPacket || file.Size() <= container.ReadBudgetBytes
	return p.buildManifest(ctx, p.file)
}

// measureCompleteEnd returns the media time up to which a truncated passage has the packets of all its streams. It
// measures each stream alone, because one that the container stores late would otherwise get the end of the others.
func (p *titleProbe) measureCompleteEnd(ctx context.Context, truncated reader.Passage) (time.Duration, error) {
	description, end := truncated.Data.Description, truncated.End
	file := &reader.PassageFile{File: p.file, Ranges: truncated.Ranges}
	reader := newTitleReader(ctx, encoder.Job{File: file}, truncated.Data, nil, p.logger)
	for _, stream := range description.ListMediaStreams() {
		single := *description
		single.Video, single.Audio, single.DeclaredDuration = nil, []*media.Audio{{Stream: *stream}}, stream.End-description.Start
		if err := probe.MeasureEnds(ctx, p.runner, reader.Source, &single); err != nil {
			return 0, err
		}
		end = min(end, single.Audio[0].End-description.Origin)
	}
	return max(max(end, truncated.Start)-prefixEndMargin, 0), nil
}
