package replica

import (
	"cmp"
	"fmt"
	"time"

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
	// NeedsEpoch is Replica.NeedsEpoch. It excludes CanRead.
	NeedsEpoch bool
	// CanWrite means that the index holds this start's incarnation, so the node may
	// issue receipts. Proposals also need a Leader.
	CanWrite bool
	// Lost holds the nodes that were declared lost on this node and have not returned.
	Lost []model.NodeID
	// WaitingFor holds the unreachable nodes, while there is no Leader.
	WaitingFor []model.NodeID
	// Reason tells an operator why the node cannot commit. It is empty if it can.
	Reason  string
	Blocker Blocker
	// Incarnation is that of this start, or 0 until the index holds it.
	Incarnation uint64
	// WriteStall is the age of the log write in progress.
	WriteStall time.Duration
	// ApplyStall is the age of the index update in progress, if that is far longer than usual.
	ApplyStall time.Duration
	// ProposalStall is the time for which the leader has been in contact without the oldest forwarded proposal being applied.
	ProposalStall time.Duration
	// Lag is the time since the index was known to hold all that the leader had declared stable. It includes LeaderSilence.
	Lag time.Duration
	// LeaderSilence is the time since a follower has heard of a round trip between its leader and a majority.
	LeaderSilence time.Duration
	// Addresses holds, by ID, the address at which this node contacts each member. An unknown one is empty.
	Addresses [model.MaxNodeCount + 1]string
}

// Blocker classifies a Reason that may need an operator. A greater value is more specific.
type Blocker uint8

const (
	// NoBlocker means that the node can commit, or is making progress.
	NoBlocker Blocker = iota
	// MissingNodes means that nodes are unreachable, or cannot take part with the disks or flags that they have.
	MissingNodes
	// NotCreated means that all nodes are empty. CreateCluster resolves it.
	NotCreated
	// MajorityLost means that most members have lost their logs. AcceptLoss resolves it.
	MajorityLost
)

const startAdvice = "start them, with an empty data directory where the disk is gone"

// GetStatus returns the current status.
func (r *Replica) GetStatus() Status {
	hardState := r.writer.next.HardState
	status := Status{
		Term: hardState.Term, CommitIndex: hardState.Commit, Lost: hardState.Lost.ListIDs(),
		IsRecovering: r.recovery != nil, NeedsEpoch: r.NeedsEpoch(), Incarnation: r.incarnation,
		Lag: time.Duration(r.measureLagTicks()) * TickInterval,
	}
	status.CanRead = r.canRead && !status.NeedsEpoch
	status.CanWrite = status.CanRead && r.incarnation > 0
	if r.writer.isBusy {
		status.WriteStall = time.Duration(r.tick-r.writer.startTick) * TickInterval
	}
	if r.isApplierStalled() {
		status.ApplyStall = time.Duration(r.tick-r.applier.startTick) * TickInterval
	}
	for _, member := range r.state.Members {
		status.Addresses[member.ID] = r.getAddress(member.ID)
	}
	if c := r.recovery; c != nil {
		missing := c.getPolledNodes() &^ c.getAgreedLostNodes() &^ c.selectRepliers(c.isRecent)
		status.WaitingFor = missing.ListIDs()
		status.Blocker, status.Reason = c.explainWait(missing)
		return status
	}
	if status.Leader = r.voter.getLeader(); status.Leader != 0 && status.Leader != r.ID {
		status.LeaderSilence = time.Duration(r.tick-r.voter.election.contactTick) * TickInterval
	}
	if status.Leader == 0 {
		var missing model.NodeSet
		for _, id := range (r.state.GetMemberSet() &^ hardState.Lost).ListIDs() {
			if !r.isReachable(id) {
				missing |= model.NewNodeSet(id)
			}
		}
		status.WaitingFor, status.Reason = missing.ListIDs(), "electing a leader"
		if diverged := missing & r.voter.divergedNodes; diverged != 0 {
			status.Blocker, status.Reason = MissingNodes, explainForeignNodes(diverged)
		} else if missing != 0 {
			status.Reason += "; " + r.explainMissingNodes(missing)
		}
	} else if status.NeedsEpoch {
		status.Reason = "committing the epoch that follows a restore"
	} else if !status.CanWrite {
		status.Reason = "committing the start of this node"
	} else if !r.state.Series.IsOpen() {
		status.Reason = "committing the next series"
	} else if batches := r.proposals.batches; len(batches) > 0 && status.Leader != r.ID && batches[0].term == status.Term {
		status.ProposalStall = time.Duration(max(r.voter.election.contactTick-batches[0].termTick, 0)) * TickInterval
	}
	return status
}

