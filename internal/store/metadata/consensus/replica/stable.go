package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/model"
)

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
func (v *voter) advanceStableIndex() {
	s, synced := &v.stability, v.Storage.Log.GetMetadata().Commit
	if leader := v.getLeader(); synced > s.syncedCommits[v.ID] && leader != 0 && leader != v.ID {
		v.sendMessage(leader, &consensuspb.Message{})
	}
	s.syncedCommits[v.ID] = synced
	commits := make([]uint64, 0, model.MaxNodeCount)
	for _, member := range v.state.Members {
		commits = append(commits, s.syncedCommits[member.ID])
	}
	slices.Sort(commits)
	s.index = max(s.index, min(commits[(len(commits)-1)/2], v.writer.next.HardState.Commit))
	if s.index > s.announcedIndex && v.isLeader() {
		s.announcedIndex = s.index
		for _, id := range (v.state.GetMemberSet() &^ model.NewNodeSet(v.ID)).ListIDs() {
			v.sendMessage(id, &consensuspb.Message{})
		}
	}
}

// countApplicableEntries returns the length of the prefix of the committed entries that may be applied.
func (r *Replica) countApplicableEntries(entries []*raftpb.Entry) int {
	if r.voter == nil || r.state.GetFaultTolerance() == 0 {
		return len(entries)
	}
	if r.voter.getLeader() == 0 && r.mayHavePendingMemberChange() {
		return len(entries)
	}
	for count, entry := range entries {
		if entry.GetIndex() > r.stability.index && len(entry.GetData()) > batchIDBytes {
			return count
		}
	}
	return len(entries)
}

// mayHavePendingMemberChange reports whether the committed entries may include an unapplied change of the members, before which
// Raft starts no election. Raft withholds the entries after maxApplyBytes, so their types are unknown.
func (r *Replica) mayHavePendingMemberChange() bool {
	pending := r.applier.entries
	return slices.ContainsFunc(pending, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }) ||
		pending[len(pending)-1].GetIndex() < min(r.writer.next.HardState.Commit, r.Storage.Log.GetMetadata().Last.Index)
}
