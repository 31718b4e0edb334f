package upload

import (
	"fmt"

	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
)

// updatePlan chooses k and the required nodes. It keeps a code that has receipts for as long as that can complete.
//
// A slow node is assigned a shard that is not required. Its speed is thus still measured, and no publish waits for it.
func (u *Upload) updatePlan(view *transport.View) error {
	policy := u.writer.GetPolicy(u.writer.GetState())
	u.updateSpaceWait(&policy, view)
	available := view.GetAvailable() &^ u.refused
	u.stored &= policy.Active
	dataShardCount, holders := policy.PlanCode(len(u.object.Data), available, u.object.Previous)
	isViable := u.dataShardCount > 1 && u.required&^u.stored&^(available&policy.Active) == 0 &&
		u.required.Len()-policy.FaultTolerance >= u.dataShardCount
	switch {
	case isViable && (u.stored != 0 || dataShardCount <= u.dataShardCount):
		return nil
	case dataShardCount == 1:
		return u.planCopies(policy, view)
	}
	slow := view.Slow & policy.Active &^ policy.Full &^ u.refused
	u.setCode(dataShardCount, erasure.Encode(u.object.Data, dataShardCount, (holders|slow).Len()))
	u.required = holders
	for _, node := range append(placement.OrderByKey(holders.ListIDs(), u.object.Key), slow.ListIDs()...) {
		u.assignShard(node)
	}
	return nil
}

// planCopies requires f+1 nodes: those that have a copy, then the available ones, then the slow ones.
func (u *Upload) planCopies(policy placement.Policy, view *transport.View) error {
	if u.dataShardCount != 1 {
		u.setCode(1, nil)
	}
	u.required = u.stored
	candidates := policy.ListCopyCandidates(u.object.Key, u.object.Previous)
	for _, eligible := range [...]model.NodeSet{view.GetAvailable(), view.Live} {
		for _, node := range candidates {
			if u.required.Len() <= policy.FaultTolerance && (view.Live &^ u.refused).Contains(node) {
				u.assignShard(node)
				u.required |= eligible & model.NewNodeSet(node)
			}
		}
	}
	switch {
	case u.required.Len() > policy.FaultTolerance:
		return nil
	case len(candidates) <= policy.FaultTolerance && policy.Full != 0:
		return model.ErrFull
	default:
		return u.newShortageError(policy.FaultTolerance + 1)
	}
}

func (u *Upload) newShortageError(requiredCount int) error {
	return fmt.Errorf("fewer than %d nodes stored a shard: %s", requiredCount, u.lastFailure)
}

// setCode abandons the calls and receipts of the previous code. Their nodes reclaim the shards.
func (u *Upload) setCode(dataShardCount int, shards [][]byte) {
	u.cancelCalls()
	u.dataShardCount, u.shards, u.assigned, u.required, u.stored = dataShardCount, shards, 0, 0, 0
}

func (u *Upload) assignShard(node model.NodeID) {
	if !u.assigned.Contains(node) {
		u.targets[node].Shard = uint8(u.assigned.Len())
		u.assigned |= model.NewNodeSet(node)
	}
}
