// Package rendezvous implements rendezvous hashing, which assigns each key to one of a set of nodes.
package rendezvous

import "math/rand/v2"

// ComputeWeight returns the weight of a node for a key. The live node with the highest
// weight owns the key. The nodeHash of a scheduler is segment.HashTitle of its name.
func ComputeWeight(nodeHash, keyHash uint64) uint64 {
	return rand.NewPCG(nodeHash, keyHash).Uint64()
}
