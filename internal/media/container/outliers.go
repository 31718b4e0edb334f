package container

import (
	"slices"
	"time"
)

const (
	// MaxTimestampStep is the largest distance from the preceding timestamps at which a packet is trusted without a check.
	MaxTimestampStep = time.Second
	// outlierWindow is the number of packets on each side of a packet that show where it belongs. It exceeds any reordering.
	outlierWindow = 4 * MaxReorderDistance
	// maxConstantInterval is the longest frame of a constant rate. Slides can be evenly spaced by chance.
	maxConstantInterval = 100 * time.Millisecond
	// minFinalExcess is the distance beyond all other timestamps from which one of the last packets can be an outlier.
	minFinalExcess = 30 * time.Second
)

// OutlierRepair passes on the samples of one track, in decoding order. It gives a sample whose
// timestamp disagrees with those on both of its sides the one that is missing among them.
type OutlierRepair struct {
	Timescale Timescale
	// Visit gets each sample, and reports whether more are needed.
	Visit func(Sample) bool
	// DeclaredEnd is the tick at which the header of the file ends the track, or 0.
	DeclaredEnd int64
	// RepairCount counts the changed samples.
	RepairCount int

	// recent holds the latest timestamps that Visit has got, and pending the samples after them.
	recent  []int64
	pending []Sample
}

// AddSample takes the next sample, and reports whether more are needed. It holds a sample that follows a jump.
func (r *OutlierRepair) AddSample(sample Sample) bool {
	r.pending = append(r.pending, sample)
	return r.releaseSamples(false)
}

// Flush passes on the held samples after the last one of the track.
func (r *OutlierRepair) Flush() { r.releaseSamples(true) }

func (r *OutlierRepair) releaseSamples(isAtEnd bool) (needsMore bool) {
	for ; len(r.pending) > 0; r.pending = r.pending[1:] {
		isOutlier, isKnown := r.classifyFirst(isAtEnd)
		if !isKnown && !isAtEnd {
			return true
		}
		sample := r.pending[0]
		if isOutlier {
			sample.PTS, _ = r.findMissingTime(isAtEnd && r.exceedsDeclaredEnd())
			r.RepairCount++
		}
		if r.recent = append(r.recent[max(len(r.recent)-outlierWindow, 0):], sample.PTS); !r.Visit(sample) {
			r.pending = nil
			return false
		}
	}
	return true
}

// classifyFirst examines the first pending sample.
func (r *OutlierRepair) classifyFirst(isAtEnd bool) (isOutlier, isKnown bool) {
	ticks, later, step := r.pending[0].PTS, r.pending[1:], r.Timescale.ConvertToTicks(MaxTimestampStep)
	hasLater := func(minTicks int64) bool {
		return slices.ContainsFunc(later, func(sample Sample) bool { return sample.PTS >= minTicks })
	}
	if len(r.recent) > 0 {
		previous := r.recent[len(r.recent)-1]
		if max(ticks-previous, previous-ticks) <= step {
			return false, true
		} else if lowest := slices.Min(r.recent[max(len(r.recent)-2*MaxReorderDistance, 0):]); ticks < lowest-step {
			if len(r.recent) <= MaxReorderDistance {
				return false, true // It can be a leading picture of the first keyframe.
			}
			// After a restart, the next sample is low too.
			isOutlier = len(later) > 0 && later[0].PTS >= lowest
			return isOutlier, len(later) > 0 && (!isOutlier || len(later) > MaxReorderDistance)
		} else if ticks <= slices.Max(r.recent)+step {
			return false, true
		}
	}
	switch {
	case hasLater(ticks - step):
		return false, true
	case len(later) >= outlierWindow:
		return len(r.recent) == 0 || hasLater(slices.Max(r.recent)), true
	case isAtEnd && r.exceedsDeclaredEnd():
		return true, true
	case isAtEnd && len(later) > 0 && !hasLater(ticks-r.Timescale.ConvertToTicks(minFinalExcess)):
		// A frame after a final pause is stored before a few others too, but leaves no hole in a constant rate.
		_, isOnlyHole := r.findMissingTime(false)
		return isOnlyHole || len(later) > 2*MaxReorderDistance, true
	default:
		return false, false
	}
}

// exceedsDeclaredEnd reports whether only the first pending sample lies beyond DeclaredEnd, in a track without recent pauses.
func (r *OutlierRepair) exceedsDeclaredEnd() bool {
	limit := r.DeclaredEnd + r.Timescale.ConvertToTicks(MaxTimestampStep)
	if r.DeclaredEnd <= 0 || len(r.recent) < 2 || r.pending[0].PTS <= limit {
		return false
	}
	first, last := slices.Min(r.recent), slices.Max(r.recent)
	return last <= limit && last-first <= int64(len(r.recent))*r.Timescale.ConvertToTicks(maxConstantInterval) &&
		!slices.ContainsFunc(r.pending[1:], func(sample Sample) bool { return sample.PTS > limit })
}

// findMissingTime returns the time of the first pending sample: the middle of the nearest long interval between its neighbours.
// isOnlyHole means that they have a constant rate, over a whole window, from which one frame is missing.
// If mayBeLast and no interval is long, the sample follows all of them.
func (r *OutlierRepair) findMissingTime(mayBeLast bool) (ticks int64, isOnlyHole bool) {
	times := slices.Clone(r.recent)
	for _, sample := range r.pending[1:] {
		times = append(times, sample.PTS)
	}
	slices.Sort(times)
	var intervals []int64
	for index := 1; index < len(times); index++ {
		intervals = append(intervals, times[index]-times[index-1])
	}
	if len(intervals) == 0 {
		return times[0], false
	}
	usual := slices.Sorted(slices.Values(intervals))[(len(intervals)-1)/2]
	rank := min(len(r.recent), len(times)-1)
	if ticks = times[rank] - usual; rank > 0 {
		ticks = (times[rank-1] + times[rank]) / 2
	}
	// Reordering leaves further holes at both ends of times, which are further from rank.
	distance := len(times)
	for index := max(rank-MaxReorderDistance-1, 0); index < min(rank+MaxReorderDistance, len(intervals)); index++ {
		if current := max(index+1-rank, rank-index-1); 2*intervals[index] >= 3*usual && current < distance {
			ticks, distance = (times[index]+times[index+1])/2, current
		}
	}
	if mayBeLast && distance == len(times) {
		ticks = times[len(times)-1] + usual
	}
	isNear := func(interval, expected int64) bool { return 8*max(interval-expected, expected-interval) <= usual }
	irregular := slices.DeleteFunc(intervals, func(interval int64) bool { return isNear(interval, usual) })
	return ticks, len(times) > outlierWindow && usual <= r.Timescale.ConvertToTicks(maxConstantInterval) &&
		len(irregular) == 1 && isNear(irregular[0], 2*usual) && distance < len(times)
}
