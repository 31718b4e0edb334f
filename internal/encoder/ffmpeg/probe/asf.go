package probe

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
)

// reorderedMPEGCodecs can have B-frames, whose PTS ffmpeg infers from the DTS that ASF stores.
var reorderedMPEGCodecs = []string{"mpeg4", "mpeg2video", "mpeg1video"}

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

// alignASFAudio subtracts the decoder delay of the video from the audio too. ASF stores the DTS of the video,
// which start that much earlier than its presentation times, and those are the times that match the audio.
func alignASFAudio(description *media.Description) {
	video := description.Video
	if description.Format != formatASF || video == nil || video.HasGStreamerOffset() {
		return
	}
	for _, audio := range description.Audio {
		audio.Start, audio.DecoderDelay = audio.Start-video.DecoderDelay, video.DecoderDelay
		audio.FramePhase -= int64(math.Round(audio.DecoderDelay.Seconds()*float64(audio.SampleRate))) % max(audio.FrameStep, 1)
	}
}
