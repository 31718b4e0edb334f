package replica

import (
	"errors"
	"math"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model"
)

// A poll skips removed nodes, so their IDs cannot simply be added again: an old disk would hide the new member. Instead
// index.ReleaseID starts a new generation of the ID, and the addition waits until all members have that entry on disk.
// At most f disks are old, so every poll then learns of the release, and treats the ID like one that was never used.

// ErrEarlierGeneration means that the directory is that of a removed node, whose ID was released for a new one.
var ErrEarlierGeneration = errors.New("the data directory belongs to a removed node, whose ID is in use again; " +
	"stop this process, or start it with an empty directory")

// getGeneration returns the generation of the directory. A blank one can join in any.
func (r *Replica) getGeneration() uint64 {
	if hardState := r.writer.next.HardState; !hardState.IsBlank {
		return hardState.Generation
	}
	return math.MaxUint64
}

func (r *Replica) isEarlierGeneration(id model.NodeID, generation uint64) bool {
	return generation < r.state.Generations[id] && !failpoint.IsActive(failpoint.DiskOfEarlierGeneration)
}

// handleGenerationRefusal believes a node that has started, or a majority. Another may have missed a restore.
// After a restart of all nodes none can start, because their poll waits for the ID of this one.
func (r *Replica) handleGenerationRefusal(message *consensuspb.Message) {
	hasMajority := false
	if c := r.recovery; c != nil && !failpoint.IsActive(failpoint.GenerationNeedsStartedNode) {
		c.laterGenerationNodes |= model.NewNodeSet(getSender(message))
		hasMajority = c.laterGenerationNodes.HasMajorityOf(c.getConfiguredNodes())
	}
	if message.GetIncarnation() > 0 || hasMajority {
		r.err = ErrEarlierGeneration
	}
}

// endBlankState makes the log count in polls, for the current generation of this node's ID.
func (c *recovery) endBlankState() {
	hardState := &c.writer.next.HardState
	hardState.IsBlank, hardState.Generation = false, c.state.Generations[c.ID]
}

// getRemovedNodes returns the removed nodes of the newest index, because an older one may predate a release.
func (c *recovery) getRemovedNodes() model.NodeSet {
	nodes, appliedIndex := c.state.RemovedNodes, c.state.AppliedIndex
	for reply := range c.iterateReplies() {
		if failpoint.IsActive(failpoint.RemovalOfAnyIndex) {
			nodes |= model.NodeSet(reply.GetRemovedNodes())
		} else if reply.GetAppliedIndex() > appliedIndex {
			nodes, appliedIndex = model.NodeSet(reply.GetRemovedNodes()), reply.GetAppliedIndex()
		}
	}
	return nodes
}

// getMinSyncedCommit returns the consensuspb.Poll field of that name.
func (c *recovery) getMinSyncedCommit() uint64 {
	commitIndex := c.state.AppliedIndex
	for _, id := range (c.state.GetMemberSet() &^ c.state.LostNodes).ListIDs() {
		if c.replies[id] == nil {
			return 0
		}
		commitIndex = min(commitIndex, c.replies[id].syncedCommit)
	}
	return commitIndex
}
