package store

import (
	"cmp"
	"slices"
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
	maxPromptWriteSeconds = 0.1
	// A node costs the store time while its state is overdue, or while the goodput would be over minGain times as
	// high without it. Leaving it out repeats every upload in progress, so that happens once it has cost maxLostTime.
	// It is included again after inclusionDuration without such a cost.
	minGain           = 1.5
	maxLostTime       = 7 * stateRefreshInterval
	inclusionDuration = time.Second
	// minSaturatedGain replaces minGain for a node that cannot keep up, since the delay that it causes has no bound.
	minSaturatedGain = 1.05
	// A node gets no publishes while its storepb.NodeLoad.StallSeconds exceeds that of f+1 others by maxExtraStallSeconds.
	maxExtraStallSeconds = 0.5
	// idleBytesPerSecond is the lowest speed, so that all nodes of an idle store are equally fast.
	idleBytesPerSecond = 100e3
	// linkTimeout is the time without a heartbeat response after which status reports the link to a peer.
	linkTimeout = 5 * time.Second
)

// availabilityTracker derives this node's vote on which nodes should get shards.
type availabilityTracker struct {
	current model.Availability
	// isolationTime is the latest time at which this node reached no majority.
	isolationTime time.Time
	// leaderSilence is consensus.Status.LeaderSilence. The states of a leader that cannot receive still arrive.
	leaderSilence time.Duration
	// nodes is indexed by node ID.
	nodes [model.MaxNodeCount + 1]nodeHistory
}

type nodeHistory struct {
	lastState *storepb.NodeState
	// stateAge grows with each vote, so that a pause of this process does not count.
	stateAge time.Duration
	// lostTime is the cost of the node's low speed, from 0 to maxLostTime.
	lostTime time.Duration
}

