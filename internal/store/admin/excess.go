package admin

import (
	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

// retentionMarginPercent is freed beyond the target, so that a steady ingest causes few rounds.
const retentionMarginPercent = 1

// spaceExcess tracks what the nodes must free for the retention policy.
type spaceExcess struct {
	// nodeBytes holds the excess of each member that is neither lost nor draining. It is 0 if the node's usage is unknown.
	nodeBytes map[model.NodeID]int64
	// requiredCount nodes, f+1 after all drains, must have no excess. So a minority with small or full disks causes no purge.
	requiredCount int
}

// computeExcess takes the shard bytes of the nodes whose usage is known.
func computeExcess(policy *storepb.RetentionPolicy, members []transport.Member, usedBytes map[model.NodeID]int64) spaceExcess {
	excess := spaceExcess{nodeBytes: map[model.NodeID]int64{}}
	var remaining model.NodeSet
	for _, member := range members {
		if member.IsDraining {
			continue
		}
		if remaining |= model.NewNodeSet(member.ID); member.IsLost {
			continue
		}
		onePercent := member.GetReachableState().GetCapacityBytes() / 100
		excessBytes := usedBytes[member.ID] - onePercent*(100-int64(policy.MinFreePercent))
		if excess.nodeBytes[member.ID] = 0; policy.MinFreePercent > 0 && onePercent > 0 && excessBytes > 0 {
			excess.nodeBytes[member.ID] = excessBytes + onePercent*retentionMarginPercent
		}
	}
	excess.requiredCount = min(remaining.GetFaultTolerance()+1, len(excess.nodeBytes))
	return excess
}

func (e spaceExcess) needsPurge() bool {
	spaciousCount := 0
	for _, excessBytes := range e.nodeBytes {
		if excessBytes <= 0 {
			spaciousCount++
		}
	}
	return spaciousCount < e.requiredCount
}

func (e spaceExcess) subtractTitle(title *storepb.TitleUsage) {
	for id := range e.nodeBytes {
		e.nodeBytes[id] -= getSettledBytes(title.SettledNodeBytes, id)
	}
}

func getSettledBytes(nodeBytes []int64, id model.NodeID) int64 {
	if int(id) >= len(nodeBytes) {
		return 0
	}
	return nodeBytes[id]
}

// LacksFreeSpace reports whether the last heartbeats of members show less free space than policy requires.
func LacksFreeSpace(policy *storepb.RetentionPolicy, members []transport.Member) bool {
	usedBytes := map[model.NodeID]int64{}
	for _, member := range members {
		usedBytes[member.ID] = member.GetReachableState().GetShardBytes()
	}
	return computeExcess(policy, members, usedBytes).needsPurge()
}

// limitToSettledUsage lowers the used bytes of member to what all titles need there. The rest is freed without a purge, by a
// recode or by reclamation. It counts only on a full node, which has no space for a recode, and outside membership changes.
func (c *Client) limitToSettledUsage(member transport.Member, usage *storepb.WaitReclaimedResponse) int64 {
	isStable := c.pool.GetNewestState().GetIsRepaired() && c.pool.GetMembership().DrainingNodes == 0
	if isStable && member.GetReachableState().GetDiskLevel() == storepb.DiskLevel_DISK_FULL {
		return usage.ShardBytes
	}
	return min(usage.ShardBytes, getSettledBytes(usage.SettledNodeBytes, member.ID))
}
