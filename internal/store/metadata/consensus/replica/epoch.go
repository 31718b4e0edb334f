package replica

import (
	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// A restore undoes commits, so nothing may commit in the old epoch afterwards. The first node to complete its poll
// has seen the origin of every directory, and records a raftlog.Restore. Every message carries that record, so each node
// has it before it leads or applies an entry. Until the leader's StartEpoch is applied, a node neither proposes nor serves.

const minSkippedTerms = 1 << 20

// NeedsEpoch reports whether this node knows of a restore for which it has applied no new epoch.
func (r *Replica) NeedsEpoch() bool {
	return r.writer.next.HardState.Restore.LastIndex > r.state.Epochs.RestoreIndex
}

// mergeRestore makes the next epoch cover restore, unless one has started for it. A later restore replaces an
// earlier one: its author has included that, unless it had an epoch, which a node that lags cannot know.
func (r *Replica) mergeRestore(restore raftlog.Restore) {
	switch pending := &r.writer.next.HardState.Restore; {
	case restore.LastIndex <= r.state.Epochs.RestoreIndex:
	case restore.LastIndex > pending.LastIndex:
		*pending = restore
	case restore.LastIndex == pending.LastIndex:
		pending.CommitIndex = min(pending.CommitIndex, restore.CommitIndex)
		pending.IsDeclared = pending.IsDeclared || restore.IsDeclared
	}
}

// recordRestore ends the latest epoch. The entries after commitIndex may differ from those of the undone history.
func (r *Replica) recordRestore(commitIndex uint64, isDeclared bool) {
	if failpoint.IsActive(failpoint.RestoreKeepsEpoch) {
		return
	}
	lastIndex := max(r.Storage.Log.GetMetadata().Last.Index, r.state.Epochs.RestoreIndex+1)
	if pending := r.writer.next.HardState.Restore; r.NeedsEpoch() {
		commitIndex, lastIndex = min(commitIndex, pending.CommitIndex), max(lastIndex, pending.LastIndex)
		isDeclared = isDeclared || pending.IsDeclared
	}
	r.mergeRestore(raftlog.Restore{CommitIndex: commitIndex, LastIndex: lastIndex, IsDeclared: isDeclared})
}

// ReportRollback ends epoch, if that is the latest, because a client has seen a commit of it that the index lacks.
// The rollback has restarted all members, although not all may have committed that start yet.
func (r *Replica) ReportRollback(epoch segment.Epoch) {
	if r.NeedsEpoch() || epoch != r.state.Epochs.GetLatest() {
		return
	}
	firstStartIndex := r.state.AppliedIndex
	for _, member := range r.state.Members {
		if !r.state.LostNodes.Contains(member.ID) {
			firstStartIndex = min(firstStartIndex, member.Incarnation)
		}
	}
	r.recordRestore(max(firstStartIndex, r.initialCommit), false)
}

// findOrigin returns storage.Original if the directories in the poll hold every commit, because each quorum includes
// an original. If all others are blank or lost, isMajorityLost applies instead.
func (c *recovery) findOrigin() storage.Origin {
	origin := c.origin
	for reply := range c.iterateReplies() {
		origin = max(origin, storage.Origin(reply.GetOrigin()))
	}
	originals := c.selectRepliers(func(reply *pollReply) bool {
		return storage.Origin(reply.GetOrigin()) == storage.Original && !reply.GetIsBlank()
	})
	if c.origin == storage.Original && !c.writer.next.HardState.IsBlank {
		originals |= model.NewNodeSet(c.ID)
	}
	if members := c.getLoggedMembers(); origin == storage.Copied && !(members &^ originals).HasMajorityOf(members) {
		return storage.Original
	}
	return origin
}

// detectRestore follows a complete poll, after which this node has the newest log and commit index.
func (c *recovery) detectRestore() {
	origin, metadata := c.findOrigin(), c.Storage.Log.GetMetadata()
	if c.state.GetFaultTolerance() == 0 {
		metadata.Commit = metadata.Last.Index // Every quorum has all nodes, so no history drops a logged entry.
	}
	if origin != storage.Original {
		c.Logger.Warn("the data directories were restored or moved, so a new epoch starts, and titles get new URLs")
		c.recordRestore(metadata.Commit, origin == storage.Restored)
		c.skipTerms()
	}
}

// skipTerms leaves out the terms that the undone history, or another restore of the backup, may have used.
// Raft takes two entries with the same term and index for equal.
func (c *recovery) skipTerms() {
	if c.adoptHighestTerm(); !failpoint.IsActive(failpoint.RestoreReusesTerms) {
		c.writer.next.HardState.Term += minSkippedTerms + c.Random.Uint64N(15*minSkippedTerms)
	}
}

// markOriginal follows the durable end of a recovery, which has either replaced what the directory lacked or recorded a restore.
func (r *Replica) markOriginal() {
	if r.origin != storage.Original {
		r.origin = storage.Original
		r.Environment.StartJob(r.Storage.MarkOriginal, func() {})
	}
}

// proposeEpoch runs on the leader while NeedsEpoch. A repetition has no effect.
func (v *voter) proposeEpoch() {
	restore := v.writer.next.HardState.Restore
	if failpoint.IsActive(failpoint.UncommittedEntryKeepsEpoch) {
		restore.CommitIndex = restore.LastIndex
	}
	_ = v.raft.Propose(encodePayload(batchID{}, index.StartEpoch{ // A later tick repeats it.
		RestoreIndex: restore.LastIndex, IsDeclared: restore.IsDeclared, Nonce: v.Random.Uint64(), AfterIndex: restore.CommitIndex,
	}))
}

func (r *Replica) addEpochFields(message *consensuspb.Message) {
	if restore := r.writer.next.HardState.Restore; r.NeedsEpoch() {
		message.Restore = &consensuspb.Restore{
			CommitIndex: restore.CommitIndex, LastIndex: restore.LastIndex, IsDeclared: restore.IsDeclared,
		}
	} else if r.state.Epochs.IsDeclared {
		message.DeclaredEpoch = uint32(r.state.Epochs.GetLatest())
	}
}

func getRestore(message *consensuspb.Message) raftlog.Restore {
	restore := message.GetRestore()
	return raftlog.Restore{
		CommitIndex: restore.GetCommitIndex(), LastIndex: restore.GetLastIndex(), IsDeclared: restore.GetIsDeclared(),
	}
}
