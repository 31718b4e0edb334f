package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	heartbeatTicks = ticksPerSecond / 20
	// leaderTimeoutTicks of silence make a follower grant pre-votes. A leader is
	// replaced only if a majority has missed it for this long.
	leaderTimeoutTicks = ticksPerSecond / 2
	// maxOverdueTicks is half of that time, less the interval at which a leader reports measureOverdueTicks.
	maxOverdueTicks = leaderTimeoutTicks/2 - heartbeatTicks
	// campaignStepTicks exceeds an election's two round trips and two syncs.
	campaignStepTicks  = 3
	campaignRetryTicks = ticksPerSecond / 5
	// yieldTicks exceeds the four messages that follow a pre-vote, on links that queue each for 50 ms.
	yieldTicks = ticksPerSecond * 3 / 10
	// maxCampaignBackoff limits the doubling of the timeout after failed elections,
	// which lets elections finish on disks that take seconds to sync a vote.
	maxCampaignBackoff = 5
	// slowWriteTicks is the duration of a log write after which a leader transfers leadership.
	slowWriteTicks = ticksPerSecond / 4
	// stallFactor times the duration of the previous write tells a stall from disks that are all slow.
	stallFactor = 4
)

// electionTimer replaces Raft's own, which draws from crypto/rand and spreads
// timeouts over [T, 2T). Only a leader's RawNode is ticked.
type electionTimer struct {
	leader model.NodeID
	// suspect is the latest leader that this node has given up on.
	suspect model.NodeID
	// contactTick is the time of the last message from the leader, less the overdueTicks in it.
	contactTick, overdueTicks int
	campaignTick              int
	// unansweredTick is the time of the leader's oldest message since which it has not heard a majority.
	unansweredTick int
	// electionCount is the number of candidacies and votes since there was a leader.
	electionCount int
	// rivals are the nodes to which this node has yielded since its own last campaign.
	rivals model.NodeSet
	// predecessors are the nodes whose delays campaignTick includes. Those of the disconnected ones are skipped.
	predecessors, disconnected model.NodeSet
	// preVotes holds the grants that have arrived since this node's last campaign.
	preVotes []*raftpb.Message
}

// ReportDisconnect states that the connection from a peer has closed, as it does
// when the process is killed. It starts an election without the leader timeout.
func (r *Replica) ReportDisconnect(id model.NodeID) {
	if id > model.MaxNodeCount || id == r.ID {
		return
	}
	if r.peers[id].isDisconnected = true; r.voter == nil {
		return
	}
	if r.voter.election.disconnected |= model.NewNodeSet(id); r.voter.getLeader() == id {
		r.voter.suspectLeader()
	}
}

// Drain makes the replica hand over leadership and stop campaigning.
func (r *Replica) Drain() { r.isDraining = true }

// suspectLeader gives each follower its own campaign delay, in the order of IDs after
// the old leader. With f nodes down every vote is needed, so two candidates both fail.
func (v *voter) suspectLeader() {
	ids := v.state.GetMemberSet().ListIDs()
	ownIndex := slices.Index(ids, v.ID) + len(ids)
	rank := (ownIndex - slices.Index(ids, v.getLeader())) % len(ids)
	v.election.campaignTick, v.election.predecessors = v.tick+rank*campaignStepTicks, 0
	for distance := range rank {
		v.election.predecessors |= model.NewNodeSet(ids[(ownIndex-1-distance)%len(ids)])
	}
	v.election.suspect = v.getLeader()
	_ = v.raft.ForgetLeader() // Always nil.
}

