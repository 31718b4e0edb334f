package schedulerclient

import "math/rand/v2"

// ComputeRendezvousWeight returns the weight of a node for a key. The live node with the highest
// weight owns the key. The nodeHash of a scheduler is segment.HashTitle of its name.
func ComputeRendezvousWeight(nodeHash, keyHash uint64) uint64 {
	return rand.NewPCG(nodeHash, keyHash).Uint64()
}
