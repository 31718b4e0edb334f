package schedulerclient

import (
	"fmt"
	"time"
)

const (
	// minReachedShare of the slots suffices for the loads that promise P4 covers.
	minReachedShare = 0.98
	// reachGracePeriod covers the different times at which schedulers notice that a worker has started or stopped.
	reachGracePeriod = time.Second
)

// compareSlotCountsLocked sets reachFault. A scheduler that is cut off from some workers would confine its
// titles to the others, and take their slots for the capacity of the cluster.
func (s *scheduler) compareSlotCountsLocked() {
	highestCount := s.slotCount
	for _, other := range s.router.schedulers {
		if other.availability == accepting && other.slotCount > highestCount &&
			(other.slotCount > 2*s.slotCount || s.sharesMostWorkersLocked(other)) {
			highestCount = other.slotCount
		}
	}
	if float64(s.slotCount) >= minReachedShare*float64(highestCount) || s.fullReachAt.IsZero() {
		s.reachFault, s.fullReachAt = "", time.Now()
	}
	if highestCount > 2*s.slotCount || time.Since(s.fullReachAt) > reachGracePeriod {
		s.reachFault = fmt.Sprintf("reaches only %d of %d worker slots", s.slotCount, highestCount)
	}
}

// sharesMostWorkersLocked is false if a partition has divided the workers between the schedulers, so that both are needed.
func (s *scheduler) sharesMostWorkersLocked(other *scheduler) bool {
	sharedCount := 0
	for address := range s.workerAddresses {
		if other.workerAddresses[address] {
			sharedCount++
		}
	}
	return 2*sharedCount >= len(s.workerAddresses)
}
