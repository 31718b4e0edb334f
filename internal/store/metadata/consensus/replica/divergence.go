package replica

import (
	"fmt"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// A process can miss a restore and keep running. Its history is usually the longer one, so the restored nodes cannot
// find its position in theirs. This file keeps its messages from changing them, and makes it exit.

// maxUnverifiedTicks without a leader make a voter poll again, if it has ignored a node that its quorum may need.
const maxUnverifiedTicks = 2 * silenceTicks

// hasDivergedFrom reports whether the sender of message is certain to belong to another history.
func (r *Replica) hasDivergedFrom(message *consensuspb.Message) bool {
	sender := model.EpochPosition{AppliedIndex: message.GetStateIndex()}
	for _, epoch := range message.GetEpochs() {
		sender.Lineage = append(sender.Lineage, segment.Epoch(epoch))
	}
	return r.getHistory().HasDivergedFrom(getPosition(message)) ||
		(r.state.GetEpochPosition().HasDivergedFrom(sender) && !failpoint.IsActive(failpoint.MessageWithoutEpochs))
}

func (r *Replica) addHistoryFields(message *consensuspb.Message) {
	position := r.getHistory().GetPosition()
	receiver, _ := r.state.FindMember(model.NodeID(message.GetTo()))
	message.AppliedIndex, message.SpanId = position.AppliedIndex, position.SpanID
	message.StateIndex, message.ReceiverNonce = r.state.AppliedIndex, receiver.Nonce
	for _, epoch := range r.state.Epochs.Lineage {
		message.Epochs = append(message.Epochs, uint32(epoch))
	}
}

// isUnverified reports whether nothing shows that the sender, which has not visibly diverged, shares this node's history.
//
// A sender that is ahead of a started node has applied that start, unless it belongs to another history or has replaced the node.
// Until its start is committed, a voter knows only the history of the nodes that it has polled.
func (r *Replica) isUnverified(message *consensuspb.Message) bool {
	if r.incarnation > 0 {
		return message.GetStateIndex() > r.state.AppliedIndex && message.GetReceiverNonce() != r.nonce &&
			!failpoint.IsActive(failpoint.StartedNodeTrustsAnySender)
	}
	return r.voter != nil && r.unpolledNodes.Contains(getSender(message)) && message.GetReceiverNonce() != r.nonce &&
		(message.GetPoll() == nil || message.GetAppliedIndex() > r.state.AppliedIndex) &&
		!failpoint.IsActive(failpoint.StartingNodeTrustsAnySender)
}

// pollAgainIfLeaderless follows the refusal of an unverified message. The sender takes part in the next poll.
func (r *Replica) pollAgainIfLeaderless() {
	if v := r.voter; v != nil && r.incarnation == 0 && v.getLeader() == 0 && r.tick-v.startTick >= maxUnverifiedTicks {
		r.voter, r.recovery, r.unpolledNodes = nil, newRecovery(r, 0), 0
	}
}

// recordDivergedMember ends the replica once so many members run in another history that the rest can never commit.
func (v *voter) recordDivergedMember(message *consensuspb.Message) {
	if message.GetIncarnation() == 0 || v.isForeign(message.GetClusterId()) || failpoint.IsActive(failpoint.VoterIgnoresRefusals) {
		return
	}
	v.divergedNodes |= model.NewNodeSet(getSender(message))
	members := v.state.GetMemberSet()
	remaining := members
	for _, id := range v.divergedNodes.ListIDs() {
		if !v.isReachable(id) { // Otherwise the diverged process is not the only one with its ID.
			remaining &^= model.NewNodeSet(id)
		}
	}
	if !remaining.HasMajorityOf(members) && v.getLeader() == 0 {
		v.err = newAbandonedHistoryError(v.divergedNodes)
	}
}

func newAbandonedHistoryError(restored model.NodeSet) error {
	return fmt.Errorf("%w: it holds commits that store nodes %v abandoned in a restore; start with an empty directory",
		ErrForeignDisk, restored.ListIDs())
}

func explainForeignNodes(foreign model.NodeSet) string {
	return fmt.Sprintf("store nodes %v have the data directory of another cluster, or of another history "+
		"after a restore; start the nodes of the unwanted one with empty directories", foreign.ListIDs())
}