// arbitratePreVote decides whether this node yields to the sender. On busy links, messages take longer than
// a campaign delay, so campaigns overlap. The longer log wins, and then the lower ID. The winner grants the pre-vote too:
// its own request precedes that answer on the stream, so the sender has yielded by then, whatever the delay. A node yields
// to each only once between its own campaigns, so a rival that cannot win does not block the election.
// It does not yield to the failed leader, which may be unable to receive votes.
func (v *voter) arbitratePreVote(request *raftpb.Message) {
	if model.NodeID(request.GetFrom()) == v.getLeader() && request.GetTerm() > v.raft.BasicStatus().GetTerm() {
		v.suspectLeader() // It has stepped down.
	} else if v.getLeader() != 0 && v.election.overdueTicks >= maxOverdueTicks {
		v.suspectLeader() // A refusal would cost the candidate a second campaign.
	}
	order := raftlog.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}.Compare(v.Storage.Log.GetMetadata().Last)
	if v.getLeader() != 0 || order < 0 || model.NodeID(request.GetFrom()) == v.election.suspect {
		return
	}
	if order == 0 && v.isCollectingPreVotes() && model.NodeID(request.GetFrom()) > v.ID {
		return
	}
	if rival := model.NodeID(request.GetFrom()); !v.election.rivals.Contains(rival) {
		v.election.rivals, v.election.predecessors = v.election.rivals|model.NewNodeSet(rival), 0
		v.election.campaignTick = max(v.election.campaignTick, v.tick+yieldTicks+int(v.ID)*campaignStepTicks)
	}
}

func (v *voter) postponeCampaign() {
	minTicks := campaignRetryTicks << min(max(v.election.electionCount-1, 0), maxCampaignBackoff)
	if v.election.electionCount > 0 {
		minTicks = max(minTicks, yieldTicks)
	}
	v.election.campaignTick, v.election.predecessors = v.tick+minTicks+v.Random.IntN(minTicks), 0
}

func (v *voter) advanceElection() {
	skippedTicks := (v.election.predecessors & v.election.disconnected).Len() * campaignStepTicks
	switch {
	case v.getLeader() != 0:
		if v.tick-v.election.contactTick >= leaderTimeoutTicks {
			v.suspectLeader()
		}
	case v.writer.isBusy: // A vote is not sent until it is durable.
		v.election.campaignTick++
	case v.tick+skippedTicks >= v.election.campaignTick && !v.isDraining:
		v.startCampaign()
	}
}

func (v *voter) isCollectingPreVotes() bool {
	return v.raft.BasicStatus().RaftState == raft.StatePreCandidate && v.election.rivals == 0
}

// startCampaign counts the pre-votes of the previous campaign again. Raft discards them,
// so a candidate that needs a node with a round trip above campaignRetryTicks would start over each time.
func (v *voter) startCampaign() {
	preVotes := v.election.preVotes
	if !v.isCollectingPreVotes() {
		preVotes = nil
	}
	_ = v.raft.Campaign() // Always nil.
	for _, preVote := range preVotes {
		_ = v.raft.Step(preVote) // A response cannot be refused.
	}
	v.election.rivals, v.election.preVotes = 0, nil
	v.postponeCampaign()
}

// measureOverdueTicks is called for each Raft message. It returns the time for which a leader has heard no majority.
// Followers count it as silence, so they replace a leader that cannot receive as soon as one that cannot send.
func (v *voter) measureOverdueTicks() int {
	if v.election.leader != v.ID {
		return 0
	}
	answered := model.NewNodeSet(v.ID)
	for _, member := range v.state.Members {
		if v.peers[member.ID].lastMessageTick >= v.election.unansweredTick {
			answered |= model.NewNodeSet(member.ID)
		}
	}
	if answered.HasMajorityOf(v.state.GetMemberSet()) {
		v.election.unansweredTick = v.tick
	}
	return v.tick - v.election.unansweredTick
}

func (v *voter) observeMessage(message *raftpb.Message, overdueTicks int) {
	v.election.disconnected &^= model.NewNodeSet(model.NodeID(message.GetFrom()))
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if model.NodeID(message.GetFrom()) == v.election.leader {
			v.election.contactTick = max(v.election.contactTick, v.tick-overdueTicks)
			v.election.overdueTicks = overdueTicks
		}
	case raftpb.MsgPreVoteResp:
		if !message.GetReject() && v.isCollectingPreVotes() {
			v.election.preVotes = append(v.election.preVotes, message)
		}
	case raftpb.MsgVote:
		if v.raft.BasicStatus().GetVote() == message.GetFrom() {
			v.election.electionCount++
			v.postponeCampaign()
		}
	default:
	}
}

