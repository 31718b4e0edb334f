package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// These schedules are too specific for random faults to reach them often.

func newNodeSet(nodes ...*node) (set model.NodeSet) {
	for _, node := range nodes {
		set |= model.NewNodeSet(node.id)
	}
	return set
}

// commitTitle commits one object through leader.
func (w *world) commitTitle(leader *node, titleHash uint64) {
	key := segment.TitleVersion{TitleHash: titleHash}.Key(segment.Track720p, 0)
	upload, _ := w.writeShards(key)
	leader.propose(func([]index.Result) {}, index.Commit{Key: key, Upload: upload})
	w.requireProgress("a visible key", func() bool { _, isVisible := w.checker.digests[key]; return isVisible })
}

func (n *node) restartWithDisk(disk *vfs.MemFS) {
	n.replaceDisk(disk)
	n.start()
}

func TestScenarioLossOfAMajorityIsDetected(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(w *world) {
		nodes := w.listNodesFromLeader()
		nodes[2].crash()
		w.commitTitle(nodes[0], 1)
		nodes[0].restartWithDisk(vfs.NewCrashableMem())
		nodes[1].restartWithDisk(vfs.NewCrashableMem())
		nodes[2].start()
		w.checkFinalState(nodes)
	})
	require.ErrorContains(t, violation, "safety:")
}

func TestScenarioRepliesFromDisksDamagedAtDifferentTimes(t *testing.T) {
	_, violation := simulate(1, 5, discardLogger, func(w *world) {
		nodes := w.listNodesFromLeader()
		leader, first, second, lagging := nodes[0], nodes[1], nodes[2], newNodeSet(nodes[3:]...)
		w.isolateNodes(lagging)
		w.commitTitle(leader, 1)
		leader.crash()
		first.restartWithDisk(vfs.NewCrashableMem())
		second.restartWithDisk(vfs.NewCrashableMem())
		w.healNetwork()
		w.runFor(300 * time.Millisecond) // first now holds an empty reply from second.

		w.isolateNodes(newNodeSet(first))
		leader.start()
		w.requireProgress("a copy", func() bool { return second.getStatus().CanRead })
		w.healNetwork()
		w.blockLinks(newNodeSet(leader), newNodeSet(first))
		first.ignoredRepliers = newNodeSet(second)
		w.requireProgress("a recovery", func() bool { return !second.isDamaged })

		w.healNetwork()
		w.isolateNodes(newNodeSet(second))
		leader.restartWithDisk(vfs.NewCrashableMem())
		w.runFor(3 * time.Second)
		w.healNetwork()
		first.ignoredRepliers = 0
		w.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioFollowerLosesEntryThatLeaderHasNotSynced(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(w *world) {
		nodes := w.listNodesFromLeader()
		nodes[0].diskStallEndTime = w.now + 240*time.Millisecond
		w.blockLinks(newNodeSet(nodes[0]), newNodeSet(nodes[2]))
		nodes[0].propose(func([]index.Result) {})
		w.runFor(30 * time.Millisecond)
		nodes[1].restartWithDisk(vfs.NewCrashableMem())
		w.runFor(time.Second)
		w.healNetwork()
		w.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioOldDiskHoldsWithdrawnLostDeclaration(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(w *world) {
		nodes := w.listNodesFromLeader()
		leader, lagging, returning := nodes[0], nodes[1], nodes[2]
		returning.crash()
		w.runFor(2 * time.Second)
		requireNoError(leader.process.replica.DeclareLost(returning.id, func() {}))
		w.runFor(time.Second)
		backup := cloneDisk(leader.disk)
		returning.start()
		w.waitUntilWritable(nodes)

		w.isolateNodes(newNodeSet(lagging))
		w.commitTitle(leader, 1)
		w.healNetwork()
		w.isolateNodes(newNodeSet(returning))
		leader.replaceDisk(backup)
		w.runFor(100 * time.Millisecond) // A message still in flight would withdraw the declaration again.
		leader.start()
		w.runFor(3 * time.Second)
		w.healNetwork()
		w.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioLaggingVoterDeclaresUnknownMemberLost(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(w *world) {
		nodes := w.listNodesFromLeader()
		w.isolateNodes(newNodeSet(nodes[2]))
		w.addNode(4)
		added := w.nodes[3]
		w.runFor(time.Second)
		requireNoError(nodes[0].process.replica.ProposeMember(added.id, added.getAddress()))
		w.waitUntilWritable([]*node{added})
		added.crash()
		for _, node := range nodes[:2] {
			node.crash()
			node.start()
		}
		w.healNetwork()
		w.runFor(2 * time.Second)
		for _, node := range nodes {
			requireNoError(node.process.replica.DeclareLost(added.id, func() {}))
		}
		w.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioLaggingFollowerCopiesSnapshotWithoutAQuorum(t *testing.T) {
	w, violation := simulate(1, 3, discardLogger, func(w *world) {
		nodes := w.listNodesFromLeader()
		w.isolateNodes(newNodeSet(nodes[2]))
		for titleHash := uint64(0); nodes[0].process.storage.Log.GetMetadata().Compacted.Index < 50; titleHash++ {
			w.commitTitle(nodes[0], titleHash)
		}
		nodes[1].crash()
		w.healNetwork()
		w.checkFinalState([]*node{nodes[0], nodes[2]})
	})
	require.NoError(t, violation)
	require.Positive(t, w.coverage["snapshot"])
}
