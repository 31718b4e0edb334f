package raftlog

import (
	"cmp"
	"encoding/binary"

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

// HardState is Raft's persistent state, and the nodes that an operator has declared lost.
type HardState struct {
	Term, Vote, Commit uint64
	Lost               model.NodeSet
}

// Metadata is everything in the log but its entries. The field order is the on-disk format.
type Metadata struct {
	HardState
	// The log holds the entries after Compacted, up to and including Last.
	Compacted, Last Position
	// AppendedBytes is the total size of all entries ever appended.
	AppendedBytes uint64
	// AdditionIndexes holds, by node ID, the index of the first entry that adds the node, or 0.
	AdditionIndexes [model.MaxNodeCount + 1]uint64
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

func decodeMetadata(encoded []byte) (metadata Metadata, err error) {
	_, err = binary.Decode(encoded, binary.BigEndian, &metadata)
	return metadata, err
}
