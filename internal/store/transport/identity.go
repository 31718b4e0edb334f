package transport

import (
	"fmt"

	"github.com/dimora/playhead/api/storepb"
)

// acceptState returns an error if remote is a node of another cluster. A client pins the first cluster that can commit.
func (p *Pool) acceptState(remote *storepb.NodeState) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pinnedClusterID == 0 && remote.WaitingFor == "" {
		p.pinnedClusterID = remote.ClusterId
	}
	return p.checkClusterLocked(remote)
}

// checkClusterLocked keeps a store node from counting a shard that another cluster
// holds, and a client from reading or publishing a second version of a segment there.
func (p *Pool) checkClusterLocked(remote *storepb.NodeState) error {
	expectedID := p.pinnedClusterID
	if p.config.Local != nil {
		expectedID = p.config.Local.GetState().GetClusterId()
	}
	if expectedID != 0 && remote.ClusterId != 0 && remote.ClusterId != expectedID {
		return fmt.Errorf("the node belongs to cluster %016x, expected %016x; restart this process if the store was replaced",
			remote.ClusterId, expectedID)
	}
	return nil
}