func (c *recovery) explainWait(missing model.NodeSet) (Blocker, string) {
	metadata := c.Storage.Log.GetMetadata()
	foreign := c.foreignNodes & missing
	if c.mayHaveMissedRestore() {
		foreign |= c.foreignNodes & c.getSilentRemovedNodes() &^ c.getAwaitedRemovedNodes()
	}
	switch {
	case c.snapshot != nil:
		return NoBlocker, fmt.Sprintf("copying the index from store node %d (%d%%)",
			c.snapshot.source, 100*min(c.copiedBytes, c.totalBytes)/max(c.totalBytes, 1))
	case !c.hasReplayed:
		return NoBlocker, "replaying the log"
	case c.state.RemovedNodes.Contains(c.ID) && !metadata.IsBlank:
		return NoBlocker, "removed from the store; stop this process"
	case foreign != 0:
		return MissingNodes, explainForeignNodes(foreign)
	case c.getAwaitedRemovedNodes() != 0:
		return MissingNodes, fmt.Sprintf("waiting for the removed store nodes %v, which a restore may have made the store again; "+
			"if they are gone, delete them from --peers and restart this node", c.getAwaitedRemovedNodes().ListIDs())
	case c.selectRepliers(c.hasMissingEntries) == 0 && c.isMajorityLost():
		return MajorityLost, fmt.Sprintf("store nodes %v, at least half, have empty or lost data directories; mount their disks "+
			"and restart them or, if the data is gone, run `playhead purge --unreadable`", c.getNodesWithoutLog().ListIDs())
	case c.canRead && !c.getLoggedMembers().Contains(c.ID):
		return NoBlocker, fmt.Sprintf("not a member; run `playhead store add %d=%s`", c.ID, c.Peers[c.ID])
	case missing != 0 && !c.hasFoundCluster():
		return NoBlocker, fmt.Sprintf(
			"the data directory is empty; waiting for store nodes %v, which may hold the store; start them",
			missing.ListIDs())
	case missing != 0:
		return MissingNodes, c.explainMissingNodes(missing)
	case c.selectRepliers(c.hasMissingEntries) != 0:
		return NoBlocker, "copying the log"
	case c.state.AppliedIndex < metadata.Compacted.Index || (c.clusterID != 0 && metadata.Last.Index == 0):
		return MissingNodes, "the index is damaged and no other node has a copy; restore the data directory from a backup"
	case c.hasFoundCluster():
		return NoBlocker, "recovering"
	case c.getMisconfiguredNodes() != 0:
		return MissingNodes, fmt.Sprintf("the data directories are empty, and store nodes %v have other IDs in --peers",
			c.getMisconfiguredNodes().ListIDs())
	default:
		return NotCreated, fmt.Sprintf("the data directories of store nodes %v are empty; mount their disks and restart them "+
			"or, only to create a new store, run `playhead store init`", c.getConfiguredNodes().ListIDs())
	}
}

func (r *Replica) explainMissingNodes(missing model.NodeSet) string {
	if !r.canDeclareLost(missing) {
		return fmt.Sprintf("waiting for store nodes %v; %s", missing.ListIDs(), startAdvice)
	}
	advised := cmp.Or(missing&^r.writer.next.HardState.Lost, missing)
	return fmt.Sprintf("waiting for store nodes %v; if node %d will not return, run `playhead store declare-lost %[2]d`",
		missing.ListIDs(), advised.ListIDs()[0])
}
