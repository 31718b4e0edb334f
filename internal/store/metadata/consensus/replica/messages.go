package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model"
)

// acceptMessage checks the sender's identity and records that it is alive.
func (r *Replica) acceptMessage(message *consensuspb.Message) bool {
	from := getSender(message)
	if message.GetTo() != uint32(r.ID) || message.GetFrom() > model.MaxNodeCount || from == 0 || from == r.ID {
		return false
	}
	notice := message.GetRemovalNotice()
	if notice != nil && (message.GetClusterId() != r.clusterID || r.isFromOtherDeployment(notice)) {
		return false // The address of a removed node may be used for a new store, or for a copy of this one.
	}
	if message.GetRefusal() != nil {
		r.handleRefusal(message)
		return false
	}
	if r.isForeign(message.GetClusterId()) && !r.getKnownNodes().Contains(from) && isLeaderHeartbeat(message) {
		// This node was made a second cluster, from an empty disk and a --peers that predates a growth.
		r.err = fmt.Errorf("%w: it has cluster ID %016x, but this node is a member of cluster %016x, whose leader %d at %s "+
			"is not in --peers; list all members in --peers and start with an empty directory",
			ErrForeignDisk, r.clusterID, message.GetClusterId(), from, message.GetAddress())
	}
	if cause := r.findRefusalCause(message); cause != consensuspb.Refusal_NONE {
		if cause == consensuspb.Refusal_DIVERGED_HISTORY {
			r.recordForeignNode(message)
		}
		if cause == consensuspb.Refusal_UNVERIFIED_HISTORY {
			r.pollAgainIfLeaderless()
		}
		r.sendRefusal(message, cause)
		return false
	}
	if r.rejectFencedMessage(message) {
		return false
	}
	if r.voter != nil {
		r.voter.divergedNodes &^= model.NewNodeSet(from)
		r.unpolledNodes &^= model.NewNodeSet(from)
	}
	r.peers[from].lastMessageTick, r.peers[from].appliedIndex = r.tick, message.GetStateIndex()
	r.peers[from].isDisconnected = false
	r.recordSenderAddress(message)
	isFromMember := message.GetRaft() != nil || (notice != nil && !notice.GetIsReply())
	if r.recovery != nil && (isFromMember || (r.clusterID == 0 && message.GetClusterId() != 0)) {
		r.recovery.callerNodes |= model.NewNodeSet(from)
	}
	r.writer.next.HardState.Lost &^= model.NewNodeSet(from)
	return !r.writer.isBacklogged()
}

func (r *Replica) isForeign(clusterID uint64) bool {
	return clusterID != 0 && r.clusterID != 0 && clusterID != r.clusterID
}

func getPosition(message *consensuspb.Message) model.Position {
	return model.Position{AppliedIndex: message.GetAppliedIndex(), SpanID: message.GetSpanId()}
}

// getHistory returns that of the index, or that of the log while the index is being rebuilt.
func (r *Replica) getHistory() model.History {
	logged := r.Storage.Log.GetHistory()
	// A rebuild ends at the commit index. Recovering peers would wait for ever to reach a later position.
	logged.AppliedIndex = min(logged.AppliedIndex, r.Storage.Log.GetMetadata().Commit)
	if logged.AppliedIndex > r.state.AppliedIndex && !failpoint.IsActive(failpoint.LogWithoutHistory) {
		return logged
	}
	return r.state.GetHistory()
}

func (r *Replica) findRefusalCause(message *consensuspb.Message) consensuspb.Refusal_Cause {
	from, incarnation := getSender(message), message.GetIncarnation()
	member, _ := r.state.FindMember(from)
	switch {
	case r.isForeign(message.GetClusterId()):
		return consensuspb.Refusal_FOREIGN_CLUSTER
	case r.hasDivergedFrom(message):
		return consensuspb.Refusal_DIVERGED_HISTORY
	case r.isEarlierGeneration(from, message.GetGeneration()):
		return consensuspb.Refusal_EARLIER_GENERATION
	case incarnation > 0 && incarnation < member.Incarnation:
		return consensuspb.Refusal_SUPERSEDED
	case incarnation > 0 && incarnation == member.Incarnation && r.state.LostNodes.Contains(from),
		message.GetRaft() != nil && r.state.RemovedNodes.Contains(from) && message.GetGeneration() == r.state.Generations[from]:
		return consensuspb.Refusal_EXPELLED
	case r.isDuplicate(message):
		return consensuspb.Refusal_DUPLICATE
	case r.isUnverified(message):
		return consensuspb.Refusal_UNVERIFIED_HISTORY
	default:
		return consensuspb.Refusal_NONE
	}
}

