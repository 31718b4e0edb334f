package model

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// MaxNodeCount is the largest cluster, and the largest NodeID.
const MaxNodeCount = 15

// NodeID identifies a store node. Valid values are 1 to MaxNodeCount; 0 means none.
type NodeID uint8

// Member is the replicated record of one store node.
type Member struct {
	ID      NodeID
	Address string
	// Incarnation is the log index of the node's latest StartIncarnation, or 0.
	Incarnation uint64
	// Nonce identifies the process that started Incarnation.
	Nonce uint64
}

// State is the small part of the state machine that is held in memory. A
// published State is immutable.
type State struct {
	// AppliedIndex and AppliedTerm identify the last applied log entry.
	AppliedIndex, AppliedTerm uint64
	// ClusterID is random, and 0 until the first StartIncarnation is applied.
	ClusterID uint64
	// Members is sorted by ID. Every member votes, and none is ever removed.
	Members []Member
	// GrowthIndex is the log index at which the latest member was added.
	GrowthIndex uint64
	// AbortIndex is the BeforeIndex of the latest AbortUploads.
	AbortIndex uint64
	// EntryCount is the number of ready objects.
	EntryCount uint64
}

// FindMember returns the member with the given id.
func (s *State) FindMember(id NodeID) (Member, bool) {
	if offset, isFound := s.searchMember(id); isFound {
		return s.Members[offset], true
	}
	return Member{}, false
}

// GetFaultTolerance returns f, the size of the largest minority of the members.
func (s *State) GetFaultTolerance() int { return s.GetMemberSet().GetFaultTolerance() }

// GetMemberSet returns the IDs of Members.
func (s *State) GetMemberSet() (members NodeSet) {
	for _, member := range s.Members {
		members |= NewNodeSet(member.ID)
	}
	return members
}

// IsCurrent reports whether the shard behind receipt is certain to be either on
// its node's disk or found missing by that node's next repair scan.
func (s *State) IsCurrent(receipt Receipt) bool {
	member, _ := s.FindMember(receipt.Node)
	return member.Incarnation > 0 &&
		(receipt.WriteIndex >= member.Incarnation || failpoint.IsActive(failpoint.ReceiptOfOldIncarnation)) &&
		(receipt.WriteIndex >= s.AbortIndex || failpoint.IsActive(failpoint.CommitAfterAbort))
}

func (s *State) searchMember(id NodeID) (offset int, isFound bool) {
	return slices.BinarySearchFunc(s.Members, id, func(member Member, id NodeID) int { return cmp.Compare(member.ID, id) })
}

// PutMember copies Members, which earlier published states share.
func (s *State) PutMember(member Member) {
	offset, isFound := s.searchMember(member.ID)
	s.Members = slices.Clone(s.Members)
	if isFound {
		s.Members[offset] = member
	} else {
		s.Members = slices.Insert(s.Members, offset, member)
	}
}

// AppendTo appends the binary encoding of the state.
func (s *State) AppendTo(buffer []byte) []byte {
	for _, field := range []uint64{s.AppliedIndex, s.AppliedTerm, s.ClusterID, s.GrowthIndex, s.AbortIndex, s.EntryCount} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, member := range s.Members {
		buffer = codec.AppendString(append(buffer, byte(member.ID)), member.Address)
		for _, field := range []uint64{member.Incarnation, member.Nonce} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	return buffer
}

// DecodeState reverses State.AppendTo.
func DecodeState(encoded []byte) (*State, error) {
	input := codec.NewDecoder(encoded)
	state := &State{
		AppliedIndex: input.ReadUvarint(), AppliedTerm: input.ReadUvarint(), ClusterID: input.ReadUvarint(),
		GrowthIndex: input.ReadUvarint(), AbortIndex: input.ReadUvarint(), EntryCount: input.ReadUvarint(),
	}
	for input.Len() > 0 {
		state.Members = append(state.Members, Member{
			ID: NodeID(input.ReadUint8()), Address: input.ReadString(),
			Incarnation: input.ReadUvarint(), Nonce: input.ReadUvarint(),
		})
	}
	return state, input.Finish("index state")
}
