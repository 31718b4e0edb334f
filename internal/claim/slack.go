package claim

import (
	"slices"
	"time"
)

const (
	// IdleSlack is the slack of a free slot and of an empty queue.
	IdleSlack = 1000 * time.Hour
	// BackgroundSlack is the slack of background work outside its guaranteed share.
	BackgroundSlack = 100 * time.Hour
	// MaxForegroundSlack separates that work, even after it has waited, from all other work.
	MaxForegroundSlack = BackgroundSlack / 2
	// ReservedSlack is the slack of a slot that no claim can take.
	ReservedSlack = -IdleSlack
)

// minVictimSlack exempts must work from preemption. In least-slack order, overdue
// claims would otherwise displace each other and discard their progress.
const minVictimSlack = -250 * time.Millisecond

// CanPreempt reports whether work with the given slack and remaining cost takes
// a slot whose current work has victimSlack. Foreground work always displaces
// background work. Otherwise the work must be out of slack, and the victim, after
// waiting for it, must be no later than the work is now.
func CanPreempt(slack, cost, victimSlack time.Duration) bool {
	if victimSlack > MaxForegroundSlack {
		return slack < MaxForegroundSlack || victimSlack == IdleSlack
	}
	return slack < 0 && victimSlack >= max(slack+cost, minVictimSlack)
}

// Slots holds the slack of the work in each slot of a worker.
type Slots []time.Duration

// GetMaxSlack returns the slack of the slot that the next claim would take.
func (s Slots) GetMaxSlack() time.Duration {
	if len(s) == 0 {
		return ReservedSlack
	}
	return slices.Max(s)
}

// Occupy predicts the effect of pushing a claim with the given slack.
func (s Slots) Occupy(slack time.Duration) {
	if index := slices.Index(s, s.GetMaxSlack()); index >= 0 {
		s[index] = min(s[index], slack)
	}
}

// CountAtLeast returns the number of slots with at least the given slack.
func (s Slots) CountAtLeast(slack time.Duration) int {
	count := 0
	for _, slotSlack := range s {
		if slotSlack >= slack {
			count++
		}
	}
	return count
}

// CountUnpreemptible returns the number of slots that hold must work.
func (s Slots) CountUnpreemptible() int { return len(s) - s.CountAtLeast(minVictimSlack) }
