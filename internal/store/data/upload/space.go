package upload

import (
	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
)

// updateSpaceWait makes a publish keep its code and wait for full nodes while the store moves objects to its cold tier.
// Leaving them out would abandon shards, and those would fill the space that the moves free. See journal/cold-tier.md.
//
// A full minority beside nodes with space has a fault of its own, and is left out.
func (u *Upload) updateSpaceWait(policy *placement.Policy, view *transport.View) {
	u.awaitedForSpace, u.retriedIfFull = 0, 0
	switch {
	case u.object.Priority == storepb.Priority_REPAIR || !view.HasWritableColdTier:
	case policy.NearlyFull.HasMajorityOf(policy.Active & view.Live):
		excluded := policy.Full & findFilledMinority(u.writer.Pool.GetMembers(), policy.FaultTolerance)
		u.awaitedForSpace, u.retriedIfFull, policy.Full = policy.Full&^excluded, policy.Active&^excluded, excluded
	default:
		u.retriedIfFull = policy.Active &^ policy.Full // Their reports lag.
	}
}

// findFilledMinority returns the nodes that other files have filled, so that moves may never give them space: those with
// no free byte and under half of the largest capacity. It returns none if there are more than faultTolerance.
func findFilledMinority(members []transport.Member, faultTolerance int) (nodes model.NodeSet) {
	var maxCapacityBytes int64
	for _, member := range members {
		maxCapacityBytes = max(maxCapacityBytes, member.GetState().GetCapacityBytes())
	}
	for _, member := range members {
		if state := member.GetState(); state != nil && state.CapacityBytes <= min(state.ShardBytes, maxCapacityBytes/2) {
			nodes |= model.NewNodeSet(member.ID)
		}
	}
	if nodes.Len() > faultTolerance {
		return 0
	}
	return nodes
}
