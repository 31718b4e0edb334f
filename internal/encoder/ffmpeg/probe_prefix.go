package ffmpeg

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// Without an index, the timestamps and codec settings after an unreadable chunk depend on that chunk. If the probe
// needs one, only the prefix before it is probed and played. UnreadRanges gives the title a new version once it is readable.

const (
	// maxPrefixProbeCount bounds the attempts, each of which can find an earlier unreadable chunk.
	maxPrefixProbeCount = 8
	// prefixEndMargin covers the frames that reordering and interleaving put after the last readable packet of a stream.
	prefixEndMargin = 5 * time.Second
)

// unreadableSuffix describes the part of a title that is not played.
type unreadableSuffix struct {
	// FirstIndex is the first encoded segment that could need it.
	FirstIndex uint32
	Cause      string
}

// limitJob returns job without the segments of s, and the error for those. s can be nil.
func (s *unreadableSuffix) limitJob(job encoder.Job) (_ encoder.Job, suffixErr error) {
	if s == nil || job.Segments.End <= s.FirstIndex {
		return job, nil
	}
	job.Segments.End = max(job.Segments.Start, s.FirstIndex)
	return job, problem.Errorf(problem.SourceDamaged, "segment %d of %s is not playable: %s", job.Segments.End, job.Track, s.Cause)
}

// prefixFile is the start of a file, with its sidecars.
type prefixFile struct{ *passageFile }

func (f prefixFile) ReadSidecars(ctx context.Context) ([]source.Sidecar, error) {
	return f.File.ReadSidecars(ctx)
}

// probeReadablePrefix follows a probe that has failed with cause after the reads in failed.
// It returns cause if no segment can play.
func (e *Encoder) probeReadablePrefix(
	ctx context.Context, title segment.TitleRef, failed *unreadRecorder, cause error,
) (encoder.Probe, error) {
	file := failed.File
	for range maxPrefixProbeCount {
		unread := failed.selectRanges()
		if problem.GetCode(cause) != problem.SourceDamaged || len(unread) == 0 {
			break
		}
		length, err := findReadableLength(ctx, file, unread[0].Start)
		if err != nil {
			return encoder.Probe{}, err
		} else if length == 0 {
			break
		}
		_, readErr := file.ReadAt(source.LimitReadAhead(ctx, 0), make([]byte, unread[0].Length()), unread[0].Start)
		if problem.GetCode(readErr) != problem.SourceDamaged {
			return encoder.Probe{}, problem.Errorf(problem.SourceUnavailable, "the chunks changed during the probe: %v", cause)
		}
		failed = &unreadRecorder{File: file}
		prefix := prefixFile{&passageFile{File: failed, ranges: container.Passage{{End: length}}}}
		p := &titleProbe{
			runner: e.runner, logger: e.logger.With("title", title.ID), source: source.NewReader(ctx, prefix), file: prefix,
			data: titleData{Format: titleDataFormat}, usesBFrames: e.usesBFrames, readsEveryPacket: e.readsEveryPacket,
		}
		manifest, err := p.describePrefix(ctx, file.Size(), readErr)
		if err == nil {
			p.data.UnreadRanges = append(failed.selectRanges(), unread[0])
			manifest.EncoderData, err = json.Marshal(p.data)
			return encoder.Probe{Manifest: manifest, IndexPages: p.pages, NeedsAudit: p.data.needsBackgroundAudit()}, err
		} else if !isDamage(err) && problem.GetCode(err) != problem.UnsupportedMedia {
			return encoder.Probe{}, err
		}
	}
	return encoder.Probe{}, cause
}

// findReadableLength returns the offset at which the unreadable bytes around offset start, or offset if it is readable.
func findReadableLength(ctx context.Context, file source.File, offset int64) (int64, error) {
	ctx = source.LimitReadAhead(ctx, 0)
	low, high := int64(-1), offset
	for middle := offset; low+1 < high; middle = (low + high) / 2 {
		switch _, err := file.ReadAt(ctx, make([]byte, 1), middle); {
		case err == nil:
			low = middle
		case problem.GetCode(err) == problem.SourceDamaged:
			high = middle
		default:
			return 0, err
		}
	}
	return high, nil
}

// describePrefix probes p.file as the start of a source of sourceBytes, whose next bytes fail with readErr.
func (p *titleProbe) describePrefix(ctx context.Context, sourceBytes int64, readErr error) (*segment.Manifest, error) {
	if err := classifyDescriptionError(p.describeSource(ctx)); err != nil {
		return nil, err
	}
	declaredDuration := p.data.Description.DeclaredDuration
	if err := p.joinPassages(ctx); err != nil {
		return nil, err
	} else if p.data.Passages == nil { // A passage limits the reads of each job.
		probed, err := p.probePassage(ctx, container.Passage{{End: p.file.Size()}})
		if err != nil {
			return nil, err
		}
		probed.data.Program, p.data = p.data.Program, titleData{Format: titleDataFormat}
		p.addPassage(probed)
		p.data.Description = describePassages(p.data.Passages)
		p.data.Description.Warnings = probed.data.Description.Warnings
	}
	last := p.data.Passages[len(p.data.Passages)-1]
	completeEnd, err := p.measureCompleteEnd(ctx, last)
	firstIndex := segment.ToIndex(completeEnd)
	if firstIndex == 0 {
		return nil, cmp.Or(err, readErr)
	}
	p.data.Suffix = &unreadableSuffix{FirstIndex: firstIndex, Cause: readErr.Error()}
	duration := min(time.Duration(float64(last.End)*float64(sourceBytes)/float64(p.file.Size())), maxTitleDuration)
	if declaredDuration > last.End+prefixEndMargin && declaredDuration < maxTitleDuration {
		duration = declaredDuration
	}
	description := p.data.Description
	for _, stream := range description.ListMediaStreams() {
		stream.End = description.Origin + duration
	}
	description.Warnings = append(description.Warnings, fmt.Sprintf(
		"only the first %s are playable, and the duration is an estimate: %v", segment.GetStart(firstIndex), readErr))
	return p.buildManifest(ctx, p.file)
}

// measureCompleteEnd returns the media time up to which a truncated passage has the packets of all its streams. It
// measures each stream alone, because one that the container stores late would otherwise get the end of the others.
func (p *titleProbe) measureCompleteEnd(ctx context.Context, truncated passage) (time.Duration, error) {
	description, end := truncated.Data.Description, truncated.End
	reader := newTitleReader(ctx, encoder.Job{File: &passageFile{File: p.file, ranges: truncated.Ranges}}, truncated.Data, p.logger)
	for _, stream := range description.ListMediaStreams() {
		single := *description
		single.Video, single.Audio, single.DeclaredDuration = nil, []*media.Audio{{Stream: *stream}}, stream.End-description.Start
		if err := probe.MeasureEnds(ctx, p.runner, reader.source, &single); err != nil {
			return 0, err
		}
		end = min(end, single.Audio[0].End-description.Origin)
	}
	return max(max(end, truncated.Start)-prefixEndMargin, 0), nil
}
