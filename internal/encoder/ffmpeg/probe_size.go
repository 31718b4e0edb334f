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
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// sizeSampleCount keyframes find a picture size that lasts for a quarter of the title.
	sizeSampleCount = 4
	// The probe compares the headers of all keyframes of a source of up to maxSizeScanBytes, and decodes maxDecodedSizeCount.
	maxSizeScanBytes, maxDecodedSizeCount = 32 << 20, 16
)

// adoptLargestPicture describes a video that starts small by the largest of the keyframes that may have another size.
func (p *titleProbe) adoptLargestPicture(ctx context.Context) error {
	video := p.data.Description.Video
	if video.HasAllSizes = p.readsEveryPacket; !transcode.CanExtendLadder(video) {
		return nil
	}
	reader := &titleReader{Reader: &reader.Reader{
		Data: p.data, Source: p.source, LoadPage: p.pages.LoadPage, Runner: p.runner,
		OpenSource: func() *io.SectionReader { return source.NewReader(source.LimitReadAhead(ctx, 0), p.file) },
	}}
	sampler := keyframeSampler{
		titleReader: reader, count: sizeSampleCount, skipsUnchanged: true, extraTimes: p.listDensestKeyframes(),
		isExhaustive: video.HasAllSizes || p.source.Size() <= maxSizeScanBytes,
	}
	keyframes, err := sampler.sampleKeyframes(ctx)
	if err != nil || len(keyframes) == 0 {
		return err
	}
	largest := slices.MaxFunc(keyframes, func(a, b probe.Keyframe) int { return cmp.Compare(a.Width*a.Height, b.Width*b.Height) })
	if transcode.ExceedsLadder(video, largest.FrameFormat) {
		video.AdoptFormat(largest.FrameFormat)
	}
	return nil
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

// keyframeSampler decodes evenly spaced keyframes of a title.
type keyframeSampler struct {
	*titleReader
	count int
	// skipsUnchanged omits the keyframes that are known to have the picture size of the first.
	skipsUnchanged bool
	// isExhaustive adds a keyframe for each other header that states a size. extraTimes adds indexed keyframes.
	isExhaustive bool
	extraTimes   []time.Duration
}

func (s keyframeSampler) sampleKeyframes(ctx context.Context) ([]probe.Keyframe, error) {
	description := s.Data.Description
	video, index := description.Video, s.Data.GetIndex()
	times := video.ListSampleTimes(s.count)
	isFull := s.isExhaustive && video.HasAllSizes
	switch {
	case description.IsMPEG():
		return s.sampleMPEGKeyframes(ctx)
	case isFull && !video.HasAllInheritedSets: // Otherwise the index locates each SPS.
		frames, err := probe.Scanner{Runner: s.Runner, Source: s.Source, Description: description}.ListFrameFormats(ctx)
		return frames, reader.IgnoreDamage(err)
	case description.Format == media.FormatFLV:
		return nil, nil // Another codec configuration starts a passage.
	case !index.HasStream(video.Index):
		return s.sampleUnindexedKeyframes(ctx, times)
	}
	configuration, _ := index.ReadCodecConfiguration(s.LoadPage, video.Index) // Most codecs have none.
	_, first, err := s.readKeyframe(container.NewReader(s.Source), video.Start)
	mayHaveLaterSPS := len(video.InheritedSets) > 0 || isFull && video.HasInBandSets
	// Encoders that change the size of H.264 or HEVC put an SPS in every keyframe.
	if err != nil || !mayHaveLaterSPS && container.LacksSPS(video.Codec, configuration, first) {
		return nil, reader.IgnoreDamage(err)
	}
	times = append(times, s.extraTimes...)
	if isFull || s.isExhaustive && container.FindSizeHeader(video.Codec, configuration, first) != nil {
		if times, err = s.listSizeChanges(configuration); reader.IgnoreDamage(err) != nil {
			return nil, err
		}
	}
	return collectKeyframes(times, func(instant time.Duration) ([]probe.Keyframe, error) {
		return s.decodeKeyframe(ctx, instant, configuration, first)
	})
}

func (s keyframeSampler) sampleUnindexedKeyframes(ctx context.Context, times []time.Duration) ([]probe.Keyframe, error) {
	scanner, positions := probe.Scanner{Runner: s.Runner, Source: s.Source, Description: s.Data.Description}, times
	if s.isExhaustive && probe.CanSkipToKeyframes(s.Data.Description.Video) {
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

func (s keyframeSampler) sampleMPEGKeyframes(ctx context.Context) (_ []probe.Keyframe, err error) {
	var offsets []int64
	if s.isExhaustive {
		if offsets, err = mpeg.ListSequenceChanges(s.Source, s.Data.Description.Video); reader.IgnoreDamage(err) != nil {
			return nil, err
		}
		offsets = offsets[:min(len(offsets), maxDecodedSizeCount)]
	}
	for ordinal := range s.count {
		offsets = append(offsets, s.Source.Size()*int64(2*ordinal+1)/int64(2*s.count))
	}
	return collectKeyframes(offsets, func(offset int64) ([]probe.Keyframe, error) {
		section, err := mpeg.FindChangedKeyframe(s.Source, s.Data.Description.Video, offset, s.skipsUnchanged)
		if section == nil {
			return nil, err
		}
		return probe.Scanner{Runner: s.Runner, Source: section, Description: s.Data.Description}.SampleKeyframes(ctx)
	})
}

// listSizeChanges returns the time of the first indexed keyframe with each header that states a size.
func (s keyframeSampler) listSizeChanges(configuration []byte) (times []time.Duration, _ error) {
	video, reader, isKnown := s.Data.Description.Video, container.NewReader(s.Source), map[string]bool{}
	excerpt, err := s.Data.GetIndex().FindExcerpt(reader, s.LoadPage,
		media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: video.Start, End: video.End})
	if err != nil {
		return nil, err
	}
	for _, sample := range slices.DeleteFunc(excerpt.Samples, func(sample container.Sample) bool { return !sample.IsKeyframe }) {
		sample.Size = min(sample.Size, container.PacketPrefixBytes)
		prefix, err := excerpt.ReadPayload(reader, sample)
		if err != nil {
			return times, err
		}
		if header := string(container.FindSizeHeader(video.Codec, configuration, prefix)); !isKnown[header] {
			isKnown[header], times = true, append(times, excerpt.Timescale.ConvertToDuration(sample.PTS+1))
		}
	}
	return times[:min(len(times), maxDecodedSizeCount)], nil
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
func (s keyframeSampler) readKeyframe(reader *container.Reader, instant time.Duration) (*container.Excerpt, []byte, error) {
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

// decodeKeyframe returns the indexed keyframe before instant. first is the start of the first one.
func (s keyframeSampler) decodeKeyframe(
	ctx context.Context, instant time.Duration, configuration, first []byte,
) ([]probe.Keyframe, error) {
	video, packets := s.Data.Description.Video, container.NewReader(s.OpenSource())
	excerpt, prefix, err := s.readKeyframe(packets, instant)
	if header := container.FindSizeHeader(video.Codec, configuration, prefix); err != nil ||
		!container.MayChangeFormat(video.Codec, configuration, prefix) ||
		s.skipsUnchanged && header != nil && bytes.Equal(header, container.FindSizeHeader(video.Codec, configuration, first)) {
		return nil, err
	}
	in := input.NewExcerptInput(excerpt, packets, media.TimeRange{Stream: &video.Stream}, reader.KeepEveryPacket)
	return probe.ListKeyframes(ctx, s.Runner, in.BuildProbeCommand(instant-in.TimestampOffset+media.MaxInterleaveError))
}
