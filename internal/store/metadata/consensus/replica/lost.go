package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// A declaration that a node is lost is needed most when nothing can be committed. So each node
// first records it in its hard state, for the poll, and a voter then commits it, for the placements.

// ErrRunning means that the node to be declared lost has not been silent for long enough.
var ErrRunning = errors.New("was running within the last second; stop it before declaring it lost")

// DeclareLost records that the process of a node is not running, and calls
// onDurable once that is on disk. A poll skips a node that all other nodes have
// declared lost. Any message from the node withdraws the declaration. The node need not be
// known here, because it may be in the configuration of a peer.
func (r *Replica) DeclareLost(id model.NodeID, onDurable func()) error {
	switch {
	case id < 1 || id > model.MaxNodeCount:
		return fmt.Errorf("store node ID is %d, expected 1 to %d", id, model.MaxNodeCount)
	case r.isReachable(id):
		return fmt.Errorf("store node %d %w", id, ErrRunning)
	case !r.canDeclareLost(model.NewNodeSet(id)):
		return fmt.Errorf("store nodes %v cannot all be lost, because the rest is not a majority; %s",
			(r.writer.next.HardState.Lost | model.NewNodeSet(id)).ListIDs(), startAdvice)
	}
	r.writer.next.HardState.Lost |= model.NewNodeSet(id)
	r.writer.addCallback(onDurable)
	return nil
}

// getAwaitedNodes returns every node that a poll of this node or of a peer includes.
func (r *Replica) getAwaitedNodes() model.NodeSet {
	nodes := r.getKnownNodes()
	if r.recovery != nil {
		nodes |= r.recovery.getPolledNodes()
	}
	for _, peer := range r.peers {
		nodes |= model.NodeSet(peer.poll.GetPoll().GetPolledNodes())
	}
	return nodes
}

func (r *Replica) canDeclareLost(nodes model.NodeSet) bool {
	members := r.state.GetMemberSet()
	if members == 0 {
		members = r.getAwaitedNodes()
	}
	return (members &^ r.writer.next.HardState.Lost &^ nodes).HasMajorityOf(members)
}

// getAgreedLostNodes returns the nodes that are declared lost here and in every
// reply. One node's declaration is not enough, because its disk may be old.
func (c *recovery) getAgreedLostNodes() model.NodeSet {
	lost := c.writer.next.HardState.Lost
	removed := c.getRemovedNodes()
	for reply := range c.iterateReplies() {
		if removed.Contains(reply.from) || failpoint.IsActive(failpoint.UnilateralLostDeclaration) {
			continue
		}
		lost &= model.NodeSet(reply.GetLostNodes())
	}
	return lost
}

// adoptLostNodes gives a blank log the committed declarations that its predecessor would have held.
func (c *recovery) adoptLostNodes(reply *pollReply) {
	for _, id := range model.NodeSet(reply.GetLostNodes() & reply.GetCommittedLostNodes()).ListIDs() {
		if hardState := &c.writer.next.HardState; hardState.IsBlank && id != c.ID && c.peers[id].lastMessageTick == 0 {
			hardState.Lost |= model.NewNodeSet(id)
		}
	}
}

// getLoggedMembers returns the members as they would be if all additions in the log were committed.
func (c *recovery) getLoggedMembers() model.NodeSet {
	return (c.state.GetMemberSet() | c.Storage.Log.GetMetadata().GetAddedNodes()) &^ c.state.RemovedNodes
}

func (c *recovery) getBlankMembers() model.NodeSet {
	nodes := c.selectRepliers((*pollReply).GetIsBlank)
	if c.writer.next.HardState.IsBlank {
		nodes |= model.NewNodeSet(c.ID)
	}
	return nodes & c.getLoggedMembers()
}

// getNodesWithoutLog returns the members that may have acknowledged entries which the poll cannot find.
// A node whose loss is committed has acknowledged nothing since.
func (c *recovery) getNodesWithoutLog() model.NodeSet {
	return c.getBlankMembers() | c.getAgreedLostNodes()&^c.state.LostNodes&c.getLoggedMembers()
}

// isMajorityLost reports whether an entry may have been committed that no polled log holds. The
// missing disks may only be unmounted, and publishing without them could create second versions.
//
// Half of an even number counts too. No entry is missing then, but a remount would hide more than f shards of each later segment.
func (c *recovery) isMajorityLost() bool {
	members := c.getLoggedMembers()
	isHalfBlank := members.GetFaultTolerance() > 0 && c.getBlankMembers().Len() > members.GetFaultTolerance() &&
		!failpoint.IsActive(failpoint.BlankHalfContinues)
	return c.clusterID != 0 && c.isPollComplete() && c.getNodesWithNewerLog() == 0 &&
		(c.getNodesWithoutLog().HasMajorityOf(members) || isHalfBlank)
}

// AcceptLoss lets the recovery continue from the newest remaining log, if Status.Blocker is MajorityLost.
// The caller repeats the call while that blocker lasts.
func (r *Replica) AcceptLoss() {
	if c := r.recovery; c != nil && c.isMajorityLost() {
		c.acceptedRound = new(c.round)
	}
}

func (c *recovery) isLossAccepted() bool {
	return c.acceptedRound != nil && *c.acceptedRound == c.round && c.writer.next.HardState.IsBlank && c.isMajorityLost()
}

// recordLoss makes this log count in polls. The same write makes it the newest one, with an entry in a term
// that has no leader, so every node that continues has copied that entry. If no commit can be missing, the series stays.
func (c *recovery) recordLoss() {
	mayLackCommits := c.getNodesWithoutLog().HasMajorityOf(c.getLoggedMembers())
	c.adoptHighestTerm()
	if c.endBlankState(); !mayLackCommits {
		return
	}
	hardState := &c.writer.next.HardState
	hardState.Term++
	c.writer.appendEntries([]*raftpb.Entry{{
		Term: new(hardState.Term), Index: new(c.Storage.Log.GetMetadata().Last.Index + 1),
		Data: encodePayload(batchID{}, index.EndSeries{}),
	}})
}

// ListUnappliedCommands returns the commands that AcceptLoss would add to the index, if Status.Blocker is MajorityLost.
func (r *Replica) ListUnappliedCommands() (commands []index.Command, err error) {
	log := r.Storage.Log
	err = ReadCommands(log, r.state.AppliedIndex, log.GetMetadata().Last.Index, func(command index.Command) {
		commands = append(commands, command)
	})
	return commands, err
}
