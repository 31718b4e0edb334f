package placement

import (
	"cmp"
	"slices"

	"github.com/dimora/playhead/internal/store/model"
)

// NodeSpeed is an estimate of the shard bytes per second that a node can store.
type NodeSpeed struct {
	Node           model.NodeID
	BytesPerSecond float64
	// IsDelaying is set if writes to the node take long enough to matter.
	IsDelaying bool
}

// FindSlowNodes returns the nodes without which the store commits minGain times the bytes. Each of w nodes takes 1/k
// of an object, so the goodput is k = w-f times the speed of the slowest.
// gain is the goodput without slow over that with them. It reorders speeds.
func FindSlowNodes(speeds []NodeSpeed, faultTolerance int, minGain float64) (slow model.NodeSet, gain float64) {
	if len(speeds) <= faultTolerance {
		return 0, 1
	}
	slices.SortFunc(speeds, func(left, right NodeSpeed) int { return cmp.Compare(left.BytesPerSecond, right.BytesPerSecond) })
	dataShardCount := len(speeds) - faultTolerance
	fullGoodput := float64(dataShardCount) * speeds[0].BytesPerSecond
	bestGoodput := fullGoodput
	var excluded model.NodeSet
	for count := 1; count < dataShardCount && speeds[count-1].IsDelaying; count++ {
		excluded |= model.NewNodeSet(speeds[count-1].Node)
		if goodput := float64(dataShardCount-count) * speeds[count].BytesPerSecond; goodput > minGain*bestGoodput {
			slow, bestGoodput = excluded, goodput
		}
	}
	return slow, bestGoodput / fullGoodput
}
