package replica

import (
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/model"
)

// recovery is the state of a replica that does not take part in Raft. A node
// cannot tell an old or empty disk from an ordinary restart, so before it votes
// it regains everything that it may have acknowledged, in one of two ways:
//
//   - Barrier: the other nodes commit an entry with its nonce, and it copies the
//     log through that entry.
//   - Poll: every node reports its term and log, and it adopts the greatest of each.
//
// Both adopt the highest term in the replies and record a vote for this node in it, so that it cannot vote twice.
// If a poll shows that a majority has lost its logs, the recovery waits for an operator.
type recovery struct {
	*Replica
	startTick int
	// resumeIndex is set if a voter has left Raft only to copy a snapshot. It has
	// lost no state, and resumes once it has applied this index.
	resumeIndex uint64

	round        uint64
	nextPollTick int
	replies      [model.MaxNodeCount + 1]*pollReply
	foreignNodes model.NodeSet
	// callerNodes have treated this node as a member, or have a cluster ID and contacted it while it had none.
	callerNodes model.NodeSet
	// laterGenerationNodes have refused the directory as that of a removed node.
	laterGenerationNodes model.NodeSet
	// duplicateTick is the time of the first refusal as a duplicate, or 0.
	duplicateTick int

	// unstableTick is the time since which mayServe has waited, or 0.
	unstableTick int

	// creationEndTick is the time at which the latest call of CreateCluster expires.
	creationEndTick int
	// acceptedRound is the round in which AcceptLoss found a majority lost, or nil.
	acceptedRound *uint64

	// timeoutCount is the number of transfers that have timed out. See scaleTimeout.
	timeoutCount int
	fetch        logFetch
	snapshot     *incomingSnapshot
	snapshotProgress
	// isLagging is set from a snapshot or a slice that ends before its source's log, until the node has caught up.
	// A voter would no longer keep its peers from compacting that log, and would delay its clients.
	isLagging   bool
	isFinishing bool
}

// The ways in which a recovery completes.
const barrierMethod, pollMethod, snapshotMethod = "barrier", "poll", "snapshot"

func newRecovery(r *Replica, resumeIndex uint64) *recovery {
	// The first round exceeds every round of an earlier recovery with the same nonce.
	return &recovery{Replica: r, startTick: r.tick, resumeIndex: resumeIndex, round: uint64(r.tick) << 16}
}

func (c *recovery) handleTick() {
	if c.hasReplayed && c.tick >= c.nextPollTick {
		c.broadcastPoll()
	}
}

// advance takes the next step. Steps do not overlap, so each sees a log and an
// index that reflect all earlier ones.
func (c *recovery) advance() {
	metadata := c.Storage.Log.GetMetadata()
	c.writer.isCommitDue = true
	if c.isFinishing || c.writer.isBusy || c.writer.needsWrite(metadata.HardState) ||
		c.applier.isBusy || len(c.applier.entries) > 0 || c.checkpoints.isBusy {
		return
	}
	if c.snapshot != nil {
		c.continueSnapshot()
		return
	}
	if appliedIndex := c.state.AppliedIndex; metadata.Compacted.Index <= appliedIndex && appliedIndex < metadata.Commit {
		if !c.canRead || c.mayServe(metadata.Commit) {
			c.applier.entries, c.err = c.Storage.Log.Entries(appliedIndex+1, metadata.Commit+1, maxApplyBytes)
		}
		return
	}
	c.hasReplayed = true
	switch {
	case c.isEarlierGeneration(c.ID, c.getGeneration()):
		c.err = ErrEarlierGeneration
	case !c.resolveClusterID(), c.isRemoved():
	case c.state.AppliedIndex < metadata.Compacted.Index: // The index was discarded.
		c.startSnapshot()
	case c.mayHaveMissedRestore():
		c.copyLog()
	default:
		// URLs that are issued before the poll of a restored store completes would end at once.
		mayAwaitEpoch := c.tick-c.startTick < silenceTicks && c.findOrigin() != storage.Original
		c.canRead = c.canRead || c.hasCaughtUpWithMajority() && !mayAwaitEpoch && c.mayServe(c.state.AppliedIndex)
		switch method := c.findCompletedMethod(); {
		case method != "" && c.partialSource != 0:
			c.removePartialSnapshot()
		case method != "":
			c.finish(method)
		case c.tick < c.creationEndTick && c.canCreateCluster():
			c.bootstrapCluster()
		case c.isLossAccepted():
			c.recordLoss()
		default:
			c.copyLog()
		}
	}
}

