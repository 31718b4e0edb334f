package ffmpeg

import (
	"context"

	"github.com/dimora/playhead/internal/media/container"
)

// refineVideo corrects the description of the video with what only the index or a scan reveals.
func (p *titleProbe) refineVideo(ctx context.Context) error {
	video, index := p.data.Description.Video, p.data.GetIndex()
	if video == nil {
		return nil
	}
	if err := p.newScanner().CheckAVIIndex(ctx); err != nil {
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
	// For H.264, ffprobe reports only the field order of the bitstream.
	if p.data.MP4.HasStream(video.Index) && !video.MayBeInterlaced {
		if order := p.data.MP4.FindFieldOrder(p.pages, video.Index); order != "" {
			video.FieldOrder, video.MayBeInterlaced = order, true
		}
	}
	return p.fitFrameGrid(ctx)
}
