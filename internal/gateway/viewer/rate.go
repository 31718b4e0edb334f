package viewer

import (
	"cmp"
	"math"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

const (
	// skipStep divides the distance of the usual skip buttons, and maxSkip is the longest such distance.
	skipStep = 10 * time.Second
	maxSkip  = 40 * time.Second
	// skipTolerance allows for a request that reveals the segment of a position, but not the offset within it.
	skipTolerance = segment.Duration + 300*time.Millisecond
	// irregularSkipShare is the share of short seeks that fit no rate, because of a pause or another distance.
	irregularSkipShare = 0.3
	// rateChangeShare is the probability that a viewer has selected a new rate since the previous skip.
	rateChangeShare = 0.02
	// minRateProbability is below one half because a stall costs more than an unused prefetch.
	minRateProbability = 0.25
)

// candidateRates is in ascending order.
var candidateRates = [...]struct{ rate, priorProbability float64 }{{0.75, 0.05}, {1, 0.8}, {1.25, 0.05}, {1.5, 0.05}, {2, 0.05}}

// rateFilter is a Bayes filter for the playback rate of a player that reports none.
// It keeps one position for each candidate rate. A skip is evidence for the candidates
// whose position is a multiple of skipStep from its target. See journal/stock-players.md.
type rateFilter struct {
	positions [len(candidateRates)]time.Duration
	// probabilities is all zero before the first skip.
	probabilities [len(candidateRates)]float64
	updatedAt     time.Duration
}

// advancePositions plays every candidate until now, or until it stalls at deliveredEnd.
func (f *rateFilter) advancePositions(now, deliveredEnd time.Duration) {
	for offset, position := range f.positions {
		f.positions[offset] = max(position, min(position+scaleDuration(now-f.updatedAt, candidateRates[offset].rate), deliveredEnd))
	}
	f.updatedAt = now
}

// observeSeek moves every candidate to the middle of the segment at index.
func (f *rateFilter) observeSeek(index uint32, isSameTitle bool) {
	target := segment.GetStart(index) + segment.Duration/2
	if isSameTitle && target >= f.positions[0]-maxSkip && target <= f.positions[len(f.positions)-1]+maxSkip {
		f.observeSkip(target)
	}
	for offset := range f.positions {
		f.positions[offset] = target
	}
}

func (f *rateFilter) observeSkip(target time.Duration) {
	step, tolerance, total := skipStep.Seconds(), skipTolerance.Seconds(), 0.0
	for offset, candidate := range candidateRates {
		deviation := math.Abs(math.Remainder((target - f.positions[offset]).Seconds(), step))
		// The deviation has a triangular density after a regular skip, and a uniform one otherwise.
		likelihood := irregularSkipShare + (1-irregularSkipShare)*step/tolerance*max(1-deviation/tolerance, 0)
		previous := cmp.Or(f.probabilities[offset], candidate.priorProbability)
		f.probabilities[offset] = likelihood * (previous + rateChangeShare*(candidate.priorProbability-previous))
		total += f.probabilities[offset]
	}
	for offset := range f.probabilities {
		f.probabilities[offset] /= total
	}
}

func (f *rateFilter) getFastestPosition() time.Duration { return f.positions[len(f.positions)-1] }

// estimatePlayhead returns the fastest candidate whose rate the viewer reaches with minRateProbability, or that of rate 1.
func (f *rateFilter) estimatePlayhead() (position time.Duration, rate float64) {
	offset := len(candidateRates) - 1
	for probability := 0.0; candidateRates[offset].rate > 1; offset-- {
		if probability += f.probabilities[offset]; probability >= minRateProbability {
			break
		}
	}
	return f.positions[offset], candidateRates[offset].rate
}
