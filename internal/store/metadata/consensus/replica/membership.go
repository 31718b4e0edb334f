package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// maxJoinLagEntries is how far a new node may be behind when it becomes a voter.
const maxJoinLagEntries = 2048

// ErrNotPolling means that the node to be added has not contacted this node.
var ErrNotPolling = errors.New("start it first, with an empty data directory and with --peers naming itself and the members")

func (r *Replica) getConfiguredNodes() (nodes model.NodeSet) {
	for id := range r.Peers {
		nodes |= model.NewNodeSet(id)
	}
	return nodes
}

// getKnownNodes returns every node that is or may be a member.
func (r *Replica) getKnownNodes() model.NodeSet {
	return (r.getConfiguredNodes() | r.state.GetMemberSet() | r.Storage.Log.GetMetadata().GetAddedNodes()) &^ r.state.RemovedNodes
}

func (r *Replica) isReachable(id model.NodeID) bool {
	return id == r.ID || r.tick-r.peers[id].lastMessageTick < silenceTicks
}

// GetTick returns the replica's clock.
func (r *Replica) GetTick() int { return r.tick }

// ProposeMember proposes to add a node, if it has copied the index and has polled after requestTick. The caller
// repeats the call until the node is in the index's State. The entry is also
// the new node's barrier, so the node can vote as soon as the quorum grows.
func (r *Replica) ProposeMember(id model.NodeID, address string, requestTick int) error {
	peer, isRemoved, generation := r.peers[id], r.state.RemovedNodes.Contains(id), r.state.Generations[id]
	isReleased := !isRemoved && (peer.poll.GetPoll().GetMinSyncedCommit() >= generation ||
		failpoint.IsActive(failpoint.AdditionBeforeRelease))
	downMembers := r.Environment.GetDownNodes() & r.state.GetMemberSet() &^ r.state.LostNodes
	switch {
	case r.state.GetMemberSet().Contains(id):
	case r.tick-peer.pollTick >= silenceTicks:
		return fmt.Errorf("store node %d has not contacted node %d: %w", id, r.ID, ErrNotPolling)
	case isRemoved && !peer.poll.GetPoll().GetIsBlank():
		return fmt.Errorf("store node %d runs on the directory of a removed node: %w", id, ErrNotPolling)
	case peer.poll.GetAddress() != address:
		return fmt.Errorf("store node %d has the address %q in its --peers, not %q", id, peer.poll.GetAddress(), address)
	case !isReleased && downMembers != 0:
		return fmt.Errorf("store node %d has the ID of a removed node, which all members must release; %s",
			id, r.explainMissingNodes(downMembers))
	case r.voter == nil || peer.pollTick <= requestTick || peer.poll.GetClusterId() == 0:
	case isRemoved: // The caller repeats a dropped proposal.
		_ = r.voter.raft.Propose(encodePayload(batchID{}, index.ReleaseID{Node: id, Generation: generation}))
	case isReleased && !r.isEarlierGeneration(id, peer.poll.GetGeneration()) &&
		peer.poll.GetPoll().GetCommitIndex()+maxJoinLagEntries >= r.state.AppliedIndex:
		_ = r.voter.raft.ProposeConfChange(newConfChange(getProcess(peer.poll)))
	}
	return nil
}

// ListAddresses returns the address of each node that this node knows, member or not. An unknown address is empty.
func (r *Replica) ListAddresses() map[model.NodeID]string {
	addresses := map[model.NodeID]string{}
	for _, id := range (r.getAwaitedNodes() &^ r.state.RemovedNodes).ListIDs() {
		addresses[id] = r.getAddress(id)
	}
	return addresses
}

// proposeMemberStates commits this node's declarations, and on the leader the removal of a
// drained member. Each call repeats the proposals that have not taken effect.
func (v *voter) proposeMemberStates() {
	for _, member := range v.state.Members {
		if (v.writer.next.HardState.Lost &^ v.state.LostNodes).Contains(member.ID) {
			_ = v.raft.Propose(encodePayload(batchID{}, index.DeclareLost{Node: member.ID, Incarnation: member.Incarnation}))
		}
	}
	if !v.isLeader() || !v.state.IsRepaired() || v.state.IsDrainSuspended {
		return
	}
	// Lost nodes go first, because the quorum may need the others until then.
	drained := cmp.Or(v.state.DrainingNodes&v.state.LostNodes, v.state.DrainingNodes&^model.NewNodeSet(v.ID))
	if drained != 0 {
		_ = v.raft.ProposeConfChange(newRemoval(drained.ListIDs()[0]))
	}
}
