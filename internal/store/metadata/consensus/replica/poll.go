package replica

import (
	"cmp"
	"iter"
	"math"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/model"
)

const pollTicks = ticksPerSecond / 20

// pollReply is the latest reply of one peer.
type pollReply struct {
	*consensuspb.PollReply
	from             model.NodeID
	nonce, clusterID uint64
	position         model.Position
	// generation and syncedCommit are those of the consensuspb.Message.
	generation, syncedCommit uint64
	// hasStarted means that the sender's process has committed its start, so its history is the live one.
	hasStarted   bool
	receivedTick int
}

func (p *pollReply) getLast() raftlog.Position { return decodePosition(p.GetLast()) }

// selectSource returns the useful reply to copy from, or nil. It prefers the live history, and then the newest log.
func (c *recovery) selectSource(isUseful func(*pollReply) bool) (source *pollReply) {
	for reply := range c.iterateReplies() {
		switch {
		case !isUseful(reply), source != nil && source.hasStarted && !reply.hasStarted:
		case source == nil, reply.hasStarted && !source.hasStarted,
			cmp.Or(reply.getLast().Compare(source.getLast()), cmp.Compare(reply.GetCommitIndex(), source.GetCommitIndex())) > 0:
			source = reply
		}
	}
	return source
}

// iterateReplies yields the replies in the order of node IDs.
func (c *recovery) iterateReplies() iter.Seq[*pollReply] {
	return func(yield func(*pollReply) bool) {
		for _, reply := range c.replies {
			if reply != nil && !yield(reply) {
				return
			}
		}
	}
}

func (c *recovery) newPoll() *consensuspb.Message {
	commitIndex := c.Storage.Log.GetMetadata().Commit
	poll := &consensuspb.Poll{
		Round: c.round, CommitIndex: commitIndex, RetainIndex: commitIndex, PolledNodes: uint32(c.getPolledNodes()),
		IsBlank: c.writer.next.HardState.IsBlank, MinSyncedCommit: c.getMinSyncedCommit(), CopiedBytes: uint64(c.copiedBytes),
	}
	if c.snapshot != nil {
		poll.RetainIndex = max(commitIndex, c.snapshot.minAppliedIndex)
	} else if c.isRemoved() {
		poll.RetainIndex = math.MaxUint64
	}
	for reply := range c.iterateReplies() {
		poll.PreviousIncarnation = max(poll.PreviousIncarnation, reply.GetPollerIncarnation())
	}
	return &consensuspb.Message{Body: &consensuspb.Message_Poll{Poll: poll}}
}

func (c *recovery) broadcastPoll() {
	c.nextPollTick = c.tick + pollTicks
	// A configured node that was removed is not waited for, but may know the members' addresses.
	for _, id := range (c.getPolledNodes() | c.getConfiguredNodes()&^model.NewNodeSet(c.ID)).ListIDs() {
		c.sendMessage(id, c.newPoll())
		if c.getAddress(id) == "" || (c.tick-c.startTick >= silenceTicks && !c.selectRepliers(c.isRecent).Contains(id)) {
			for _, address := range c.listOtherAddresses(id) {
				c.sendToAddress(id, address, c.newPoll())
			}
		}
	}
}

func (c *recovery) handleReply(message *consensuspb.Message) {
	reply := &pollReply{
		PollReply: message.GetPollReply(), from: getSender(message),
		nonce: message.GetNonce(), clusterID: message.GetClusterId(), receivedTick: c.tick,
		position: getPosition(message), hasStarted: message.GetIncarnation() > 0,
		generation: message.GetGeneration(), syncedCommit: message.GetSyncedCommit(),
	}
	previous := c.replies[reply.from]
	if reply.GetPollNonce() != c.nonce || (previous != nil && reply.GetRound() < previous.GetRound()) {
		return
	}
	// The replies must come from processes that were all alive at one instant.
	// Otherwise more than f of them could be from damaged disks, although at most f
	// disks were ever damaged at the same time. A new nonce therefore starts a new round.
	if previous == nil || previous.nonce != reply.nonce {
		if !failpoint.IsActive(failpoint.PollInOneRound) {
			c.round++
		}
		c.nextPollTick = min(c.nextPollTick, c.tick+1)
	}
	c.replies[reply.from] = reply
	c.foreignNodes &^= model.NewNodeSet(reply.from)
	c.adoptLostNodes(reply)
	if c.fetch.isAnsweredBy(reply) {
		c.fetch.reply = reply
	} else if reply.GetSlice() != nil {
		c.fetch.waitTick = c.tick // The answer may be queued behind this obsolete one.
	}
}

// removeInvalidReplies deletes the replies of nodes of other clusters, histories or generations, and of those declared lost.
func (c *recovery) removeInvalidReplies() {
	for reply := range c.iterateReplies() {
		if c.isForeign(reply.clusterID) || c.getHistory().HasDivergedFrom(reply.position) ||
			c.writer.next.HardState.Lost.Contains(reply.from) || c.isEarlierGeneration(reply.from, reply.generation) {
			c.replies[reply.from] = nil
		}
	}
}

// getPolledNodes returns every other node that any reply knows of. This node's
// own disk may predate a growth of the cluster.
func (c *recovery) getPolledNodes() model.NodeSet {
	nodes := c.getKnownNodes() | c.callerNodes
	for reply := range c.iterateReplies() {
		nodes |= model.NodeSet(reply.GetKnownNodes())
	}
	return nodes &^ model.NewNodeSet(c.ID) &^ c.getRemovedNodes()
}

func (c *recovery) selectRepliers(isSelected func(*pollReply) bool) (nodes model.NodeSet) {
	for reply := range c.iterateReplies() {
		if isSelected(reply) {
			nodes |= model.NewNodeSet(reply.from)
		}
	}
	return nodes
}

func (c *recovery) getRepliers() model.NodeSet {
	return c.selectRepliers(func(*pollReply) bool { return true })
}

func (c *recovery) isRecent(reply *pollReply) bool { return c.tick-reply.receivedTick < silenceTicks }

// isPollComplete reports whether every node that is not lost has answered the current round.
func (c *recovery) isPollComplete() bool {
	answered := c.selectRepliers(func(reply *pollReply) bool { return reply.GetRound() == c.round })
	if failpoint.IsActive(failpoint.PollOfMajority) {
		return 2*answered.Len() >= c.getPolledNodes().Len()
	}
	return c.getPolledNodes()&^c.getAgreedLostNodes()&^answered == 0
}

// resolveClusterID reports whether it is safe to copy from the repliers. A node
// with an empty disk joins the cluster of a majority, or else the only cluster
// in a complete poll, so that it never copies from a peer with a foreign disk.
func (c *recovery) resolveClusterID() bool {
	identified := c.selectRepliers(func(reply *pollReply) bool { return reply.clusterID != 0 })
	for _, id := range identified.ListIDs() {
		candidate := c.replies[id]
		holders := c.selectRepliers(func(reply *pollReply) bool { return reply.clusterID == candidate.clusterID })
		isMajority := holders.Len() > 1 && holders.HasMajorityOf(model.NodeSet(candidate.GetMemberNodes()))
		if c.clusterID == 0 && (isMajority || (holders == identified && c.isPollComplete())) {
			c.clusterID = candidate.clusterID
		}
	}
	c.removeInvalidReplies()
	return c.clusterID != 0 || identified == 0
}