// updateVote takes own in place of the state that members hold for this node, which is older.
func (t *availabilityTracker) updateVote(
	own *storepb.NodeState, members []transport.Member, replicated *model.State,
) model.Availability {
	var reachable, live, silent, unmeasured model.NodeSet
	for _, member := range members {
		state := member.GetReachableState()
		if uint32(member.ID) == own.Id {
			state = own
		}
		history := &t.nodes[member.ID]
		if history.stateAge += stateRefreshInterval; state != history.lastState {
			history.lastState, history.stateAge = state, 0
		}
		if uint32(member.ID) == own.LeaderId {
			history.stateAge = max(history.stateAge, t.leaderSilence)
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
		if !replicated.GetActiveNodes().Contains(member.ID) || state.DiskLevel == storepb.DiskLevel_DISK_FULL {
			unmeasured |= model.NewNodeSet(member.ID)
		}
	}
	live &^= t.findStalledNodes(live, replicated.GetFaultTolerance())
	if !reachable.HasMajorityOf(replicated.GetMemberSet()) {
		t.isolationTime = time.Now()
	}
	if time.Since(t.isolationTime) < reconnectGracePeriod {
		// The silence of most peers is no evidence against any one of them.
		t.current.Live = live | t.current.Live&^reachable
	} else {
		slow := t.updateSlowNodes(live&^unmeasured, silent, replicated.GetFaultTolerance())
		t.current = model.Availability{Live: live, Slow: slow &^ unmeasured}
	}
	return t.current
}

// classifyLinks returns the members that were reachable at the last updateVote, and those that had not been for linkTimeout.
func (t *availabilityTracker) classifyLinks(members model.NodeSet) (reachable, unreachable model.NodeSet) {
	for _, node := range members.ListIDs() {
		if history := t.nodes[node]; history.lastState != nil {
			reachable |= model.NewNodeSet(node)
		} else if history.stateAge >= linkTimeout {
			unreachable |= model.NewNodeSet(node)
		}
	}
	return reachable, unreachable
}

// findStalledNodes finds what speeds cannot show: an idle node is as slow as one whose disk hangs.
func (t *availabilityTracker) findStalledNodes(live model.NodeSet, faultTolerance int) (stalled model.NodeSet) {
	getStall := func(node model.NodeID) float32 { return t.nodes[node].lastState.GetLoad().GetStallSeconds() }
	nodes := live.ListIDs()
	slices.SortFunc(nodes, func(left, right model.NodeID) int { return cmp.Compare(getStall(left), getStall(right)) })
	for _, node := range nodes[min(faultTolerance, len(nodes)):] {
		if getStall(node)-getStall(nodes[faultTolerance]) > maxExtraStallSeconds {
			stalled |= model.NewNodeSet(node)
		}
	}
	return stalled
}

// updateSlowNodes returns the slow nodes. A node that is neither in measured nor in silent keeps its lostTime.
func (t *availabilityTracker) updateSlowNodes(measured, silent model.NodeSet, faultTolerance int) model.NodeSet {
	// The queue of a slow link makes its node silent at times. It must show its speed before it is flooded again.
	slow := t.current.Slow | silent
	for _, node := range silent.ListIDs() {
		t.nodes[node].lostTime = maxLostTime
	}
	var speeds []placement.NodeSpeed
	var stateAges []time.Duration
	for _, node := range measured.ListIDs() {
		speeds, stateAges = append(speeds, t.estimateSpeed(node)), append(stateAges, t.nodes[node].stateAge)
	}
	slices.Sort(stateAges)
	slower, gain := placement.FindSlowNodes(speeds, faultTolerance, minGain)
	limiting, limitingGain := placement.FindSlowNodes(speeds, faultTolerance, minSaturatedGain)
	for _, node := range measured.ListIDs() {
		history := &t.nodes[node]
		lostRatio := -float64(maxLostTime) / float64(inclusionDuration)
		if slower.Contains(node) {
			lostRatio = 1 - (minGain*minGain)/(gain*gain) // A gain of 1.6 acts after 2.3 s, and one of 3 after 0.4 s.
		}
		if limiting.Contains(node) && t.isSaturated(node) {
			lostRatio = max(lostRatio, 1-1/min(limitingGain, minGain))
		}
		history.lostTime = max(history.lostTime+time.Duration(lostRatio*float64(stateRefreshInterval)), 0)
		// A commit needs f+1 nodes, so a delay that one of the first f+1 has too is congestion.
		overdueTime := max(history.stateAge-stateAges[min(faultTolerance, len(stateAges)-1)], 0)
		if history.lostTime+overdueTime >= maxLostTime {
			history.lostTime, slow = maxLostTime, slow|model.NewNodeSet(node)
		} else if history.lostTime == 0 {
			slow &^= model.NewNodeSet(node)
		}
	}
	return slow
}

// isSaturated reports whether writes queue at node. Uploads cancel those of a node that is left out, so its queue stays short.
func (t *availabilityTracker) isSaturated(node model.NodeID) bool {
	load := t.nodes[node].lastState.GetLoad()
	return float64(load.GetQueueSeconds()) > model.SaturationDelay.Seconds() ||
		(t.current.Slow.Contains(node) && load.GetWriteSeconds() > maxPromptWriteSeconds)
}

// estimateSpeed counts what all nodes receive for the consensus toward the leader, whose link carries it.
func (t *availabilityTracker) estimateSpeed(node model.NodeID) placement.NodeSpeed {
	state := t.nodes[node].lastState
	bytesPerSecond := state.GetLoad().GetSpeedBytesPerSecond()
	for _, receiver := range t.nodes {
		if receiver.lastState == state || state.LeaderId == state.Id {
			bytesPerSecond += receiver.lastState.GetLoad().GetConsensusBytesPerSecond()
		}
	}
	// Uploads cancel their writes to a slow node, so those look short.
	isDelaying := state.GetLoad().GetWriteSeconds() > maxPromptWriteSeconds || t.nodes[node].lostTime > 0
	return placement.NodeSpeed{Node: node, BytesPerSecond: max(float64(bytesPerSecond), idleBytesPerSecond), IsDelaying: isDelaying}
}
