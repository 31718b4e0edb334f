package transcode

import (
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// The stages of a job share its cores, and each thread adds frames to allocate
// and to wait for. journal/cold-seek.md has the measurements behind the shares.
const (
	// maxThreads is the most threads that ffmpeg's decoders accept without a warning.
	maxThreads = 16
	// maxResizeThreads limits zscale, whose slices are too short for more.
	maxResizeThreads = 2
	// H.264 within these limits decodes faster than it encodes.
	maxEncoderBoundPixels  = 1920 * 1088
	maxEncoderBoundPreroll = 3 * time.Second
)

// countThreads returns the number of cores that the job uses.
func (j *Job) countThreads() int {
	if j.Track.Kind() != segment.KindVideo {
		return 1
	}
	return min(j.Threads, maxThreads)
}

func (j *Job) countDecoderThreads() int {
	count := j.countThreads()
	if j.isEncoderBound && count > 2 {
		return (count + 1) / 2
	}
	return count
}

func (j *Job) countEncoderThreads() int {
	count := j.countThreads()
	if count > 4 {
		return count - count/4
	}
	return count
}

// checkEncoderBound returns Job.isEncoderBound.
func (j *Job) checkEncoderBound(video *media.Video) bool {
	costs := j.Manifest.SourceCosts
	return video.Codec == "h264" && video.Width*video.Height <= maxEncoderBoundPixels &&
		j.Segments.Start < costs.Len() && costs.Get(j.Segments.Start).Preroll <= maxEncoderBoundPreroll
}
