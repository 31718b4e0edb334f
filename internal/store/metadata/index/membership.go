package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

// Process identifies one run of a node.
type Process struct {
	Node    model.NodeID
	Nonce   uint64
	Address string
}

// StartIncarnation makes all earlier receipts of a node stale, if its incarnation
// is still PreviousIncarnation. Package consensus proposes it on every start, and
// it is the barrier of a recovery. It also ends a DeclareLost.
type StartIncarnation struct {
	Process
	PreviousIncarnation uint64
}

func (c StartIncarnation) apply(tx *transaction) Result {
	member, isFound := tx.state.FindMember(c.Node)
	switch {
	case !isFound:
		return Result{Outcome: NotFound}
	case member.Nonce == c.Nonce:
		return Result{Outcome: Applied}
	case member.Incarnation != c.PreviousIncarnation:
		return Result{Outcome: Conflict}
	}
	member.Incarnation, member.Nonce, member.Address = tx.state.AppliedIndex, c.Nonce, c.Address
	tx.state.PutMember(member)
	tx.startSpan(c.Nonce)
	tx.startSeries(c.Nonce)
	if tx.state.LostNodes.Contains(c.Node) {
		tx.state.LostNodes &^= model.NewNodeSet(c.Node)
		tx.recordMembershipChange()
	}
	tx.state.ClusterID = cmp.Or(tx.state.ClusterID, c.Nonce)
	return Result{Outcome: Applied}
}

// AddMember adds a node, and starts its incarnation unless Nonce is 0. Only
// package consensus proposes it, inside a Raft configuration change.
type AddMember struct {
	Process
}

func (c AddMember) apply(tx *transaction) Result {
	switch {
	case tx.state.GetMemberSet().Contains(c.Node):
		return Result{Outcome: Applied}
	case tx.state.RemovedNodes.Contains(c.Node):
		return Result{Outcome: Conflict}
	}
	tx.state.PutMember(model.Member{ID: c.Node, Address: c.Address})
	tx.recordMembershipChange()
	return StartIncarnation{Process: c.Process}.apply(tx)
}

// DeclareLost stops placements from relying on a member, if its incarnation is still
// Incarnation. It cancels all drains if too few members would remain active.
type DeclareLost struct {
	Node        model.NodeID
	Incarnation uint64
}

func (c DeclareLost) apply(tx *transaction) Result {
	state := &tx.state
	if member, isFound := state.FindMember(c.Node); !isFound || member.Incarnation != c.Incarnation {
		return Result{Outcome: Conflict}
	}
	if !state.LostNodes.Contains(c.Node) {
		state.LostNodes |= model.NewNodeSet(c.Node)
		state.RepairedTolerance = max(state.RepairedTolerance-1, 0)
		if state.GetRemainingNodes().Len() <= state.GetFaultTolerance() {
			state.DrainingNodes = 0
		}
		tx.recordMembershipChange()
	}
	return Result{Outcome: Applied}
}

// SetDraining begins or cancels the removal of members. The outcome is NotDurable if
// f or fewer members would remain active, and Conflict if one of Nodes has been released since ObservedIndex.
type SetDraining struct {
	Nodes      model.NodeSet
	IsDraining bool
	// ObservedIndex is the applied index at which the sender has read the members. It is 0 in the logs of earlier releases.
	ObservedIndex uint64
}

func (c SetDraining) apply(tx *transaction) Result {
	state := &tx.state
	draining := state.DrainingNodes &^ c.Nodes
	isReleased := func(id model.NodeID) bool { return state.Generations[id] > c.ObservedIndex }
	switch {
	case c.ObservedIndex > 0 && slices.ContainsFunc(c.Nodes.ListIDs(), isReleased):
		return Result{Outcome: Conflict}
	case c.Nodes&^state.GetMemberSet()&^state.RemovedNodes != 0:
		return Result{Outcome: NotFound}
	case c.IsDraining && (state.GetRemainingNodes()&^c.Nodes).Len() <= state.GetFaultTolerance():
		return Result{Outcome: NotDurable}
	case c.IsDraining:
		draining |= c.Nodes &^ state.RemovedNodes
	}
	if draining != state.DrainingNodes {
		state.DrainingNodes = draining
		tx.recordMembershipChange()
	}
	return Result{Outcome: Applied}
}

