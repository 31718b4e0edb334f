package replica

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// Limits on the entries that a leader holds in memory or has in flight to one follower. Each follower that catches up
// queues maxInflightBytes in the leader's link, ahead of all commits. That still carries 10 MB/s at a round trip of 0.1 s.
const (
	maxUncommittedBytes = 16 << 20
	maxInflightBytes    = 1 << 20
	maxInflightMessages = 1024
	maxAppendBytes      = 64 << 10
)

// voter is the state of a replica that takes part in Raft.
type voter struct {
	*Replica
	raft      *raft.RawNode
	election  electionTimer
	lag       lagMeter
	startTick int
	// divergedNodes have committed their start in another history.
	divergedNodes model.NodeSet
	// acknowledged is the latest position that this node has acknowledged since the leader's last heartbeat.
	acknowledged raftlog.Position
	// barrierTicks holds, by node, the tick before which no further barrier is proposed.
	barrierTicks [model.MaxNodeCount + 1]int
}

// startVoter ends the recovery. The hard state is durable and no job is running.
func (r *Replica) startVoter() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.ID),
		ElectionTick:              leaderTimeoutTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{Log: r.Storage.Log, replica: r},
		Applied:                   r.state.AppliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(min(r.ChunkBytes, maxAppendBytes)),
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		// Raft logs every vote and rejection. processReady logs the changes of leader.
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		r.err = err
		return
	}
	r.recovery, r.voter, r.canRead = nil, &voter{Replica: r, raft: rawNode, startTick: r.tick}, true
	r.voter.suspectLeader()
}

func (v *voter) handleTick() {
	v.updateLag()
	if v.isLeader() {
		v.raft.Tick()
		v.transferLeadershipIfNeeded()
	} else {
		v.advanceElection()
		v.announceBlockedElection()
	}
	if v.NeedsEpoch() && v.isLeader() && v.tick%pollTicks == 0 {
		v.proposeEpoch()
	}
	if v.tick%(2*pollTicks) == 0 {
		v.proposeMemberStates()
	}
	if v.isLeader() && v.incarnation > 0 && !v.state.Series.IsOpen() && v.tick%pollTicks == 0 {
		_ = v.raft.Propose(encodePayload(batchID{}, index.StartSeries{Nonce: generateID(v.Random)})) // A later tick repeats it.
	}
	if v.incarnation == 0 { // The recovery ended by poll.
		self, _ := v.state.FindMember(v.ID)
		v.proposeBarrier(index.Process{Node: v.ID, Nonce: v.nonce, Address: v.Peers[v.ID]}, self.Incarnation)
	}
}

func (v *voter) getLeader() model.NodeID { return model.NodeID(v.raft.BasicStatus().Lead) }

func (v *voter) isLeader() bool { return v.getLeader() == v.ID }

func (v *voter) proposeBarrier(process index.Process, previousIncarnation uint64) {
	member, isMember := v.state.FindMember(process.Node)
	if !isMember || member.Nonce == process.Nonce || member.Incarnation != previousIncarnation || v.NeedsEpoch() {
		return
	}
	barrier := index.StartIncarnation{Process: process, PreviousIncarnation: previousIncarnation}
	if v.tick >= v.barrierTicks[process.Node] && v.raft.Propose(encodePayload(batchID{}, barrier)) == nil {
		v.barrierTicks[process.Node] = v.tick + 4*pollTicks
	}
}

