package probe

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
)

// alignASFVideo subtracts media.GStreamerVideoOffset from video that asfmux has stored with it, unlike its audio.
func alignASFVideo(description *media.Description) {
	const maxStartDistance = time.Hour
	video := description.Video
	if description.Format != formatASF || video == nil || !slices.Contains([]string{"wmv1", "wmv2", "wmv3", "vc1"}, video.Codec) ||
		len(description.Audio) == 0 || (video.Start-media.GStreamerVideoOffset-description.Audio[0].Start).Abs() > maxStartDistance {
		return
	}
	video.Start, video.DecoderDelay = video.Start-media.GStreamerVideoOffset, media.GStreamerVideoOffset
	for _, audio := range description.Audio {
		audio.HasUnreliableSeeks = true // All audio precedes the video in the file, and ffmpeg seeks by the video.
	}
}
