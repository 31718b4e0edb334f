package replica

import (
	"errors"
	"fmt"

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
	return r.getConfiguredNodes() | r.state.GetMemberSet() | r.Storage.Log.GetMetadata().GetAddedNodes()
}

func (r *Replica) isReachable(id model.NodeID) bool {
	return id == r.ID || r.tick-r.peers[id].lastMessageTick < silenceTicks
}

// DeclareLost records that the process of a node is not running, and calls
// onDurable once that is on disk. A poll skips a node that all other nodes have
// declared lost. Any message from the node withdraws the declaration.
func (r *Replica) DeclareLost(id model.NodeID, onDurable func()) error {
	known, members := r.getKnownNodes(), r.state.GetMemberSet()
	if r.recovery != nil {
		known |= r.recovery.getPolledNodes()
	}
	for _, peer := range r.peers {
		known |= model.NodeSet(peer.poll.GetPoll().GetPolledNodes())
	}
	if members == 0 {
		members = known
	}
	lost := r.writer.next.HardState.Lost | model.NewNodeSet(id)
	switch {
	case !known.Contains(id):
		return fmt.Errorf("store node %d is not one of the nodes %v", id, known.ListIDs())
	case r.isReachable(id):
		return fmt.Errorf("store node %d was running within the last second; stop it before declaring it lost", id)
	case !(members &^ lost).HasMajorityOf(members):
		return fmt.Errorf("store nodes %v cannot all be lost, because the rest of %v is not a majority",
			lost.ListIDs(), members.ListIDs())
	}
	r.writer.next.HardState.Lost = lost
	r.writer.addCallback(onDurable)
	return nil
}

// ProposeMember proposes to add a node, if it has copied the index. The caller
// repeats the call until the node is in the index's State. The entry is also
// the new node's barrier, so the node can vote as soon as the quorum grows.
func (r *Replica) ProposeMember(id model.NodeID, address string) error {
	peer := r.peers[id]
	switch {
	case r.state.GetMemberSet().Contains(id):
	case r.tick-peer.pollTick >= silenceTicks:
		return fmt.Errorf("store node %d has not contacted node %d: %w", id, r.ID, ErrNotPolling)
	case peer.poll.GetAddress() != address:
		return fmt.Errorf("store node %d has the address %q in its --peers, not %q", id, peer.poll.GetAddress(), address)
	case r.voter != nil && peer.poll.GetClusterId() != 0 &&
		peer.poll.GetPoll().GetCommitIndex()+maxJoinLagEntries >= r.state.AppliedIndex:
		_ = r.voter.raft.ProposeConfChange(newConfChange(getProcess(peer.poll))) // The caller repeats a dropped proposal.
	}
	return nil
}