// SuspendDrain sets State.IsDrainSuspended. Its end is a change of the
// membership, so the repair that precedes a removal covers what was committed meanwhile.
type SuspendDrain struct {
	IsSuspended bool
}

func (c SuspendDrain) apply(tx *transaction) Result {
	if tx.state.DrainingNodes != 0 && tx.state.IsDrainSuspended != c.IsSuspended {
		tx.state.IsDrainSuspended = c.IsSuspended
		tx.recordMembershipChange()
	}
	return Result{Outcome: Applied}
}

// CompleteRepair states that every active member has audited and repaired its
// entries since MembershipIndex. It has no effect after a later change.
type CompleteRepair struct {
	MembershipIndex uint64
}

func (c CompleteRepair) apply(tx *transaction) Result {
	if c.MembershipIndex != tx.state.MembershipIndex {
		return Result{Outcome: Conflict}
	}
	tx.state.RepairedIndex, tx.state.RepairedTolerance = c.MembershipIndex, tx.state.GetFaultTolerance()
	return Result{Outcome: Applied}
}

// RemoveMember removes a member whose drain is complete. Only package consensus
// proposes it, inside a Raft configuration change.
type RemoveMember struct {
	Node model.NodeID
}

func (c RemoveMember) apply(tx *transaction) Result {
	state := &tx.state
	if !state.DrainingNodes.Contains(c.Node) || state.IsDrainSuspended || !state.IsRepaired() {
		return Result{Outcome: Conflict}
	}
	removed, _ := state.FindMember(c.Node)
	state.RemovedAddresses[c.Node] = removed.Address
	state.Members = slices.DeleteFunc(slices.Clone(state.Members), func(member model.Member) bool { return member.ID == c.Node })
	state.RemovedNodes |= model.NewNodeSet(c.Node)
	state.DrainingNodes &^= state.RemovedNodes
	state.LostNodes &^= state.RemovedNodes
	tx.recordMembershipChange()
	return Result{Outcome: Applied}
}

// ReleaseID lets a new node take the ID of a removed one, if the ID is still in Generation.
type ReleaseID struct {
	Node       model.NodeID
	Generation uint64
}

func (c ReleaseID) apply(tx *transaction) Result {
	state := &tx.state
	if !state.RemovedNodes.Contains(c.Node) || state.Generations[c.Node] != c.Generation {
		return Result{Outcome: Conflict}
	}
	state.RemovedNodes &^= model.NewNodeSet(c.Node)
	state.RemovedAddresses[c.Node], state.Generations[c.Node] = "", state.AppliedIndex
	encoded, err := binary.Append(nil, binary.BigEndian, state.Generations)
	tx.recordError(err)
	tx.put(generationsKey, encoded)
	return Result{Outcome: Applied}
}

func (c ReleaseID) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, tagReleaseID, byte(c.Node)), c.Generation)
}

// generationsKey holds State.Generations, once an ID has been released.
var generationsKey = []byte{prefixState, 1}

func loadGenerations(db *pebble.DB, state *model.State) error {
	_, _, err := database.Get(db, generationsKey, func(encoded []byte) (int, error) {
		return binary.Decode(encoded, binary.BigEndian, &state.Generations)
	})
	return err
}

func (tx *transaction) recordMembershipChange() {
	state := &tx.state
	state.MembershipIndex = state.AppliedIndex
	state.IsDrainSuspended = state.IsDrainSuspended && state.DrainingNodes != 0
	if faultTolerance := state.GetFaultTolerance(); state.EntryCount == 0 || state.RepairedTolerance > faultTolerance {
		state.RepairedTolerance = faultTolerance
	}
}