// isRemoved reports whether the directory is that of a former member. It copies nothing more, since no purge would erase that.
func (c *recovery) isRemoved() bool {
	return c.state.RemovedNodes.Contains(c.ID) && c.getGeneration() == c.state.Generations[c.ID] &&
		!failpoint.IsActive(failpoint.RemovedNodeCopiesLog)
}

func (c *recovery) hasCaughtUpWithMajority() bool {
	ahead := c.selectRepliers(func(reply *pollReply) bool {
		return c.isRecent(reply) && reply.GetCommitIndex() > c.state.AppliedIndex
	})
	agreeing := c.selectRepliers(c.isRecent) | model.NewNodeSet(c.ID)
	// The directory of a smaller cluster is a majority of its own members, so the other configured nodes must get to object.
	isOwnDirectory := agreeing.HasMajorityOf(c.getConfiguredNodes()&^c.state.RemovedNodes) ||
		(!c.hasMoved() && c.foreignNodes == 0 && c.tick-c.startTick >= silenceTicks)
	return ahead == 0 && agreeing.HasMajorityOf(c.state.GetMemberSet()) && isOwnDirectory
}

// getNodesWithNewerLog returns the repliers whose log is more up to date than this node's.
func (c *recovery) getNodesWithNewerLog() model.NodeSet {
	last := c.Storage.Log.GetMetadata().Last
	return c.selectRepliers(func(reply *pollReply) bool { return reply.getLast().Compare(last) > 0 })
}

// getNodesWithNewerIndex returns the repliers whose history this node cannot compare with its own yet.
func (c *recovery) getNodesWithNewerIndex() model.NodeSet {
	return c.selectRepliers(func(reply *pollReply) bool { return reply.position.AppliedIndex > c.state.AppliedIndex })
}

// findCompletedMethod names the way in which the recovery is complete, or returns "".
func (c *recovery) findCompletedMethod() string {
	isMember := c.state.GetMemberSet().Contains(c.ID)
	switch {
	case c.isLagging && !failpoint.IsActive(failpoint.VoteWhileLagging):
	case c.resumeIndex > 0:
		// A majority includes a node with each committed entry, unless that was lost. Silence proves nothing.
		hasMajority := (c.selectRepliers(c.isRecent) | model.NewNodeSet(c.ID)).HasMajorityOf(c.state.GetMemberSet())
		hasNoSource := c.tick-c.startTick > silenceTicks && c.selectRepliers(c.hasMissingEntries) == 0 &&
			(hasMajority || failpoint.IsActive(failpoint.PartitionEndsSnapshot))
		if c.state.AppliedIndex >= c.resumeIndex || hasNoSource {
			return snapshotMethod
		}
	// Each replier has durably withdrawn any declaration that this node is lost,
	// and one of f+1 keeps its disk.
	case failpoint.ChooseValue(failpoint.BarrierOfEarlierStart, c.incarnation > 0, isMember) &&
		(c.getRepliers()&c.state.GetMemberSet()).Len() > c.state.GetFaultTolerance():
		return barrierMethod
	case isMember && c.tick-firstTick >= reconnectTicks && c.isPollComplete() && !c.isMajorityLost() &&
		(c.getNodesWithNewerLog()|c.getNodesWithNewerIndex() == 0 || failpoint.IsActive(failpoint.PollWithoutLogCopy)),
		isMember && failpoint.IsActive(failpoint.RestartWithoutRecovery):
		return pollMethod
	}
	return ""
}

func (c *recovery) adoptHighestTerm() {
	hardState := &c.writer.next.HardState
	for reply := range c.iterateReplies() {
		hardState.Term = max(hardState.Term, reply.GetTerm())
	}
	hardState.Vote = uint64(c.ID)
}

func (c *recovery) finish(method string) {
	c.Logger.Info("store recovery is complete", "method", method, "applied_index", c.state.AppliedIndex)
	if method == pollMethod {
		c.detectRestore()
		c.unpolledNodes = ^c.getRepliers()
	}
	c.adoptHighestTerm()
	c.adoptConfirmedAddresses()
	c.writer.next.HardState.Lost = c.getAgreedLostNodes()
	c.endBlankState()
	c.isFinishing = true
	c.writer.addCallback(c.markOriginal)
	c.writer.addCallback(c.startVoter)
}
