package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
)

// maxWriteCallbacks bounds memory while the disk is stalled: beyond it, incoming messages are dropped.
const maxWriteCallbacks = 8192

// logWriter implements group commit: one write is in progress while the next accumulates.
type logWriter struct {
	// next.HardState is always the replica's newest hard state.
	next raftlog.Update
	// callbacks run once next is durable, while no other write is in progress.
	callbacks []func()
	// isCommitDue allows a write that changes only the commit index. Raft does not
	// need it, but it decides what the node can serve after a restart without a quorum.
	isCommitDue bool
	isBusy      bool
	startTick   int
	// lastWriteTicks is the duration of the latest finished write.
	lastWriteTicks int
}

func (w *logWriter) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if pending := w.next.Entries; len(pending) > 0 && pending[len(pending)-1].GetIndex() >= entries[0].GetIndex() {
		w.next.Entries = slices.DeleteFunc(pending, func(entry *raftpb.Entry) bool { return entry.GetIndex() >= entries[0].GetIndex() })
	}
	w.next.Entries = append(w.next.Entries, entries...)
}

func (w *logWriter) addCallback(callback func()) { w.callbacks = append(w.callbacks, callback) }

func (w *logWriter) isBacklogged() bool { return len(w.callbacks) >= maxWriteCallbacks }

// needsWrite reports whether next differs from the durable state in a way that cannot be deferred.
func (w *logWriter) needsWrite(durable raftlog.HardState) bool {
	if !w.isCommitDue {
		durable.Commit = w.next.HardState.Commit
	}
	return len(w.next.Entries) > 0 || w.next.CompactThrough.Index > 0 || w.next.History.AppliedIndex > 0 ||
		w.next.HardState != durable
}

// startWrite starts the next write. If nothing has to be written, it runs the
// callbacks at once and reports whether there were any.
func (r *Replica) startWrite() (hasRunCallbacks bool) {
	w, log := &r.writer, r.Storage.Log
	if w.isBusy {
		return false
	}
	update, callbacks, needsWrite := w.next, w.callbacks, w.needsWrite(log.GetMetadata().HardState)
	*w = logWriter{
		next: raftlog.Update{HardState: update.HardState}, isBusy: needsWrite, startTick: r.tick, lastWriteTicks: w.lastWriteTicks,
	}
	if !needsWrite {
		runCallbacks(callbacks)
		return len(callbacks) > 0
	}
	update.History = r.state.GetHistory()
	r.Environment.StartJob(func() error { return log.Save(update) }, func() {
		w.isBusy, w.lastWriteTicks = false, r.tick-w.startTick
		runCallbacks(callbacks)
	})
	return false
}

func runCallbacks(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}
