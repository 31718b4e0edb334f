package probe

import (
	"math"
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

// alignASFAudio subtracts the decoder delay of slow video from audio that starts that much later.
// ASF has no negative timestamps, so a muxer shifts all streams until the first DTS of the video is 0.
func alignASFAudio(description *media.Description) {
	// minDelay exceeds the decoder delay at ordinary frame rates, and maxStartDistance the priming of an audio encoder.
	const minDelay, maxStartDistance = 200 * time.Millisecond, 100 * time.Millisecond
	video := description.Video
	if description.Format != formatASF || video == nil || video.DecoderDelay < minDelay || video.HasGStreamerOffset() {
		return
	}
	for _, audio := range description.Audio {
		if (audio.Start - video.Start - video.DecoderDelay).Abs() < maxStartDistance {
			audio.Start, audio.DecoderDelay = audio.Start-video.DecoderDelay, video.DecoderDelay
			audio.FramePhase -= int64(math.Round(audio.DecoderDelay.Seconds()*float64(audio.SampleRate))) % max(audio.FrameStep, 1)
		}
	}
}
