package schedulerclient

import "math/rand/v2"

// ComputeShardWeight returns the rendezvous weight of a shard for a title. The
// live shard with the highest weight owns the title. shardHash is
// segment.HashTitle of the shard's name.
func ComputeShardWeight(shardHash, titleHash uint64) uint64 {
	return rand.NewPCG(shardHash, titleHash).Uint64()
}
