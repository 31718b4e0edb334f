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
	// A node is left out once that has promised minGain times the goodput for minGainDuration, or largeGain times
	// for largeGainDuration. It is included again after inclusionDuration without such a promise.
	minGain, minGainDuration     = 1.5, 3 * time.Second
	largeGain, largeGainDuration = 3, 400 * time.Millisecond
	inclusionDuration            = time.Second
	// idleBytesPerSecond is added to each speed, so that all nodes of an idle store are equally fast.
	idleBytesPerSecond = 100e3
)

// availabilityTracker derives this node's vote on which nodes should get shards.
type availabilityTracker struct {
	current model.Availability
	// isolationTime is the latest time at which this node reached no majority.
	isolationTime time.Time
	// suspicions holds for each node ID the progress from included (0) to left out (1).
	suspicions [model.MaxNodeCount + 1]float64
	// leader is the latest known leader, which replaced another at successionTime.
	leader         model.NodeID
	successionTime time.Time
}

// updateVote takes own in place of the state that members hold for this node, which is older.
func (t *availabilityTracker) updateVote(
	own *storepb.NodeState, members []transport.Member, replicated *model.State,
) model.Availability {
	t.observeLeader(model.NodeID(own.GetLeaderId()))
	var reachable, live, silent, unmeasured model.NodeSet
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
		} else {
			unmeasured |= model.NewNodeSet(member.ID)
		}
	}
	if !reachable.HasMajorityOf(replicated.GetMemberSet()) {
		t.isolationTime = time.Now()
	}
	if time.Since(t.isolationTime) < reconnectGracePeriod {
		// The silence of most peers is no evidence against any one of them.
		t.current.Live = live | t.current.Live&^reachable
	} else {
		t.current = model.Availability{Live: live, Slow: t.updateSuspicions(speeds, silent, replicated.GetFaultTolerance())}
		t.current.Slow &^= unmeasured
	}
	return t.current
}

func (t *availabilityTracker) observeLeader(leader model.NodeID) {
	if leader == 0 || leader == t.leader {
		return
	}
	if t.leader != 0 {
		t.successionTime = time.Now()
	}
	t.leader = leader
}

// updateSuspicions returns the slow nodes. A node that is missing from speeds keeps its suspicion.
func (t *availabilityTracker) updateSuspicions(
	speeds []placement.NodeSpeed, silent model.NodeSet, faultTolerance int,
) model.NodeSet {
	// The queue of a slow link makes its node silent at times. It must show its speed before it is flooded again.
	slow := t.current.Slow | silent
	for _, node := range silent.ListIDs() {
		t.suspicions[node] = 1
	}
	slower := placement.FindSlowNodes(speeds, faultTolerance, minGain)
	farSlower := placement.FindSlowNodes(speeds, faultTolerance, largeGain)
	for _, speed := range speeds {
		duration, suspicion := -inclusionDuration, &t.suspicions[speed.Node]
		// A new leader looks slow while it replicates the commits that have waited for the election.
		isNewLeader := speed.Node == t.leader && time.Since(t.successionTime) < minGainDuration
		if farSlower.Contains(speed.Node) && !isNewLeader {
			duration = largeGainDuration
		} else if slower.Contains(speed.Node) {
			duration = minGainDuration
		}
		switch *suspicion = min(max(*suspicion+float64(stateRefreshInterval)/float64(duration), 0), 1); *suspicion {
		case 0:
			slow &^= model.NewNodeSet(speed.Node)
		case 1:
			slow |= model.NewNodeSet(speed.Node)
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
		IsDelaying: load.GetWriteSeconds() > maxPromptWriteSeconds || t.suspicions[node] > 0,
	}
}
