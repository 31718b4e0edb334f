package transport

import (
	"fmt"
	"slices"

	"github.com/dimora/playhead/api/storepb"
)

// acceptState returns an error if remote is a node of another cluster.
//
// A client pins the first cluster that can commit, and leaves it only for one with a superset
// of its members: the pinned cluster was then founded from a --peers that predates a growth.
func (p *Pool) acceptState(remote *storepb.NodeState) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if remote.ClusterId != 0 && remote.WaitingFor == "" && isStrictSuperset(remote.Members, p.pinnedState.GetMembers()) {
		p.pinnedState = remote
	}
	return p.checkClusterLocked(remote)
}

func isStrictSuperset(members, subset []*storepb.Member) bool {
	for _, required := range subset {
		if !slices.ContainsFunc(members, func(member *storepb.Member) bool { return member.Address == required.Address }) {
			return false
		}
	}
	return len(members) > len(subset)
}

// checkClusterLocked keeps a store node from counting a shard that another cluster
// holds, and a client from reading or publishing a second version of a segment there.
func (p *Pool) checkClusterLocked(remote *storepb.NodeState) error {
	expectedID := p.pinnedState.GetClusterId()
	if p.config.Local != nil {
		expectedID = p.config.Local.GetState().GetClusterId()
	}
	if expectedID != 0 && remote.ClusterId != 0 && remote.ClusterId != expectedID {
		return fmt.Errorf("the node belongs to cluster %016x, expected %016x; restart this process if the store was replaced",
			remote.ClusterId, expectedID)
	}
	return nil
}