func (v *voter) handleMessage(encoded []byte, overdueTicks int) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		v.Logger.Warn("dropping a malformed Raft message", "error", err)
		return
	}
	// MsgSnap carries no data: it tells the follower to leave Raft and copy the index.
	if snapshotIndex := message.GetSnapshot().GetMetadata().GetIndex(); message.GetType() == raftpb.MsgSnap &&
		snapshotIndex > v.raft.BasicStatus().GetCommit() {
		v.Logger.Info("the leader has compacted entries that this node lacks", "compacted_index", snapshotIndex)
		v.voter, v.recovery = nil, newRecovery(v.Replica, snapshotIndex)
		return
	}
	if model.NodeID(message.GetFrom()) == v.election.suspect && overdueTicks >= maxOverdueTicks {
		return // A leader that cannot receive would end the election of its successor.
	}
	if message.GetType() == raftpb.MsgProp && v.NeedsEpoch() {
		return
	}
	if message.GetType() == raftpb.MsgPreVote {
		v.arbitratePreVote(message)
	}
	if message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() && v.election.rivals != 0 {
		return // This node has yielded, and a second candidate would split the votes.
	}
	if message.GetType() == raftpb.MsgHeartbeat {
		v.acknowledged = raftlog.Position{} // The acknowledgement may have been lost.
	}
	_ = v.raft.Step(message) // Senders repeat dropped proposals and messages.
	v.observeMessage(message, overdueTicks)
}

func (v *voter) processReady() {
	for v.raft.HasReady() {
		ready := v.raft.Ready()
		if ready.SoftState != nil {
			v.observeSoftState(ready.SoftState)
		}
		for _, message := range ready.Messages {
			v.routeMessage(message)
		}
	}
}

func (v *voter) routeMessage(message *raftpb.Message) {
	switch to := message.GetTo(); to {
	case raft.LocalAppendThread:
		if hardState := &v.writer.next.HardState; message.GetTerm() > 0 {
			hardState.Term, hardState.Vote, hardState.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
		}
		v.writer.appendEntries(message.GetEntries())
		v.writer.addCallback(func() { v.routeResponses(message) })
	case raft.LocalApplyThread:
		v.applier.entries = append(v.applier.entries, message.GetEntries()...)
		lastIndex := v.applier.entries[len(v.applier.entries)-1].GetIndex()
		v.applier.callbacks = append(v.applier.callbacks, applyCallback{lastIndex, func() { v.routeResponses(message) }})
		if v.countApplicableEntries(message.GetEntries()) < len(message.GetEntries()) {
			v.writer.isCommitDue = true
		}
	case uint64(v.ID):
		_ = v.raft.Step(message) // A local response cannot be refused.
	default:
		if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
			position := raftlog.Position{Term: message.GetTerm(), Index: message.GetIndex()}
			if position == v.acknowledged {
				return // Raft also acknowledges each new commit index, which would double the leader's input.
			}
			v.acknowledged = position
		}
		v.sendMessage(model.NodeID(to), &consensuspb.Message{
			Body: &consensuspb.Message_Raft{Raft: mustMarshal(message)}, OverdueTicks: uint32(v.measureOverdueTicks()),
		})
		if message.GetType() == raftpb.MsgSnap {
			v.raft.ReportSnapshot(to, raft.SnapshotFinish) // Probe the follower when it next answers a heartbeat.
		}
	}
}

func (v *voter) routeResponses(storageMessage *raftpb.Message) {
	if v.voter != v {
		return // The replica has left Raft since the job started.
	}
	for _, response := range storageMessage.GetResponses() {
		v.routeMessage(response)
	}
}

// raftStorage completes raft.Storage with the membership, which the index holds.
type raftStorage struct {
	*raftlog.Log
	replica *Replica
}

func (s raftStorage) getConfState() *raftpb.ConfState {
	confState := &raftpb.ConfState{}
	for _, member := range s.replica.state.Members {
		confState.Voters = append(confState.Voters, uint64(member.ID))
	}
	return raftpb.EnsureConfState(confState)
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := s.GetMetadata().HardState
	return &raftpb.HardState{Term: &hardState.Term, Vote: &hardState.Vote, Commit: &hardState.Commit}, s.getConfState(), nil
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	compacted := s.GetMetadata().Compacted
	metadata := &raftpb.SnapshotMetadata{Index: &compacted.Index, Term: &compacted.Term, ConfState: s.getConfState()}
	return &raftpb.Snapshot{Metadata: metadata}, nil
}
