package store

import (
	"context"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// reconnectGracePeriod is the time that the remaining peers get to reconnect once a majority has.
	reconnectGracePeriod = time.Second
	// maxPromptWriteSeconds is the duration of shard writes up to which no node counts as slow.
	maxPromptWriteSeconds = 0.15
	// minSlowDuration exceeds the age of a peer's state, so a burst that reaches all nodes makes none of them slow.
	minSlowDuration = 300 * time.Millisecond
	// idleBytesPerSecond is added to each speed, so that all nodes of an idle store are equally fast.
	idleBytesPerSecond = 100e3
)

// availabilityTracker derives this node's vote on which nodes should get shards.
type availabilityTracker struct {
	current model.Availability
	// isolationTime is the latest time at which this node reached no majority.
	isolationTime time.Time
	suspected     model.NodeSet
	// promptTimes holds for each node ID the latest time at which the node was not suspected.
	promptTimes [model.MaxNodeCount + 1]time.Time
}

// updateVote takes own in place of the state that members hold for this node, which is older.
func (t *availabilityTracker) updateVote(
	own *storepb.NodeState, members []transport.Member, replicated *model.State,
) model.Availability {
	var reachable, live, silent model.NodeSet
	var speeds []placement.NodeSpeed
	for _, member := range members {
		state := member.GetReachableState()
		if uint32(member.ID) == own.Id {
			state = own
		}
		if state != nil {
			reachable |= model.NewNodeSet(member.ID)
		} else if member.GetState() != nil {
			silent |= model.NewNodeSet(member.ID)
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
	// The queue of a slow link makes its node silent at times. Such a node must show its speed before it is included again.
	slow := t.confirmSlowNodes(placement.FindSlowNodes(speeds, replicated.GetFaultTolerance()) | silent | t.suspected&^live)
	if !reachable.HasMajorityOf(replicated.GetMemberSet()) {
		t.isolationTime = time.Now()
	}
	if time.Since(t.isolationTime) < reconnectGracePeriod {
		// The silence of most peers is no evidence against any one of them.
		t.current.Live = live | t.current.Live&^reachable
	} else {
		t.current = model.Availability{Live: live, Slow: slow}
	}
	return t.current
}

// confirmSlowNodes returns the nodes that have been suspected for minSlowDuration.
func (t *availabilityTracker) confirmSlowNodes(suspected model.NodeSet) (slow model.NodeSet) {
	t.suspected = suspected
	for id := model.NodeID(1); id <= model.MaxNodeCount; id++ {
		if !suspected.Contains(id) {
			t.promptTimes[id] = time.Now()
		} else if time.Since(t.promptTimes[id]) > minSlowDuration {
			slow |= model.NewNodeSet(id)
		}
	}
	return slow
}

// runLeadershipCheck keeps a slow node from leading, since every commit passes through the leader's link.
func (s *server) runLeadershipCheck(ctx context.Context) {
	for wait.Sleep(ctx, transport.TickInterval) == nil {
		if view := s.writer.Pool.GetView(); view.Slow.Contains(s.config.ID) {
			s.consensus.TransferLeadership(ctx, view.GetAvailable())
		}
	}
}

// estimateSpeed uses that under processor sharing, the speed of one write equals the spare capacity.
func (t *availabilityTracker) estimateSpeed(node model.NodeID, load *storepb.NodeLoad) placement.NodeSpeed {
	return placement.NodeSpeed{
		Node: node, BytesPerSecond: float64(load.GetIngestBytesPerSecond()+load.GetWriteBytesPerSecond()) + idleBytesPerSecond,
		// Uploads cancel their writes to a slow node, so those look short.
		IsDelaying: load.GetWriteSeconds() > maxPromptWriteSeconds || t.suspected.Contains(node),
	}
}
