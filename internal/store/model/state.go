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

// GetReceiptNonce shortens Nonce to a positive number whose varint has 4 bytes, since the log holds one for each shard.
func (m Member) GetReceiptNonce() uint32 { return uint32(m.Nonce%(1<<28-1)) + 1 }

// State is the small part of the state machine that is held in memory. A
// published State is immutable.
type State struct {
	// AppliedIndex and AppliedTerm identify the last applied log entry.
	AppliedIndex, AppliedTerm uint64
	// ClusterID is random, and 0 until the first StartIncarnation is applied.
	ClusterID uint64
	// Members is sorted by ID. Every member votes.
	Members []Member
	// LostNodes are members that were declared lost and have not started since.
	LostNodes NodeSet
	// DrainingNodes are members that are removed once the others hold their share.
	DrainingNodes NodeSet
	// IsDrainSuspended makes DrainingNodes active, because too few of the others are running to store an object.
	IsDrainSuspended bool
	// RemovedNodes are former members. An ID leaves the set when it is released for a new node.
	RemovedNodes NodeSet
	// Generations holds, by ID, the log index of its latest release, or 0. It is not part of the encoding.
	Generations [MaxNodeCount + 1]uint64
	// RemovedAddresses holds the last address of each of RemovedNodes, by ID. Format 3 did not record them.
	RemovedAddresses [MaxNodeCount + 1]string
	// MembershipIndex is the log index of the latest change of the members or their states.
	MembershipIndex uint64
	// RepairedIndex is the latest MembershipIndex for which all placements were repaired.
	RepairedIndex uint64
	// RepairedTolerance is the number of losses that every placement is known to survive.
	RepairedTolerance int
	// Spans and Epochs are not part of the encoding. See History.
	Spans  []Span
	Epochs EpochState
	// AbortIndex is the BeforeIndex of the latest AbortUploads.
	AbortIndex uint64
	// EntryCount is the number of ready objects.
	EntryCount uint64
	ColdTier   ColdTierState
	Series     SeriesState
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

// GetRemainingNodes returns the members that are neither lost nor draining.
func (s *State) GetRemainingNodes() NodeSet {
	return s.GetMemberSet() &^ s.LostNodes &^ s.DrainingNodes
}

// GetActiveNodes returns the members that placements rely on.
func (s *State) GetActiveNodes() NodeSet {
	if s.IsDrainSuspended {
		return s.GetMemberSet() &^ s.LostNodes
	}
	return s.GetRemainingNodes()
}

// IsRepaired reports whether the placements have been repaired since the latest change of the membership.
func (s *State) IsRepaired() bool { return s.RepairedIndex == s.MembershipIndex }

// IsCurrent reports whether the shard behind receipt is on an active node, and is certain
// to be either on its disk or found missing by that node's next repair scan.
func (s *State) IsCurrent(receipt Receipt) bool {
	member, _ := s.FindMember(receipt.Node)
	isActive := member.Incarnation > 0 && s.GetActiveNodes().Contains(receipt.Node)
	isSameIncarnation := receipt.WriteIndex >= member.Incarnation &&
		(receipt.Nonce == 0 || receipt.Nonce == member.GetReceiptNonce())
	return isActive &&
		(isSameIncarnation || failpoint.IsActive(failpoint.ReceiptOfOldIncarnation)) &&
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
	for _, field := range []uint64{s.AppliedIndex, s.AppliedTerm, s.ClusterID, s.MembershipIndex, s.AbortIndex, s.EntryCount} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, member := range s.Members {
		buffer = codec.AppendString(append(buffer, byte(member.ID)), member.Address)
		for _, field := range []uint64{member.Incarnation, member.Nonce} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	buffer = append(buffer, 0) // No member has this ID.
	for _, field := range []uint64{
		uint64(s.LostNodes), uint64(s.DrainingNodes), uint64(s.RemovedNodes), s.RepairedIndex, uint64(s.RepairedTolerance),
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, id := range s.RemovedNodes.ListIDs() {
		buffer = codec.AppendString(buffer, s.RemovedAddresses[id])
	}
	if buffer = append(buffer, 0); s.IsDrainSuspended {
		buffer[len(buffer)-1] = 1
	}
	return s.Series.appendTo(s.ColdTier.appendTo(buffer))
}

// DecodeState reverses State.AppendTo.
func DecodeState(encoded []byte) (*State, error) {
	input := codec.NewDecoder(encoded)
	state := &State{
		AppliedIndex: input.ReadUvarint(), AppliedTerm: input.ReadUvarint(), ClusterID: input.ReadUvarint(),
		MembershipIndex: input.ReadUvarint(), AbortIndex: input.ReadUvarint(), EntryCount: input.ReadUvarint(),
	}
	// In format 2 the encoding ends after the members.
	for input.Len() > 0 {
		id := NodeID(input.ReadUint8())
		if id == 0 {
			for _, nodes := range []*NodeSet{&state.LostNodes, &state.DrainingNodes, &state.RemovedNodes} {
				*nodes = NodeSet(input.ReadUvarint())
			}
			state.RepairedIndex, state.RepairedTolerance = input.ReadUvarint(), int(input.ReadAtMost(MaxNodeCount))
			for _, id := range state.RemovedNodes.ListIDs() {
				if input.Len() > 0 {
					state.RemovedAddresses[id] = input.ReadString()
				}
			}
			state.IsDrainSuspended = input.Len() > 0 && input.ReadAtMost(1) == 1 // Since format 5.
			state.ColdTier = readColdTierState(input)
			state.Series = readSeriesState(input)
			break
		}
		state.Members = append(state.Members, Member{
			ID: id, Address: input.ReadString(),
			Incarnation: input.ReadUvarint(), Nonce: input.ReadUvarint(),
		})
	}
	return state, input.Finish("index state")
}
