package viewer

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// A nonzero playback rate outside these limits counts as the nearest limit.
const (
	minRate = 1.0 / 16
	MaxRate = 4
)

const (
	// seekTolerance is the largest deviation from continuous playback that is not a seek.
	seekTolerance = segment.Duration

	// Every movement of a playhead is charged to a leaky bucket, in playback time.
	// Continuous playback is charged 1 s per second, and a seek one must window.
	seekCost = demand.MustHorizon
	// maxSeekCostRate limits the charge per second of scrubbing: demand that is
	// replaced at once has used little encode time.
	maxSeekCostRate = 4
	bucketLeakRate  = 1.5
	bucketCapacity  = 30 * time.Second
)

// playhead is a position that moves in time, with its seek history and its
// share of the cluster. The zero value has no position yet.
type playhead struct {
	title     segment.TitleVersion
	position  time.Duration
	rate      float64
	updatedAt time.Duration

	seekAt      time.Duration
	bucketLevel time.Duration
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getWindowRate returns the rate that sizes the windows: a pause keeps those of rate 1.
func (p *playhead) getWindowRate() float64 { return cmp.Or(p.rate, 1) }

// extrapolatePosition returns the position at now if playback has not stalled.
func (p *playhead) extrapolatePosition(now time.Duration) time.Duration {
	return p.position + scaleDuration(now-p.updatedAt, p.rate)
}

// isReachable reports whether playback without a seek can be at position at now.
func (p *playhead) isReachable(now time.Duration, title segment.TitleVersion, position time.Duration) bool {
	return title == p.title && position >= p.position-seekTolerance && position <= p.extrapolatePosition(now)+seekTolerance
}

// moveTo sets the position and charges the movement.
func (p *playhead) moveTo(now time.Duration, title segment.TitleVersion, position time.Duration, rate float64, isSeek bool) {
	if rate != 0 {
		rate = min(max(rate, minRate), MaxRate)
	}
	var cost time.Duration
	switch {
	case p.title == segment.TitleVersion{}:
		cost, p.seekAt = seekCost, now
	case isSeek:
		interval := now - p.seekAt
		// The must window grows with the rate, so a false rate of 4 would otherwise triple the work per charge.
		cost = min(scaleDuration(seekCost, max(rate/2, 1)), maxSeekCostRate*interval)
		p.seekAt = now
	default:
		playTime := scaleDuration((position - p.position).Abs(), 1/max(p.rate, 1))
		if p.bucketLevel > bucketCapacity {
			playTime = max(playTime-(now-p.updatedAt), 0) // Playback in real time must not prolong the throttling.
		}
		// Playback took place while the bucket leaked, so it is charged before the leak is applied.
		p.bucketLevel += playTime
	}
	p.bucketLevel = min(p.getBucketLevel(now)+cost, bucketCapacity+seekCost)
	p.title, p.position, p.rate, p.updatedAt = title, position, rate, now
}

func (p *playhead) getBucketLevel(now time.Duration) time.Duration {
	return max(p.bucketLevel-scaleDuration(now-p.updatedAt, bucketLeakRate), 0)
}

// isThrottled reports whether the playhead has moved faster than a viewer can
// watch. Only the one segment under a throttled playhead is urgent.
func (p *playhead) isThrottled(now time.Duration) bool { return p.getBucketLevel(now) > bucketCapacity }

// buildDemand returns demand for windows of title, with the playhead at position at now.
func (p *playhead) buildDemand(
	now time.Duration, title Title, tracks []segment.Track, position time.Duration, windows []demand.Window,
) demand.Demand {
	return demand.Demand{
		Title: title.TitleRef, Tracks: tracks, Position: position, Rate: p.rate, Windows: windows,
		SinceSeek: now - p.seekAt, SourceCosts: demand.SelectSourceCosts(title.SourceCosts, position),
		SegmentCount: segment.CountSegments(title.Duration), CostFactors: title.CostFactors,
		CopiesAudio: slices.ContainsFunc(tracks, func(track segment.Track) bool { return slices.Contains(title.CopiedAudio, track) }),
	}
}
