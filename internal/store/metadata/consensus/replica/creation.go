package replica

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// ErrClusterExists means that this node or one of its peers holds a cluster.
var ErrClusterExists = errors.New("a store exists already")

// CreateCluster creates a cluster of the configured nodes, if all of them are running and
// empty now. The caller repeats the call until it returns ErrClusterExists.
func (r *Replica) CreateCluster() error {
	if r.recovery == nil || r.recovery.hasFoundCluster() {
		return ErrClusterExists
	}
	r.recovery.creationEndTick = r.tick + pollTicks
	return nil
}

func (c *recovery) hasFoundCluster() bool {
	return c.clusterID != 0 || c.Storage.Log.GetMetadata().Last.Index > 0 || c.getNodesWithNewerLog()|c.callerNodes != 0
}

// canCreateCluster reports whether all nodes are new and are configured with the same members.
func (c *recovery) canCreateCluster() bool {
	return !c.hasFoundCluster() && c.tick-c.startTick >= reconnectTicks && c.isPollComplete() && c.getMisconfiguredNodes() == 0
}

func (c *recovery) getMisconfiguredNodes() model.NodeSet {
	return c.selectRepliers(func(reply *pollReply) bool { return model.NodeSet(reply.GetKnownNodes()) != c.getConfiguredNodes() })
}

// bootstrapCluster writes the first log entry, which is identical on all nodes that do so.
func (c *recovery) bootstrapCluster() {
	var members []index.Process
	for _, id := range c.getConfiguredNodes().ListIDs() {
		members = append(members, index.Process{Node: id})
	}
	confChange := newConfChange(members...)
	confChange.Context = index.AppendCommands(confChange.Context, index.EndSeries{})
	c.writer.appendEntries([]*raftpb.Entry{{
		Term: new(uint64(1)), Index: new(uint64(1)),
		Type: raftpb.EntryConfChangeV2.Enum(), Data: mustMarshal(confChange),
	}})
	c.writer.next.HardState.Term, c.writer.next.HardState.Commit = max(c.writer.next.HardState.Term, 1), 1
}
