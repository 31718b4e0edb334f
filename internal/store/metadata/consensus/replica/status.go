package replica

import (
	"fmt"

	"github.com/dimora/playhead/internal/store/model"
)

// Status is one node's view of the consensus.
type Status struct {
	// Leader is 0 while the node knows none or is recovering.
	Leader model.NodeID
	Term   uint64
	// CommitIndex is the highest log index that the node knows to be committed.
	CommitIndex  uint64
	IsRecovering bool
	// CanRead means that the index has caught up with a majority since the start.
	CanRead bool
	// CanWrite means that the index holds this start's incarnation, so the node may
	// issue receipts. Proposals also need a Leader.
	CanWrite bool
	// Lost holds the nodes that were declared lost on this node and have not returned.
	Lost []model.NodeID
	// WaitingFor holds the unreachable nodes, while there is no Leader.
	WaitingFor []model.NodeID
	// Reason tells an operator why the node cannot commit. It is empty if it can.
	Reason string
}

// GetStatus returns the current status.
func (r *Replica) GetStatus() Status {
	hardState := r.writer.next.HardState
	status := Status{
		Term: hardState.Term, CommitIndex: hardState.Commit, Lost: hardState.Lost.ListIDs(),
		IsRecovering: r.recovery != nil, CanRead: r.canRead, CanWrite: r.canRead && r.incarnation > 0,
	}
	if c := r.recovery; c != nil {
		status.WaitingFor = (c.getPolledNodes() &^ c.getAgreedLostNodes() &^ c.selectRepliers(c.isRecent)).ListIDs()
		status.Reason = c.explainWait(status.WaitingFor)
		return status
	}
	if status.Leader = r.voter.getLeader(); status.Leader == 0 {
		for _, id := range (r.state.GetMemberSet() &^ hardState.Lost).ListIDs() {
			if !r.isReachable(id) {
				status.WaitingFor = append(status.WaitingFor, id)
			}
		}
		status.Reason = "electing a leader"
		if len(status.WaitingFor) > 0 {
			status.Reason += "; " + explainMissingNodes(status.WaitingFor)
		}
	} else if !status.CanWrite {
		status.Reason = "committing the start of this node"
	}
	return status
}

func (c *recovery) explainWait(missing []model.NodeID) string {
	metadata := c.Storage.Log.GetMetadata()
	switch {
	case c.snapshot != nil:
		return fmt.Sprintf("copying the index from store node %d", c.snapshot.source)
	case c.canRead && !c.state.GetMemberSet().Contains(c.ID):
		return fmt.Sprintf("not a member; run `playhead store add %d=%s`", c.ID, c.Peers[c.ID])
	case c.foreignNodes != 0:
		return fmt.Sprintf("store nodes %v have the data directory of another cluster", c.foreignNodes.ListIDs())
	case len(missing) > 0:
		return explainMissingNodes(missing)
	case c.selectRepliers(c.hasMissingEntries) != 0:
		return "copying the log"
	case c.state.AppliedIndex < metadata.Compacted.Index || (c.clusterID != 0 && metadata.Last.Index == 0):
		return "the index is damaged and no other node has a copy; restore the data directory from a backup"
	case metadata.Last.Index == 0 && c.getMisconfiguredNodes() != 0:
		return fmt.Sprintf("cannot create the cluster: store nodes %v have other IDs in --peers", c.getMisconfiguredNodes().ListIDs())
	default:
		return "recovering"
	}
}

func explainMissingNodes(missing []model.NodeID) string {
	return fmt.Sprintf("waiting for store nodes %v; if node %d will not return, run `playhead store declare-lost %[2]d`",
		missing, missing[0])
}
