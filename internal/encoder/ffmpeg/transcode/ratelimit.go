package transcode

import (
	"github.com/dimora/playhead/internal/segment"
)

// replacementShare leaves a part of the original's peak to MP4 framing, parameter sets and the overshoot of x264.
const replacementShare = 0.9

// computeRateLimit returns the rate and the size of the rate buffer that keep each segment of the job within its declared peak.
func (j *Job) computeRateLimit() (bitsPerSecond, bufferBits int) {
	track := *j.getTrackInfo()
	if track.Track.IsCopied() {
		// A segment can drain the buffer, so the buffer and the rate get half of the bits of the shortest each.
		timeline, shortest := j.Manifest.GetTimeline(&track), j.Manifest.Duration
		for index := j.Segments.Start; index < j.Segments.End; index++ {
			shortest = min(shortest, min(timeline.GetStart(index+1), timeline.End)-timeline.GetStart(index))
		}
		rate := replacementShare * float64(track.ComputeDeclaredPeak()) / 2
		start, end := j.Part.Select(0, int64(rate*shortest.Seconds())) // Each part has its own buffer.
		return int(rate), int(end - start)
	}
	if peak := j.Manifest.FindLowestRenditionPeak(); peak > 0 && track.Track == j.Manifest.Tracks[0].Track {
		track.BitsPerSecond = min(track.BitsPerSecond, int(float64(peak)/segment.PeakVideoRatio))
	}
	return track.BitsPerSecond, computeBufferBits(&track)
}
