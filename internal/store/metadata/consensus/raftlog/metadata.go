package raftlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/internal/store/model"
)

// Position identifies a log entry. The zero value precedes the first entry.
type Position struct {
	Term, Index uint64
}

// GetPosition returns the position of entry.
func GetPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// Compare orders last positions by Raft's rule: the greater log is more up to date.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// HardState is Raft's persistent state, and that of the recovery protocol.
type HardState struct {
	Term, Vote, Commit uint64
	// Lost holds the nodes that an operator has declared lost on this node.
	Lost model.NodeSet
	// IsBlank holds from the creation of the log until the node completes a recovery.
	// Until then the log holds only copies, and not what the node acknowledged earlier.
	IsBlank bool
	// Generation is the node's element of model.State.Generations when IsBlank ended.
	Generation uint64
	// Restore is the latest that the node has heard of.
	Restore Restore
}

// Restore describes the log with which a restored store has started.
type Restore struct {
	// CommitIndex is the last entry that is certain to be in the undone history too. LastIndex identifies the restore.
	CommitIndex, LastIndex uint64
	// IsDeclared means that an operator has declared it.
	IsDeclared bool
}

// Metadata is everything in the log but its entries.
type Metadata struct {
	HardState
	// The log holds the entries after Compacted, up to and including Last.
	Compacted, Last Position
	// AppendedBytes is the total size of all entries ever appended.
	AppendedBytes uint64
	// AdditionIndexes holds, by node ID, the index of the first addition since the latest removal of the node, or 0.
	AdditionIndexes [model.MaxNodeCount + 1]uint64
	// HistoryIndex is the end of Log.GetHistory.
	HistoryIndex uint64
}

// GetAddedNodes returns the nodes that a log entry adds, whether or not it is committed.
func (m Metadata) GetAddedNodes() (nodes model.NodeSet) {
	for id, logIndex := range m.AdditionIndexes {
		if logIndex > 0 {
			nodes |= model.NewNodeSet(model.NodeID(id))
		}
	}
	return nodes
}

// removeAdditions removes the additions by entries at and after firstIndex.
func (m *Metadata) removeAdditions(firstIndex uint64) {
	for id, logIndex := range m.AdditionIndexes {
		if logIndex >= firstIndex {
			m.AdditionIndexes[id] = 0
		}
	}
}

// listFields returns the fields in the order of the on-disk format.
func (m *Metadata) listFields() []any {
	return []any{
		&m.Term, &m.Vote, &m.Commit, &m.Lost, &m.Compacted, &m.Last, &m.AppendedBytes, &m.AdditionIndexes, &m.IsBlank,
		&m.Restore, &m.HistoryIndex, &m.Generation,
	}
}

func encodeMetadata(metadata Metadata) (encoded []byte, err error) {
	for _, field := range metadata.listFields() {
		if encoded, err = binary.Append(encoded, binary.BigEndian, field); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

func decodeMetadata(encoded []byte) (metadata Metadata, err error) {
	// Format 2 ends before IsBlank, and the formats before 8 after it.
	padding := make([]byte, 1+binary.Size(metadata.Restore)+binary.Size(metadata.HistoryIndex)+binary.Size(metadata.Generation))
	input := bytes.NewReader(slices.Concat(encoded, padding))
	for _, field := range metadata.listFields() {
		err = cmp.Or(err, binary.Read(input, binary.BigEndian, field))
	}
	return metadata, err
}
