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
	// maxIgnoredGrowth is the ratio of areas up to which a larger picture that adds no rendition is reduced to the first.
	maxIgnoredGrowth = 2.5
)

// adoptLargestPicture describes a video that starts small by the largest of a sample of its keyframes.
func (p *titleProbe) adoptLargestPicture(ctx context.Context) error {
	video := p.data.Description.Video
	renditionCount := len(transcode.ListRenditions(video))
	if !video.CanChangeSize() || video.Crop != (media.Crop{}) || renditionCount == len(segment.Renditions) {
		return nil
	}
	reader := &titleReader{
		data: p.data, source: p.source, loadPage: p.pages.LoadPage, runner: p.runner,
		openSource: func() *io.SectionReader { return source.NewReader(source.LimitReadAhead(ctx, 0), p.file) },
	}
	keyframes, err := keyframeSampler{titleReader: reader, count: sizeSampleCount, skipsUnchanged: true}.sampleKeyframes(ctx)
	if err != nil || len(keyframes) == 0 {
		return err
	}
	largest := slices.MaxFunc(keyframes, func(a, b probe.Keyframe) int { return cmp.Compare(a.Width*a.Height, b.Width*b.Height) })
	enlarged := *video
	enlarged.AdoptFormat(largest.FrameFormat)
	if growth := float64(largest.Width*largest.Height) / float64(video.Width*video.Height); growth > maxIgnoredGrowth ||
		growth > 1 && len(transcode.ListRenditions(&enlarged)) > renditionCount {
		*video = enlarged
	}
	return nil
}

// keyframeSampler decodes evenly spaced keyframes of a title.
type keyframeSampler struct {
	*titleReader
	count int
	// skipsUnchanged omits the keyframes that are known to have the picture size of the first.
	skipsUnchanged bool
}

func (s keyframeSampler) sampleKeyframes(ctx context.Context) ([]probe.Keyframe, error) {
	description := s.data.Description
	video, index := description.Video, s.data.getIndex()
	times := video.ListSampleTimes(s.count)
	switch {
	case description.IsMPEG():
		return s.collectKeyframes(func(ordinal int) ([]probe.Keyframe, error) {
			offset := s.source.Size() * int64(2*ordinal+1) / int64(2*s.count)
			section, err := mpeg.FindChangedKeyframe(s.source, video, offset, s.skipsUnchanged)
			if section == nil {
				return nil, err
			}
			return probe.Scanner{Runner: s.runner, Source: section, Description: description}.SampleKeyframes(ctx)
		})
	case description.Format == media.FormatFLV:
		return nil, nil // Another codec configuration starts a passage.
	case !index.HasStream(video.Index):
		return probe.Scanner{Runner: s.runner, Source: s.source, Description: description}.SampleKeyframes(ctx, times...)
	}
	configuration, _ := index.ReadCodecConfiguration(s.loadPage, video.Index) // Most codecs have none.
	_, first, err := s.readKeyframe(container.NewReader(s.source), video.Start)
	// Encoders that change the size of H.264 or HEVC put an SPS in every keyframe.
	if err != nil || len(video.InheritedSets) == 0 && container.LacksSPS(video.Codec, configuration, first) {
		return nil, ignoreDamage(err)
	}
	return s.collectKeyframes(func(ordinal int) ([]probe.Keyframe, error) {
		return s.decodeKeyframe(ctx, times[ordinal], configuration, first)
	})
}

// collectKeyframes calls decode for each sample. It leaves damage to the encodes that meet it.
func (s keyframeSampler) collectKeyframes(decode func(ordinal int) ([]probe.Keyframe, error)) ([]probe.Keyframe, error) {
	keyframes := make([][]probe.Keyframe, s.count)
	var group errgroup.Group
	group.SetLimit(sizeSampleCount)
	for ordinal := range keyframes {
		group.Go(func() (err error) {
			keyframes[ordinal], err = decode(ordinal)
			return ignoreDamage(err)
		})
	}
	err := group.Wait()
	return slices.Concat(keyframes...), err
}

// readKeyframe returns the indexed keyframe before instant, and the start of its packet.
func (s keyframeSampler) readKeyframe(reader *container.Reader, instant time.Duration) (*container.Excerpt, []byte, error) {
	excerpt, err := s.data.getIndex().FindExcerpt(reader, s.loadPage,
		media.TimeRange{Stream: &s.data.Description.Video.Stream, Kind: segment.KindVideo, Start: instant, End: instant})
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
	video, reader := s.data.Description.Video, container.NewReader(s.openSource())
	excerpt, prefix, err := s.readKeyframe(reader, instant)
	if header := container.FindSizeHeader(video.Codec, prefix); err != nil ||
		!container.MayChangeFormat(video.Codec, configuration, prefix) ||
		s.skipsUnchanged && header != nil && bytes.Equal(header, container.FindSizeHeader(video.Codec, first)) {
		return nil, err
	}
	in := input.NewExcerptInput(excerpt, reader, media.TimeRange{Stream: &video.Stream}, keepEveryPacket)
	return probe.ListKeyframes(ctx, s.runner, in.BuildProbeCommand(instant-in.TimestampOffset+media.MaxInterleaveError))
}
