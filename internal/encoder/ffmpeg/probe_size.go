package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// sizeSampleCount keyframes find a picture size that lasts for a quarter of the title.
const sizeSampleCount = 4

// adoptLargestPicture describes a video that starts small by the largest of the keyframes that may have another size.
func (p *titleProbe) adoptLargestPicture(ctx context.Context) (err error) {
	video := p.data.Description.Video
	changes, stated, isListed := p.facts.ListSizeChanges()
	isListed = isListed && (len(changes) == 0 || p.data.Description.IsMPEG() || p.data.GetIndex().HasStream(video.Index))
	if video.HasAllSizes = isListed || p.readsEveryPacket; !transcode.CanExtendLadder(video) {
		return nil
	}
	sampler := keyframeSampler{
		Data: p.data, Source: p.source, LoadPage: p.pages.LoadPage, Runner: p.runner,
		OpenSource: func() *io.SectionReader { return source.NewReader(source.LimitReadAhead(ctx, 0), p.file) },
	}
	var keyframes []probe.Keyframe
	switch {
	case isListed:
		keyframes, err = sampler.decodeKeyframes(ctx, changes)
	case p.readsEveryPacket:
		scanner := p.newScanner()
		if !p.data.Description.IsMPEG() {
			scanner.Source = p.openWholeSource(ctx)
		}
		keyframes, err = scanner.ListFrameFormats(ctx)
	default:
		keyframes, err = sampler.sampleKeyframes(ctx, p.listDensestKeyframes())
	}
	largest := slices.MaxFunc(append(keyframes, probe.Keyframe{FrameFormat: stated}),
		func(a, b probe.Keyframe) int { return cmp.Compare(a.Width*a.Height, b.Width*b.Height) })
	if transcode.ExceedsLadder(video, largest.FrameFormat) {
		video.AdoptFormat(largest.FrameFormat)
	}
	return reader.IgnoreDamage(err)
}

// openWholeSource returns p.source with the usual read-ahead, for a process that reads all of it. It omits any MPEG layout.
func (p *titleProbe) openWholeSource(ctx context.Context) *io.SectionReader {
	return mp4.ApplyPatches(source.NewReader(ctx, p.file), p.data.Patches)
}

// listDensestKeyframes returns the times of the indexed keyframes, or GOPs, with most bytes. A larger picture needs more.
func (p *titleProbe) listDensestKeyframes() (times []time.Duration) {
	video, index := p.data.Description.Video, p.data.GetIndex()
	if !index.HasStream(video.Index) {
		return nil
	}
	measureDensity := func(extent container.Extent) float64 {
		return float64(extent.Bytes) / max(extent.End-extent.Start, time.Second).Seconds()
	}
	var extents []container.Extent
	for extent := range index.ListExtents(p.pages, &video.Stream, p.source.Size()) {
		if extent.StartsWithKeyframe {
			extents = append(extents, extent)
		}
	}
	slices.SortStableFunc(extents, func(a, b container.Extent) int { return cmp.Compare(measureDensity(b), measureDensity(a)) })
	for _, extent := range extents[:min(len(extents), sizeSampleCount)] {
		times = append(times, extent.Start+media.TimestampPrecision)
	}
	return times
}

// keyframeSampler decodes the keyframes of a title that can have another picture size than the first.
type keyframeSampler reader.Reader

// sampleKeyframes decodes evenly spaced keyframes, and the indexed ones at extraTimes.
func (s *keyframeSampler) sampleKeyframes(ctx context.Context, extraTimes []time.Duration) ([]probe.Keyframe, error) {
	description := s.Data.Description
	times := description.Video.ListSampleTimes(sizeSampleCount)
	switch {
	case description.IsMPEG():
	case description.Format == media.FormatFLV:
		return nil, nil // Another codec configuration starts a passage.
	case !s.Data.GetIndex().HasStream(description.Video.Index):
		return s.sampleUnindexedKeyframes(ctx, times)
	case container.HasNALUnits(description.Video.Codec) && !description.Video.HasInBandSets:
		return nil, nil // Encoders that change the size of H.264 or HEVC put an SPS in every keyframe.
	}
	var positions []scan.SizeChange
	for ordinal, instant := range append(times, extraTimes...) {
		offset := s.Source.Size() * int64(2*ordinal+1) / (2 * sizeSampleCount)
		positions = append(positions, scan.SizeChange{Offset: offset, Time: instant})
	}
	return s.decodeKeyframes(ctx, positions)
}

