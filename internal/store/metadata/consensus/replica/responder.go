package replica

import (
	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// This file answers recovering peers. A node does so even while it is recovering itself.

func (r *Replica) handlePoll(message *consensuspb.Message) {
	from := getSender(message)
	// The process of a removed node must not hide the one that is to take its ID.
	if peer := &r.peers[from]; !r.state.RemovedNodes.Contains(from) || message.GetPoll().GetIsBlank() ||
		!peer.poll.GetPoll().GetIsBlank() || r.tick-peer.pollTick >= silenceTicks {
		if poll, previous := message.GetPoll(), peer.poll.GetPoll(); previous == nil || poll.GetCommitIndex() >= r.state.AppliedIndex ||
			poll.GetCommitIndex() > previous.GetCommitIndex() || poll.GetCopiedBytes() > previous.GetCopiedBytes() {
			peer.progressTick = r.tick
		}
		peer.poll, peer.pollTick = message, r.tick
	}
	// A poller that is ahead of the leader's index may belong to another history.
	if r.voter != nil && r.voter.isLeader() && message.GetAppliedIndex() <= r.state.AppliedIndex {
		r.voter.raft.ReportUnreachable(uint64(from))
		r.voter.proposeBarrier(getProcess(message), message.GetPoll().GetPreviousIncarnation())
	}
	if failpoint.IsActive(failpoint.PollReplyBeforeSync) {
		r.answerPoll(message)
		return
	}
	// A leader replicates entries before it has synced them. The poller may have
	// acknowledged and then lost those, so the reply must cover them.
	r.writer.addCallback(func() { r.answerPoll(message) })
}

func getProcess(message *consensuspb.Message) index.Process {
	return index.Process{Node: getSender(message), Nonce: message.GetNonce(), Address: message.GetAddress()}
}

func (r *Replica) answerPoll(message *consensuspb.Message) {
	poll, metadata := message.GetPoll(), r.Storage.Log.GetMetadata()
	poller, _ := r.state.FindMember(getSender(message))
	reply := &consensuspb.PollReply{
		PollNonce:          message.GetNonce(),
		Round:              poll.GetRound(),
		Term:               metadata.Term,
		Last:               encodePosition(metadata.Last),
		CommitIndex:        max(metadata.Commit, r.state.AppliedIndex),
		AppliedIndex:       r.state.AppliedIndex,
		CompactedIndex:     metadata.Compacted.Index,
		PollerIncarnation:  poller.Incarnation,
		MemberNodes:        uint32(r.state.GetMemberSet()),
		KnownNodes:         uint32(r.getKnownNodes()),
		LostNodes:          uint32(metadata.Lost),
		CommittedLostNodes: uint32(r.state.LostNodes),
		RemovedNodes:       uint32(r.state.RemovedNodes),
		IsBlank:            metadata.IsBlank,
		Origin:             uint32(r.origin),
		IsLeader:           r.voter != nil && r.voter.isLeader(),
	}
	for id := range r.peers {
		reply.Addresses = append(reply.Addresses, r.getAddress(model.NodeID(id)))
	}
	if poll.GetFetchAfter() != nil && !r.withholdsDataFrom(message) {
		reply.Slice = r.readLogSlice(poll, metadata.Last)
	}
	r.sendReply(message, &consensuspb.Message{Body: &consensuspb.Message_PollReply{PollReply: reply}})
}

func (r *Replica) readLogSlice(poll *consensuspb.Poll, last raftlog.Position) *consensuspb.LogSlice {
	log, previous := r.Storage.Log, decodePosition(poll.GetFetchAfter())
	if !log.Contains(previous) {
		term, err := log.Term(poll.GetCommitIndex())
		if err != nil {
			return &consensuspb.LogSlice{}
		}
		previous = raftlog.Position{Term: term, Index: poll.GetCommitIndex()}
	}
	entries, err := log.Entries(previous.Index+1, last.Index+1, uint64(r.ChunkBytes))
	if err != nil {
		r.err = err
	}
	slice := &consensuspb.LogSlice{Previous: encodePosition(previous)}
	for _, entry := range entries {
		slice.Entries = append(slice.Entries, mustMarshal(entry))
	}
	return slice
}
