package container

import (
	"iter"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// Extent is one or more consecutive video packets, which are presented from Start up to End.
type Extent struct {
	Start, End         time.Duration
	Offset, Bytes      int64
	StartsWithKeyframe bool
}

// ListIntervalExtents iterates over a page whose samples each reach from one seek point to the next, or beyond end.
func ListIntervalExtents(page []byte, timescale Timescale, end time.Duration) iter.Seq[Extent] {
	var extents []Extent
	for sample := range DecodeSamples(page) {
		extents = append(extents, Extent{
			Start: timescale.ConvertToDuration(sample.PTS), Offset: sample.Offset, Bytes: sample.Size, StartsWithKeyframe: true,
			End: timescale.ConvertToDuration(min(sample.PTS+sample.Duration, timescale.ConvertToTicks(end))),
		})
	}
	return slices.Values(extents)
}

// ComputeSourceCosts returns the cost of each segment of a title whose media time 0 is the timestamp origin, and the
// media time of each keyframe.
// firstFrameTimes holds the timestamp that the first frame of each segment shows. Without a keyframe the results are empty.
func ComputeSourceCosts(
	extents iter.Seq[Extent], origin time.Duration, firstFrameTimes []time.Duration,
) (costs segment.SourceCosts, keyframeTimes []time.Duration) {
	byteCounts := make([]float64, len(firstFrameTimes))
	for extent := range extents {
		if extent.StartsWithKeyframe {
			keyframeTimes = append(keyframeTimes, extent.Start-origin)
		}
		start, end := extent.Start-origin, max(extent.End, extent.Start+1)-origin
		if index := segment.ToIndex(start); end == start+1 && start >= 0 && int(index) < len(byteCounts) {
			byteCounts[index] += float64(extent.Bytes)
			continue
		}
		for index := segment.ToIndex(start); int(index) < len(byteCounts) && segment.GetStart(index) < end; index++ {
			overlap := min(end, segment.GetStart(index+1)) - max(start, segment.GetStart(index))
			byteCounts[index] += float64(extent.Bytes) * float64(overlap) / float64(end-start)
		}
	}
	if len(keyframeTimes) == 0 {
		return nil, nil
	}
	slices.Sort(keyframeTimes)
	for index, frameTime := range firstFrameTimes {
		laterKeyframe, _ := slices.BinarySearch(keyframeTimes, frameTime-origin+1)
		preroll := frameTime - origin - keyframeTimes[max(laterKeyframe-1, 0)]
		costs = costs.Append(segment.SourceCost{Preroll: preroll, Bytes: int64(byteCounts[index])})
	}
	return costs, keyframeTimes
}