func (v *voter) observeSoftState(softState *raft.SoftState) {
	if softState.RaftState == raft.StateCandidate {
		v.election.electionCount++
		v.postponeCampaign()
	}
	if leader := model.NodeID(softState.Lead); leader != v.election.leader {
		v.Logger.Info("store leader changed", "leader", leader, "term", v.raft.BasicStatus().GetTerm())
		v.election.leader, v.election.contactTick, v.election.overdueTicks = leader, v.tick, 0
		if leader != 0 {
			v.election.electionCount, v.election.rivals = 0, 0
		}
	}
}

// isLeaderStalled reports whether followers have synced entries for which this leader's disk is still stalled.
// One follower suffices after a longer time, because the leader may be cut off from the rest of their majority,
// unless so many nodes are down that a successor would need this disk too.
func (v *voter) isLeaderStalled() bool {
	writeTicks, syncedIndex := v.tick-v.writer.startTick, v.Storage.Log.GetMetadata().Last.Index
	if !v.writer.isBusy || writeTicks < slowWriteTicks {
		return false
	}
	followerIndex := v.raft.BasicStatus().GetCommit()
	members := v.state.GetMemberSet()
	others := members &^ model.NewNodeSet(v.ID) &^ v.Environment.GetDownNodes()
	if writeTicks >= max(leaderTimeoutTicks, stallFactor*v.writer.lastWriteTicks) && others.HasMajorityOf(members) {
		v.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			followerIndex = max(followerIndex, progress.Match)
		})
	}
	return followerIndex > syncedIndex
}

// transferLeadershipIfNeeded acts when the node shuts down or is being removed, or when its disk is stalled.
// A leader that cannot apply hands over only to a node that can, since all may be equally slow.
func (v *voter) transferLeadershipIfNeeded() {
	isLeaving := v.isDraining || v.state.DrainingNodes.Contains(v.ID)
	acceptsAnySuccessor := isLeaving || v.isLeaderStalled()
	if !acceptsAnySuccessor && !v.isApplierStalled() {
		return
	}
	v.transferLeadership(func(id model.NodeID) bool {
		peer := v.peers[id]
		return v.tick-peer.lastMessageTick <= 2*heartbeatTicks && v.tick-peer.pollTick > 2*pollTicks &&
			(acceptsAnySuccessor || peer.appliedIndex >= v.applier.lastIndex)
	})
}

// ReplaceSlowLeader acts if the leader is among the slow nodes of availability. A follower halves its timeout.
//
// The leader hands over to the most current available node. Raft would wait for the successor's
// acknowledgement of the last entry, which on a slow link arrives after the transfer has timed out. So the successor is told
// to campaign at once. If it lacks entries, it loses that election, and another node wins the next.
func (r *Replica) ReplaceSlowLeader(availability model.Availability) {
	v := r.voter
	if v == nil || !availability.Slow.Contains(v.getLeader()) || v.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if v.getLeader() != r.ID && v.tick-v.election.contactTick >= leaderTimeoutTicks/2 {
		v.suspectLeader()
	}
	v.transferLeadership(availability.GetAvailable().Contains)
	if status := v.raft.BasicStatus(); status.LeadTransferee != raft.None {
		v.processReady()
		v.routeMessage(&raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: &status.ID, To: &status.LeadTransferee, Term: new(status.GetTerm()),
		})
	}
}

func (v *voter) transferLeadership(canSucceed func(model.NodeID) bool) {
	if status := v.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
		return
	}
	var successor, successorMatch uint64
	v.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if node := model.NodeID(id); canSucceed(node) && !v.state.DrainingNodes.Contains(node) && progress.Match > successorMatch {
			successor, successorMatch = id, progress.Match
		}
	})
	if successor != raft.None {
		v.raft.TransferLeader(successor)
	}
}
