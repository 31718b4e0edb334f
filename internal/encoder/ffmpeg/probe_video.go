package ffmpeg

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// refineVideo corrects the description of the video with what only the index or a scan reveals.
func (p *titleProbe) refineVideo(ctx context.Context) error {
	video, index := p.data.Description.Video, p.data.GetIndex()
	if video == nil {
		return nil
	}
	if err := p.newScanner().CheckAVIIndex(ctx); err != nil {
		return err
	} else if err := p.scanInheritedSets(ctx); err != nil {
		return err
	}
	if edited := p.data.EditedVideo; edited != nil {
		_, index = edited.SelectEdit(*video, 0)
	}
	if index.HasStream(video.Index) && video.FollowsAspectChanges {
		configuration, _ := index.ReadCodecConfiguration(p.pages.LoadPage, video.Index) // Most codecs have none.
		prefix, err := container.NewReader(p.source).ReadAtMost(video.FirstPacketOffset, container.PacketPrefixBytes)
		if err != nil {
			return err
		}
		video.FollowsAspectChanges = container.HasBitstreamAspectRatio(video, configuration, prefix)
	}
	if err := p.adoptLargestPicture(ctx); err != nil {
		return err
	}
	if p.data.Matroska != nil && !video.MayExceedFrameRate && p.newScanner().IsSmall() && probe.CanHaveFasterPassages(video) {
		return p.raiseMatroskaFrameRate()
	} else if !p.data.MP4.HasStream(video.Index) {
		return probe.Scanner{Runner: p.runner, Source: p.source, Description: p.data.Description}.CorrectFrameRate(ctx)
	}
	// For H.264, ffprobe reports only the field order of the bitstream.
	if order := p.data.MP4.FindFieldOrder(p.pages, video.Index); order != "" && !video.MayBeInterlaced {
		video.FieldOrder, video.MayBeInterlaced = order, true
	}
	if probe.CanHaveFasterPassages(video) {
		probe.RaiseFrameRate(video, p.data.MP4.ListFrameIntervals(p.pages, video.Index))
	}
	return nil
}

// raiseMatroskaFrameRate applies probe.RaiseFrameRate to all blocks of the video. It needs no process.
func (p *titleProbe) raiseMatroskaFrameRate() error {
	video := p.data.Description.Video
	excerpt, err := p.data.Matroska.FindExcerpt(container.NewReader(p.source), p.pages.LoadPage,
		media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: video.Start, End: video.End})
	if err != nil {
		return reader.IgnoreDamage(err)
	}
	var times []time.Duration
	for _, sample := range excerpt.Samples {
		times = append(times, excerpt.Timescale.ConvertToDuration(sample.PTS))
	}
	probe.RaiseFrameRate(video, slices.Values(probe.ListIntervals(times)))
	return nil
}
