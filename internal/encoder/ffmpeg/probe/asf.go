package probe

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
)

// minASFDelay exceeds the decoder delay at ordinary frame rates.
const minASFDelay = 200 * time.Millisecond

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

// alignASFAudio subtracts the decoder delay of slow video from audio that starts that much later.
// ASF has no negative timestamps, so a muxer shifts all streams until the first DTS of the video is 0.
func alignASFAudio(description *media.Description) {
	// maxPrimingSampleCount exceeds the priming of MP3 and AAC encoders, which lasts over maxStartDistance below 12 kHz.
	const maxStartDistance, maxPrimingSampleCount = 100 * time.Millisecond, 1200
	video := description.Video
	if description.Format != formatASF || video == nil || video.DecoderDelay < minASFDelay || video.HasGStreamerOffset() {
		return
	}
	for _, audio := range description.Audio {
		distance := audio.Start - video.Start - video.DecoderDelay
		isPriming := distance < 0 && -distance.Seconds()*float64(audio.SampleRate) < maxPrimingSampleCount
		// The inferred PTS of reorderedMPEGCodecs match the audio wherever it starts, so both streams need the same shift.
		if distance.Abs() < maxStartDistance || isPriming || slices.Contains(reorderedMPEGCodecs, video.Codec) {
			audio.Start, audio.DecoderDelay = audio.Start-video.DecoderDelay, video.DecoderDelay
			audio.FramePhase -= int64(math.Round(audio.DecoderDelay.Seconds()*float64(audio.SampleRate))) % max(audio.FrameStep, 1)
		}
	}
}
