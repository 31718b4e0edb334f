// Package ramp limits the rate of new sessions on a node whose capacity is unknown, from
// its queueing delay. The values are chosen in journal/saturation.md.
package ramp

import (
	"math"
	"time"
)

const (
	// UpdateInterval is the period at which the owner of a Ramp calls AddSample.
	UpdateInterval = 100 * time.Millisecond
	// MaxDelay is the queueing delay above which no session starts.
	MaxDelay = 150 * time.Millisecond
	// MinSessionCount sessions fit on any node, so a delay with fewer has another cause.
	MinSessionCount = 250

	// standingSampleCount consecutive samples above MaxDelay are a queue. Fewer are a pause of the process or a short burst.
	standingSampleCount = 3
	// doublingSampleCount samples below MaxDelay double the rate. One sample of a queue halves the rate.
	doublingSampleCount = 10
	maxHalvingCount     = 6
)

// Ramp admits no session while a queue lasts, and then at a rising rate, because a queue
// shows only after the admissions that cause it. The zero value is no limit.
type Ramp struct {
	// remainingCount is the number of samples below MaxDelay after which the limit ends.
	remainingCount int
	// highCount is the number of consecutive samples above MaxDelay.
	highCount int
}

// AddSample records the node's queueing delay.
func (r *Ramp) AddSample(delay time.Duration) {
	if r.highCount++; delay <= MaxDelay {
		r.highCount = 0
	}
	if r.highCount >= standingSampleCount {
		r.remainingCount = min(r.remainingCount+doublingSampleCount, maxHalvingCount*doublingSampleCount)
	} else {
		r.remainingCount = max(r.remainingCount-1, 0)
	}
}

// ComputeRate returns the sessions per second that may join sessionCount others, or +Inf.
func (r *Ramp) ComputeRate(sessionCount int) float64 {
	switch {
	case r.remainingCount == 0 || sessionCount < MinSessionCount:
		return math.Inf(1)
	case r.highCount >= standingSampleCount:
		return 0
	default:
		return float64(sessionCount) * math.Exp2(-float64(r.remainingCount)/doublingSampleCount)
	}
}
