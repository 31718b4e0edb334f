package transport

import (
	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// FindReporters returns the reachable members for whose state getNodes returns a model.NodeSet that contains id.
func FindReporters(
	members []Member, id model.NodeID, getNodes func(*storepb.NodeState) uint32,
) (reporters []model.NodeID) {
	for _, member := range members {
		if model.NodeSet(getNodes(member.GetReachableState())).Contains(id) {
			reporters = append(reporters, member.ID)
		}
	}
	return reporters
}

// FindDownNodes returns the members that no reachable member reports as reachable.
func FindDownNodes(members []Member) model.NodeSet {
	return SelectNodes(members, func(member Member) bool {
		return len(FindReporters(members, member.ID, (*storepb.NodeState).GetReachableNodes)) == 0
	})
}

// SelectNodes returns the IDs of those of members for which isSelected returns true.
func SelectNodes(members []Member, isSelected func(Member) bool) (nodes model.NodeSet) {
	for _, member := range members {
		if isSelected(member) {
			nodes |= model.NewNodeSet(member.ID)
		}
	}
	return nodes
}
