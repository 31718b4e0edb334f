package replica

import (
	"math"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// A backup can predate the removal of its members. Restored, they need no current member for a quorum, and
// the current members need none of them. This file keeps the two sets from running as two stores.

// notifyRemovedNodes makes restored nodes include this one in their poll, and makes them report their history.
func (r *Replica) notifyRemovedNodes() {
	if r.tick%pollTicks == 0 && r.hasReplayed && r.state.GetMemberSet().Contains(r.ID) {
		for _, id := range r.state.RemovedNodes.ListIDs() {
			notice := newRemovalNotice(false)
			notice.GetRemovalNotice().Addresses = r.listMemberAddresses()
			r.sendMessage(id, notice)
		}
	}
}

func (r *Replica) listMemberAddresses() []string {
	addresses := make([]string, model.MaxNodeCount+1)
	for _, id := range (r.state.GetMemberSet() &^ r.state.LostNodes).ListIDs() {
		addresses[id] = r.getAddress(id)
	}
	return addresses
}

// isFromOtherDeployment reports whether the sender of notice has most of the nodes that both know at other addresses. Then
// one side is a copy that runs beside the store, and not a restore of it, although it uses the address of a removed node.
func (r *Replica) isFromOtherDeployment(notice *consensuspb.RemovalNotice) bool {
	balance := 0
	for id, address := range notice.GetAddresses()[:min(len(notice.GetAddresses()), len(r.peers))] {
		switch own := r.getAddress(model.NodeID(id)); {
		case address == "" || own == "" || model.NodeID(id) == r.ID:
		case address == own:
			balance++
		default:
			balance--
		}
	}
	return balance < 0
}

func newRemovalNotice(isReply bool) *consensuspb.Message {
	notice := &consensuspb.RemovalNotice{IsReply: isReply}
	return &consensuspb.Message{Body: &consensuspb.Message_RemovalNotice{RemovalNotice: notice}}
}

// handleDivergedNode ends one side for good if a node that this one has removed has committed a start in another
// history. That is this node if an operator has declared the restore, and otherwise the other one, if this one runs.
func (r *Replica) handleDivergedNode(message *consensuspb.Message) {
	if r.isForeign(message.GetClusterId()) {
		return
	}
	isDeclared := !r.state.Epochs.Contains(segment.Epoch(message.GetDeclaredEpoch()))
	if isDeclared && r.wasAddedAfterBackupOf(message) {
		r.err = r.Storage.MarkAbandoned()
	}
	if !r.state.RemovedNodes.Contains(getSender(message)) {
		return
	}
	switch r.divergenceTick = r.tick; {
	case message.GetIncarnation() == 0:
	case isDeclared:
		r.err = r.Storage.MarkAbandoned()
	case r.incarnation > 0:
		r.sendRefusal(message, consensuspb.Refusal_UNDECLARED_COPY)
	}
}

// wasAddedAfterBackupOf reports whether the diverged sender runs without knowing this node, which still relies on it.
// The added nodes can be a quorum, so no majority would refuse them. Restored nodes rely on no node that missed the restore.
func (r *Replica) wasAddedAfterBackupOf(message *consensuspb.Message) bool {
	sender, isMember := r.state.FindMember(getSender(message))
	return isMember && sender.Address == message.GetAddress() &&
		!(r.state.LostNodes | r.writer.next.HardState.Lost).Contains(sender.ID) &&
		r.incarnation > 0 && message.GetIncarnation() > 0 && message.GetReceiverNonce() == 0 &&
		!failpoint.IsActive(failpoint.AddedQuorumIgnoresRestore)
}

// mayHaveMissedRestore reports whether nodes that the poll skips, as removed or lost, may be the store again.
// They have silenceTicks to answer, unless getAwaitedRemovedNodes lists them.
func (c *recovery) mayHaveMissedRestore() bool {
	silentLost := c.writer.next.HardState.Lost &^ c.getRepliers()
	hasSilentNodes := c.getSilentRemovedNodes() != 0 || silentLost.HasMajorityOf(c.getConfiguredNodes())
	return c.getAwaitedRemovedNodes() != 0 || (hasSilentNodes && c.tick-max(firstTick, c.divergenceTick) < silenceTicks)
}

// withholdsDataFrom reports whether the sender of request is blank, and this node's history may have been undone.
// The sender would keep the copy after this node has exited, and may be unable to reach a node that refuses it.
func (r *Replica) withholdsDataFrom(request *consensuspb.Message) bool {
	return request.GetGeneration() == math.MaxUint64 && r.recovery != nil && r.recovery.mayHaveMissedRestore() &&
		!failpoint.IsActive(failpoint.UnconfirmedNodeFillsDisk)
}

// getAwaitedRemovedNodes returns the silent removed nodes in Peers, if they are at least half of it. No timeout
// can tell whether they are gone or unreachable, so the operator confirms the former by deleting them from Peers.
func (c *recovery) getAwaitedRemovedNodes() model.NodeSet {
	if silent := c.getSilentRemovedNodes() & c.getConfiguredNodes(); 2*silent.Len() >= len(c.Peers) {
		return silent
	}
	return 0
}

// getSilentRemovedNodes returns none if the store is running, because its members are notifying the removed nodes.
func (c *recovery) getSilentRemovedNodes() model.NodeSet {
	if c.resumeIndex > 0 || c.selectRepliers(func(reply *pollReply) bool { return reply.hasStarted })&^c.state.RemovedNodes != 0 {
		return 0
	}
	return c.state.RemovedNodes &^ c.getRepliers() &^ model.NewNodeSet(c.ID)
}
