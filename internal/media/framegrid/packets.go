package framegrid

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
)

// MaxFieldDuration is that of PAL, with a rounded timestamp.
const MaxFieldDuration = 21 * time.Millisecond

// SelectFrameTimes sorts times, which are those of video packets, and removes those that add no presented frame.
func SelectFrameTimes(description *media.Description, times []time.Duration) []time.Duration {
	video := description.Video
	times = slices.DeleteFunc(times, func(instant time.Duration) bool {
		return instant < video.Start-media.TimestampPrecision/2 || instant > video.End ||
			instant > video.End-media.TimestampPrecision/2 && video.IsCut
	})
	slices.Sort(times)
	switch {
	case video.MayBeInterlaced && video.Codec == "h264": // A packet can hold one field.
		return mergeCloseTimes(times, MaxFieldDuration)
	case description.IsMPEG(): // A splice can repeat timestamps.
		return slices.Compact(times)
	case video.Codec == "vp8": // An invisible reference frame has its own packet, directly beside a visible one.
		merged := mergeCloseTimes(times, 2*media.TimestampPrecision)
		for index := 1; index < len(merged); index++ {
			if (merged[index] - merged[index-1] - video.SourceFrameDuration).Abs() > 2*media.TimestampPrecision {
				return times
			}
		}
		return merged
	default:
		return times
	}
}

// mergeCloseTimes returns the ascending times without those that follow a retained one by at most maxDistance.
func mergeCloseTimes(times []time.Duration, maxDistance time.Duration) (merged []time.Duration) {
	for _, instant := range times {
		if len(merged) == 0 || instant > merged[len(merged)-1]+maxDistance {
			merged = append(merged, instant)
		}
	}
	return merged
}

// ListIntervals returns the distances between the ascending times, in ascending order.
func ListIntervals(times []time.Duration) []time.Duration {
	intervals := make([]time.Duration, max(len(times)-1, 0))
	for index := range intervals {
		intervals[index] = times[index+1] - times[index]
	}
	slices.Sort(intervals)
	return intervals
}
