package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/model"
)

const maxUnstableTicks = ticksPerSecond / 2

// stability tracks the stable index: the highest commit index that a majority has synced. A voter
// applies only stable commands, so any majority that restarts knows every applied entry as committed.
type stability struct {
	index, announcedIndex uint64
	// syncedCommits is indexed by node ID.
	syncedCommits [model.MaxNodeCount + 1]uint64
}

func (s *stability) observeMessage(message *consensuspb.Message) {
	s.index, s.syncedCommits[getSender(message)] = max(s.index, message.GetStableIndex()), message.GetSyncedCommit()
}

// advanceStableIndex reports a newly synced commit index to the leader, which announces each new stable index.
// While proposals wait, the leader's next entry follows its apply, and carries the stable index like every message.
func (v *voter) advanceStableIndex() {
	s, synced := &v.stability, v.Storage.Log.GetMetadata().Commit
	if leader := v.getLeader(); synced > s.syncedCommits[v.ID] && leader != 0 && leader != v.ID {
		v.sendMessage(leader, &consensuspb.Message{})
	}
	if v.updateStableIndex(); s.index > s.announcedIndex && v.isLeader() && len(v.proposals.waiting) == 0 {
		s.announcedIndex = s.index
		for _, id := range (v.state.GetMemberSet() &^ model.NewNodeSet(v.ID)).ListIDs() {
			v.sendMessage(id, &consensuspb.Message{})
		}
	}
}

func (r *Replica) updateStableIndex() {
	s, commits := &r.stability, make([]uint64, 0, model.MaxNodeCount)
	s.syncedCommits[r.ID] = r.Storage.Log.GetMetadata().Commit
	for _, member := range r.state.Members {
		commits = append(commits, s.syncedCommits[member.ID])
	}
	if slices.Sort(commits); len(commits) > 0 {
		s.index = max(s.index, min(commits[(len(commits)-1)/2], r.writer.next.HardState.Commit))
	}
}

// mayServe reports whether a recovering node may serve the entries through logIndex. Recovering peers copy a commit index
// within a poll. A voter without a leader never does, so a member waits for only maxUnstableTicks.
func (c *recovery) mayServe(logIndex uint64) bool {
	if c.updateStableIndex(); logIndex <= c.stability.index || c.state.GetFaultTolerance() == 0 {
		c.unstableTick = 0
		return true
	}
	c.unstableTick = cmp.Or(c.unstableTick, c.tick)
	return c.tick-c.unstableTick >= maxUnstableTicks && c.state.GetMemberSet().Contains(c.ID)
}

// countApplicableEntries returns the length of the prefix of the committed entries that may be applied.
func (r *Replica) countApplicableEntries(entries []*raftpb.Entry) int {
	if r.voter == nil || r.state.GetFaultTolerance() == 0 {
		return len(entries)
	}
	if r.voter.isElectionBlocked() && r.mayHaveElectorate() {
		return len(entries)
	}
	for count, entry := range entries {
		if entry.GetIndex() > r.stability.index && len(entry.GetData()) > batchIDBytes {
			return count
		}
	}
	return len(entries)
}

// isElectionBlocked reports whether there is no leader, and the committed entries may include an unapplied change of the
// members, before which Raft starts no election. Raft withholds the entries after maxApplyBytes, so their types are unknown.
func (v *voter) isElectionBlocked() bool {
	pending := v.applier.entries
	return len(pending) > 0 && v.getLeader() == 0 &&
		(slices.ContainsFunc(pending, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }) ||
			pending[len(pending)-1].GetIndex() < min(v.writer.next.HardState.Commit, v.Storage.Log.GetMetadata().Last.Index))
}

// mayHaveElectorate reports whether the voters in contact may be a majority, before or after a change of one member.
// A recovering peer has no vote, and copies the commit index instead.
func (r *Replica) mayHaveElectorate() bool {
	voterCount := 1
	for id, peer := range r.peers {
		isVoter := peer.lastMessageTick > peer.pollTick+2*pollTicks
		if model.NodeID(id) != r.ID && isVoter && r.tick-peer.lastMessageTick < leaderTimeoutTicks {
			voterCount++
		}
	}
	return 2*voterCount >= len(r.state.Members)
}

// announceBlockedElection replaces the pre-votes from which peers would learn of this voter and its synced commit index.
func (v *voter) announceBlockedElection() {
	if v.tick%pollTicks == 0 && v.isElectionBlocked() {
		for _, id := range (v.getKnownNodes() &^ model.NewNodeSet(v.ID)).ListIDs() {
			v.sendMessage(id, &consensuspb.Message{})
		}
	}
}