func (r *Replica) handleRefusal(message *consensuspb.Message) {
	switch refusal := message.GetRefusal(); {
	case refusal.GetRefusedNonce() != r.nonce:
	case refusal.GetCause() == consensuspb.Refusal_UNDECLARED_COPY:
		r.err = r.Storage.MarkAbandoned()
	case r.hasDivergedFrom(message): // The sender's record of this node is from another history.
		r.recordForeignNode(message)
	case refusal.GetCause() == consensuspb.Refusal_UNVERIFIED_HISTORY:
	case r.incarnation == 0 && r.isUnverified(message):
		r.pollAgainIfLeaderless()
	case refusal.GetCause() == consensuspb.Refusal_EARLIER_GENERATION:
		r.handleGenerationRefusal(message)
	case refusal.GetCause() == consensuspb.Refusal_SUPERSEDED:
		r.err = ErrSuperseded
	case refusal.GetCause() == consensuspb.Refusal_EXPELLED:
		r.err = ErrExpelled
	case refusal.GetCause() == consensuspb.Refusal_DUPLICATE:
		r.handleDuplicateRefusal(message)
	default:
		r.recordForeignNode(message)
	}
}

// recordForeignNode ends the replica once a majority belongs to another cluster or history.
func (r *Replica) recordForeignNode(message *consensuspb.Message) {
	c, from := r.recovery, getSender(message)
	if r.handleDivergedNode(message); r.err != nil {
		return
	} else if c == nil {
		r.voter.recordDivergedMember(message)
		return
	}
	c.foreignNodes, c.replies[from] = c.foreignNodes|model.NewNodeSet(from), nil
	// Peers lacks the members whose removal this node has not applied yet.
	hasLiveMajority := message.GetIncarnation() > 0 && c.foreignNodes.HasMajorityOf(r.state.GetMemberSet())
	// Half of an even number is no majority on either side. The running store stays, and so does a node at its recorded address.
	losesTie := r.isForeign(message.GetClusterId()) && (message.GetIncarnation() > 0 || r.hasMoved()) &&
		!(r.getConfiguredNodes() &^ c.foreignNodes).HasMajorityOf(r.getConfiguredNodes())
	switch {
	case !c.foreignNodes.HasMajorityOf(r.getConfiguredNodes()) && !hasLiveMajority && !losesTie:
	case r.isForeign(message.GetClusterId()):
		r.err = fmt.Errorf("%w: it has cluster ID %016x, but store node %d has %016x; start with this node's own "+
			"directory or an empty one", ErrForeignDisk, r.clusterID, from, message.GetClusterId())
	default:
		r.err = newAbandonedHistoryError(c.foreignNodes)
	}
}

func isLeaderHeartbeat(message *consensuspb.Message) bool {
	var decoded raftpb.Message
	return proto.Unmarshal(message.GetRaft(), &decoded) == nil && decoded.GetType() == raftpb.MsgHeartbeat
}

func getSender(message *consensuspb.Message) model.NodeID { return model.NodeID(message.GetFrom()) }

func (r *Replica) sendMessage(to model.NodeID, message *consensuspb.Message) {
	r.sendToAddress(to, r.getAddress(to), message)
}

func (r *Replica) sendReply(request, reply *consensuspb.Message) {
	r.sendToAddress(getSender(request), request.GetAddress(), reply)
}

func (r *Replica) sendRefusal(refused *consensuspb.Message, cause consensuspb.Refusal_Cause) {
	refusal := &consensuspb.Refusal{RefusedNonce: refused.GetNonce(), Cause: cause}
	r.sendReply(refused, &consensuspb.Message{Body: &consensuspb.Message_Refusal{Refusal: refusal}})
}

func (r *Replica) sendToAddress(to model.NodeID, address string, message *consensuspb.Message) {
	if address == "" {
		return
	}
	message.From, message.To, message.Address = uint32(r.ID), uint32(to), r.Peers[r.ID]
	message.ClusterId, message.Nonce, message.Incarnation = r.clusterID, r.nonce, r.incarnation
	message.Generation = r.getGeneration()
	r.addHistoryFields(message)
	message.SyncedCommit, message.StableIndex = r.Storage.Log.GetMetadata().Commit, r.stability.index
	r.addEpochFields(message)
	r.Environment.Send(address, message)
}
