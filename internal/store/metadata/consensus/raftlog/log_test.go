package raftlog_test

import (
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/database"
)

// logMachine compares a Log with raft.MemoryStorage. Its exported methods are the actions.
type logMachine struct {
	disk      *vfs.MemFS
	log       *raftlog.Log
	model     *raft.MemoryStorage
	hardState raftlog.HardState
}

func (m *logMachine) saveUpdate(t *rapid.T, update raftlog.Update) {
	m.hardState.Term++
	update.HardState = m.hardState
	require.NoError(t, m.log.Save(update))
}

// drawPosition returns a position with a new term, within the log or just after it.
func (m *logMachine) drawPosition(t *rapid.T) raftlog.Position {
	metadata := m.log.GetMetadata()
	logIndex := rapid.Uint64Range(metadata.Compacted.Index+1, metadata.Last.Index+1).Draw(t, "index")
	return raftlog.Position{Term: m.hardState.Term + 1, Index: logIndex}
}

func (m *logMachine) AppendEntries(t *rapid.T) {
	first := m.drawPosition(t)
	var entries []*raftpb.Entry
	for offset, size := range rapid.SliceOfN(rapid.IntRange(1, 100), 1, 8).Draw(t, "sizes") {
		entries = append(entries, &raftpb.Entry{Term: &first.Term, Index: new(first.Index + uint64(offset)), Data: make([]byte, size)})
	}
	require.NoError(t, m.model.Append(entries))
	m.saveUpdate(t, raftlog.Update{Entries: entries})
}

func (m *logMachine) CompactLog(t *rapid.T) {
	through := m.drawPosition(t)
	if term, err := m.model.Term(through.Index); err == nil && rapid.Bool().Draw(t, "is contained") {
		through.Term = term
		require.NoError(t, m.model.Compact(through.Index))
	} else {
		metadata := &raftpb.SnapshotMetadata{Term: &through.Term, Index: &through.Index}
		require.NoError(t, m.model.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	}
	m.saveUpdate(t, raftlog.Update{CompactThrough: through})
}

func (m *logMachine) LosePower(t *rapid.T) {
	m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
	if m.log != nil {
		require.NoError(t, m.log.Close())
	}
	var err error
	m.log, err = raftlog.Open(database.Config{FS: m.disk, Directory: "/log", Logger: slog.Default()})
	require.NoError(t, err)
}

func (m *logMachine) Check(t *rapid.T) {
	firstIndex, _ := m.model.FirstIndex()
	lastIndex, _ := m.model.LastIndex()
	require.Equal(t, m.hardState, m.log.GetMetadata().HardState)
	for logIndex := range lastIndex + 2 {
		expectedTerm, expectedErr := m.model.Term(logIndex)
		term, err := m.log.Term(logIndex)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expectedTerm, term)
	}
	for _, maxBytes := range []uint64{0, math.MaxUint64} {
		expected, _ := m.model.Entries(firstIndex, lastIndex+1, maxBytes)
		entries, err := m.log.Entries(firstIndex, lastIndex+1, maxBytes)
		require.NoError(t, err)
		require.True(t, proto.Equal(&raftpb.Message{Entries: expected}, &raftpb.Message{Entries: entries}))
	}
}

func TestLogAgreesWithMemoryStorageAcrossPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &logMachine{disk: vfs.NewCrashableMem(), model: raft.NewMemoryStorage()}
		machine.LosePower(t)
		t.Repeat(rapid.StateMachineActions(machine))
		require.NoError(t, machine.log.Close())
	})
}
