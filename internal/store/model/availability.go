package model

// Availability says which nodes should get shards.
type Availability struct {
	// Live nodes answer heartbeats and accept shards.
	Live NodeSet
	// Slow nodes are those without which the store commits more bytes.
	Slow NodeSet
}

// GetAvailable returns the nodes whose receipts an upload waits for.
func (a Availability) GetAvailable() NodeSet { return a.Live &^ a.Slow }

// CombineVotes leaves a node out only if more than half of votes do.
func CombineVotes(votes []Availability) (combined Availability) {
	for id := NodeID(1); id <= MaxNodeCount; id++ {
		liveCount, slowCount := 0, 0
		for _, vote := range votes {
			liveCount += (vote.Live & NewNodeSet(id)).Len()
			slowCount += (vote.Slow & NewNodeSet(id)).Len()
		}
		if 2*liveCount >= len(votes) {
			combined.Live |= NewNodeSet(id)
		}
		if 2*slowCount > len(votes) {
			combined.Slow |= NewNodeSet(id)
		}
	}
	return combined
}
