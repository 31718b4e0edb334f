package schedulerclient

import "math/rand/v2"

// ComputeSchedulerWeight returns the rendezvous weight of a scheduler for a title. The
// live scheduler with the highest weight owns the title. schedulerHash is
// segment.HashTitle of the scheduler's name.
func ComputeSchedulerWeight(schedulerHash, titleHash uint64) uint64 {
	return rand.NewPCG(schedulerHash, titleHash).Uint64()
}
