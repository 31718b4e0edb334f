package store

import (
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
)

const (
	// reconnectGracePeriod is the time that the remaining peers get to reconnect once a majority has.
	reconnectGracePeriod = time.Second
	// maxPromptWriteSeconds is the duration of shard writes up to which no node counts as slow.
	maxPromptWriteSeconds = 0.25
	// idleBytesPerSecond is added to each speed, so that all nodes of an idle store are equally fast.
	idleBytesPerSecond = 100e3
)

// availabilityTracker derives this node's vote on which nodes should get shards.
type availabilityTracker struct {
	current model.Availability
	// isolationTime is the latest time at which this node reached no majority.
	isolationTime time.Time
}

// updateVote takes own in place of the state that members hold for this node, which is older.
func (t *availabilityTracker) updateVote(
	own *storepb.NodeState, members []transport.Member, replicated *model.State,
) model.Availability {
	var reachable, live model.NodeSet
	var speeds []placement.NodeSpeed
	for _, member := range members {
		state := member.GetReachableState()
		if uint32(member.ID) == own.Id {
			state = own
		}
		if state != nil {
			reachable |= model.NewNodeSet(member.ID)
		}
		// The receipts of a node that lags behind an abort are stale. The abort itself may be newer than state.
		if !state.GetAcceptsShards() || state.AppliedIndex+1 < replicated.AbortIndex {
			continue
		}
		live |= model.NewNodeSet(member.ID)
		if replicated.GetActiveNodes().Contains(member.ID) && state.DiskLevel != storepb.DiskLevel_DISK_FULL {
			speeds = append(speeds, t.estimateSpeed(member.ID, state.Load))
		}
	}
	if !reachable.HasMajorityOf(replicated.GetMemberSet()) {
		t.isolationTime = time.Now()
	}
	if time.Since(t.isolationTime) < reconnectGracePeriod {
		// The silence of most peers is no evidence against any one of them.
		t.current.Live = live | t.current.Live&^reachable
	} else {
		t.current = model.Availability{Live: live, Slow: placement.FindSlowNodes(speeds, replicated.GetFaultTolerance())}
	}
	return t.current
}

// estimateSpeed uses that under processor sharing, the speed of one write equals the spare capacity.
func (t *availabilityTracker) estimateSpeed(node model.NodeID, load *storepb.NodeLoad) placement.NodeSpeed {
	return placement.NodeSpeed{
		Node: node, BytesPerSecond: float64(load.GetIngestBytesPerSecond()+load.GetWriteBytesPerSecond()) + idleBytesPerSecond,
		// Uploads cancel their writes to a slow node, so those look short.
		IsDelaying: load.GetWriteSeconds() > maxPromptWriteSeconds || t.current.Slow.Contains(node),
	}
}