func (s *keyframeSampler) sampleUnindexedKeyframes(ctx context.Context, times []time.Duration) ([]probe.Keyframe, error) {
	scanner, positions := probe.Scanner{Runner: s.Runner, Source: s.Source, Description: s.Data.Description}, times
	if s.Source.Size() <= container.ReadBudgetBytes && probe.CanSkipToKeyframes(s.Data.Description.Video) {
		positions = nil
	}
	keyframes, err := scanner.SampleKeyframes(ctx, positions...)
	if !reader.IsDamage(err) {
		return keyframes, err
	}
	// An unreadable chunk ends a process, so each sample gets its own.
	sampled, err := collectKeyframes(times, func(instant time.Duration) ([]probe.Keyframe, error) {
		return scanner.SampleKeyframes(ctx, instant)
	})
	return append(keyframes, sampled...), err
}

// decodeKeyframes decodes the keyframe at each of positions of an MPEG stream or an indexed video, if its header is new.
func (s *keyframeSampler) decodeKeyframes(ctx context.Context, positions []scan.SizeChange) ([]probe.Keyframe, error) {
	description := s.Data.Description
	return collectKeyframes(positions, func(position scan.SizeChange) ([]probe.Keyframe, error) {
		if !description.IsMPEG() {
			return s.decodeKeyframe(ctx, position.Time)
		}
		section, err := mpeg.FindChangedKeyframe(s.Source, description.Video, position.Offset)
		if section == nil {
			return nil, err
		}
		return probe.Scanner{Runner: s.Runner, Source: section, Description: description}.SampleKeyframes(ctx)
	})
}

// collectKeyframes calls decode for each of positions. It leaves damage to the encodes that meet it.
func collectKeyframes[Position any](
	positions []Position, decode func(Position) ([]probe.Keyframe, error),
) ([]probe.Keyframe, error) {
	keyframes := make([][]probe.Keyframe, len(positions))
	var group errgroup.Group
	group.SetLimit(sizeSampleCount)
	for index, position := range positions {
		group.Go(func() (err error) {
			keyframes[index], err = decode(position)
			return reader.IgnoreDamage(err)
		})
	}
	err := group.Wait()
	return slices.Concat(keyframes...), err
}

// readKeyframe returns the indexed keyframe before instant, and the start of its packet.
func (s *keyframeSampler) readKeyframe(reader *container.Reader, instant time.Duration) (*container.Excerpt, []byte, error) {
	excerpt, err := s.Data.GetIndex().FindExcerpt(reader, s.LoadPage,
		media.TimeRange{Stream: &s.Data.Description.Video.Stream, Kind: segment.KindVideo, Start: instant, End: instant})
	if err != nil {
		return nil, nil, err
	} else if len(excerpt.Samples) == 0 {
		return nil, nil, container.ErrUnsupported
	}
	excerpt.Samples = excerpt.Samples[:1]
	head := excerpt.Samples[0]
	head.Size = min(head.Size, container.PacketPrefixBytes)
	reader.PlanReads(head)
	prefix, err := excerpt.ReadPayload(reader, head)
	return excerpt, prefix, err
}

// decodeKeyframe returns the indexed keyframe before instant, unless its header is that of the first.
func (s *keyframeSampler) decodeKeyframe(ctx context.Context, instant time.Duration) ([]probe.Keyframe, error) {
	video, packets := s.Data.Description.Video, container.NewReader(s.OpenSource())
	format := container.InferPacketFormat(s.Data.Description)
	configuration, _ := s.Data.GetIndex().ReadCodecConfiguration(s.LoadPage, video.Index) // Most codecs have none.
	_, first, err := s.readKeyframe(container.NewReader(s.OpenSource()), video.Start)
	if err != nil {
		return nil, err
	}
	excerpt, prefix, err := s.readKeyframe(packets, instant)
	if header := format.FindSizeHeader(prefix); err != nil || !container.MayChangeFormat(video.Codec, configuration, prefix) ||
		header != nil && bytes.Equal(header, format.FindSizeHeader(first)) {
		return nil, err
	}
	in := input.NewExcerptInput(excerpt, packets, media.TimeRange{Stream: &video.Stream}, reader.KeepEveryPacket)
	return probe.ListKeyframes(ctx, s.Runner, in.BuildProbeCommand(instant-in.TimestampOffset+media.MaxInterleaveError))
}
