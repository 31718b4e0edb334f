package replica

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// maxApplyBytes bounds the committed entries that are in memory and not yet applied.
const maxApplyBytes = 1 << 20

// applier runs one apply job while the entries of the next accumulate.
type applier struct {
	entries   []*raftpb.Entry
	callbacks []applyCallback
	isBusy    bool
	// The latest job began at startTick, and applies the entries through lastIndex. The one before it took previousTicks.
	startTick, previousTicks int
	lastIndex                uint64
}

// applyCallback runs once the entry at logIndex is applied.
type applyCallback struct {
	logIndex uint64
	run      func()
}

func (r *Replica) startApply() {
	pending := &r.applier
	if pending.isBusy || len(pending.entries) == 0 {
		return
	}
	entries := pending.entries[:r.countApplicableEntries(pending.entries)]
	if len(entries) == 0 {
		return
	}
	var callbacks []func()
	for len(pending.callbacks) > 0 && pending.callbacks[0].logIndex <= entries[len(entries)-1].GetIndex() {
		callbacks, pending.callbacks = append(callbacks, pending.callbacks[0].run), pending.callbacks[1:]
	}
	pending.entries, pending.isBusy = pending.entries[len(entries):], true
	pending.startTick, pending.lastIndex = r.tick, entries[len(entries)-1].GetIndex()
	var (
		ids     []batchID
		results [][]index.Result
	)
	r.Environment.StartJob(func() (err error) {
		ids, results, err = r.applyEntries(entries)
		return err
	}, func() {
		r.applier.isBusy, r.applier.previousTicks = false, r.tick-r.applier.startTick
		r.refreshState()
		for offset, id := range ids {
			if id.nonce == r.nonce {
				r.proposals.completeBatch(id.sequence, results[offset])
			}
		}
		runCallbacks(callbacks)
	})
}

// isApplierStalled reports whether the running job has taken far longer than usual, as when a read of the index hangs.
func (r *Replica) isApplierStalled() bool {
	return r.applier.isBusy && r.tick-r.applier.startTick >= max(slowWriteTicks, stallFactor*r.applier.previousTicks) &&
		!failpoint.IsActive(failpoint.LeaderIgnoresApplyStall)
}

// applyEntries runs in a job, so it uses only the configuration.
func (c *Config) applyEntries(entries []*raftpb.Entry) ([]batchID, [][]index.Result, error) {
	ids := make([]batchID, len(entries))
	decoded := make([]index.LogEntry, len(entries))
	for offset, entry := range entries {
		id, commands, err := decodeCommands(entry)
		if err != nil {
			return nil, nil, fmt.Errorf("decode log entry %d, which a newer version may have written: %w", entry.GetIndex(), err)
		}
		ids[offset], decoded[offset] = id, index.LogEntry{Index: entry.GetIndex(), Term: entry.GetTerm(), Commands: commands}
	}
	results, changes, err := c.Storage.Index.Apply(decoded)
	if err != nil {
		return nil, nil, fmt.Errorf("apply log entries from %d: %w", entries[0].GetIndex(), err)
	}
	c.OnChanges(changes)
	return ids, results, c.Storage.RecordClusterID()
}

// refreshState reacts to the state that a finished job has left in the index.
func (r *Replica) refreshState() {
	previous := r.state
	r.state = r.Storage.Index.GetState()
	r.clusterID = cmp.Or(r.clusterID, r.state.ClusterID)
	self, _ := r.state.FindMember(r.ID)
	switch {
	case self.Nonce == r.nonce && r.state.LostNodes.Contains(r.ID),
		r.state.RemovedNodes.Contains(r.ID) && (r.incarnation > 0 || r.voter != nil || r.recovery.resumeIndex > 0):
		r.err = ErrExpelled
	case self.Nonce == r.nonce:
		r.incarnation = self.Incarnation
	case r.incarnation > 0:
		r.err = ErrSuperseded
	}
	r.adoptCommittedAddresses(previous)
	if r.voter == nil || r.err != nil {
		return
	}
	for _, member := range r.state.Members {
		if old, wasMember := previous.FindMember(member.ID); !wasMember {
			r.voter.raft.ApplyConfChange(newConfChange(index.Process{Node: member.ID}))
		} else if old.Incarnation != member.Incarnation {
			r.writer.next.HardState.Lost &^= model.NewNodeSet(member.ID)
		}
	}
	for _, id := range (previous.GetMemberSet() &^ r.state.GetMemberSet()).ListIDs() {
		r.voter.raft.ApplyConfChange(newRemoval(id))
	}
}
