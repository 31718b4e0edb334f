package playlist

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// MeasureBitrate returns the bit rates of track, or zero if getSize is 0 for one of its segments.
// As in RFC 8216, a last segment of less than half the usual duration has no peak of its own.
func MeasureBitrate(manifest *segment.Manifest, track *segment.TrackInfo, getSize func(uint32) int) (measured segment.Bitrate) {
	timeline, totalBytes, totalDuration := manifest.GetTimeline(track), 0, time.Duration(0)
	for index := range timeline.CountSegments() {
		size, duration := getSize(index), computeSegmentDuration(timeline, track, index)
		if size == 0 {
			return segment.Bitrate{}
		} else if totalBytes, totalDuration = totalBytes+size, totalDuration+duration; duration >= segment.Duration/2 {
			measured.Peak = max(measured.Peak, int(8*float64(size)/duration.Seconds())+1)
		}
	}
	measured.Average = int(8 * float64(totalBytes) / totalDuration.Seconds())
	measured.Peak = max(measured.Peak, measured.Average)
	return measured
}

// computeDeclaredBitrate returns the measured bit rates of track, or else its bounds. Those stay below
// the bit rates of each larger picture among variants that is measured, so that players keep their order.
func computeDeclaredBitrate(track *segment.TrackInfo, variants []segment.TrackInfo) segment.Bitrate {
	if track.Measured.Peak > 0 && !track.Track.IsAligned() {
		return track.Measured
	}
	declared := segment.Bitrate{Peak: computePeakBitrate(track), Average: track.BitsPerSecond}
	for _, other := range variants {
		if limit := other.Measured; limit.Peak > 0 && other.Track > track.Track && !other.Track.IsAligned() {
			declared = segment.Bitrate{Peak: min(declared.Peak, limit.Peak-1), Average: min(declared.Average, limit.Average-1)}
		}
	}
	return declared
}
