package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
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
func (sim *cluster) commitTitle(leader *node, titleHash uint64) {
	key := segment.TitleVersion{TitleHash: titleHash}.Key(segment.Track720p, 0)
	upload, _ := sim.writeShards(key)
	leader.propose(func([]index.Result) {}, index.Commit{Key: key, Upload: upload})
	sim.requireProgress("a visible key", func() bool { _, isVisible := sim.checker.digests[key]; return isVisible })
}

func (n *node) restartWithDisk(disk *vfs.MemFS) {
	n.replaceDisk(disk)
	n.start()
}

func TestScenarioAcceptedLossOfAMajorityIsDetected(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		nodes[2].crash()
		sim.commitTitle(nodes[0], 1)
		nodes[0].restartWithDisk(vfs.NewCrashableMem())
		nodes[1].restartWithDisk(vfs.NewCrashableMem())
		nodes[2].start()
		sim.runFor(5 * time.Second)
		for _, node := range nodes {
			require.Equal(t, replica.MajorityLost, node.getStatus().Blocker)
			node.process.replica.AcceptLoss()
		}
		sim.checkFinalState(nodes)
	})
	require.ErrorContains(t, violation, "safety:")
}

func TestScenarioRepliesFromDisksDamagedAtDifferentTimes(t *testing.T) {
	_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, first, second, lagging := nodes[0], nodes[1], nodes[2], newNodeSet(nodes[3:]...)
		// Unlike empty disks, old ones cannot be told from intact ones.
		oldDisks := map[*node]*vfs.MemFS{leader: cloneDisk(leader.disk), first: cloneDisk(first.disk), second: cloneDisk(second.disk)}
		sim.isolateNodes(lagging)
		sim.commitTitle(leader, 1)
		leader.crash()
		first.restartWithDisk(oldDisks[first])
		second.restartWithDisk(oldDisks[second])
		sim.healNetwork()
		sim.runFor(300 * time.Millisecond) // first now holds an outdated reply from second.

		sim.isolateNodes(newNodeSet(first))
		leader.start()
		sim.requireProgress("a copy", func() bool { return second.getStatus().CanRead })
		sim.healNetwork()
		sim.blockLinks(newNodeSet(leader), newNodeSet(first))
		first.ignoredRepliers = newNodeSet(second)
		sim.requireProgress("a recovery", func() bool { return !second.isDamaged })

		sim.healNetwork()
		sim.isolateNodes(newNodeSet(second))
		leader.restartWithDisk(oldDisks[leader])
		sim.runFor(3 * time.Second)
		sim.healNetwork()
		first.ignoredRepliers = 0
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioFollowerLosesEntryThatLeaderHasNotSynced(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		nodes[0].diskStallEndTime = sim.now + 240*time.Millisecond
		sim.blockLinks(newNodeSet(nodes[0]), newNodeSet(nodes[2]))
		nodes[0].propose(func([]index.Result) {})
		sim.runFor(30 * time.Millisecond)
		nodes[1].restartWithDisk(vfs.NewCrashableMem())
		for range 400 * time.Millisecond / replica.TickInterval { // A fast clock lets the poll complete during the stall.
			nodes[1].process.replica.Tick()
		}
		sim.runFor(time.Second)
		sim.healNetwork()
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioOldDiskHoldsWithdrawnLostDeclaration(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, lagging, returning := nodes[0], nodes[1], nodes[2]
		returning.crash()
		sim.runFor(2 * time.Second)
		requireNoError(leader.process.replica.DeclareLost(returning.id, func() {}))
		sim.runFor(time.Second)
		backup := cloneDisk(leader.disk)
		returning.start()
		sim.waitUntilWritable(nodes)

		sim.isolateNodes(newNodeSet(lagging))
		sim.commitTitle(leader, 1)
		sim.healNetwork()
		sim.isolateNodes(newNodeSet(returning))
		leader.replaceDisk(backup)
		sim.runFor(100 * time.Millisecond) // A message still in flight would withdraw the declaration again.
		leader.start()
		sim.runFor(3 * time.Second)
		sim.healNetwork()
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioLaggingVoterDeclaresUnknownMemberLost(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		sim.isolateNodes(newNodeSet(nodes[2]))
		sim.addNode(4)
		added := sim.nodes[3]
		sim.runFor(time.Second)
		requireNoError(nodes[0].process.replica.ProposeMember(added.id, added.getAddress(), 0))
		sim.waitUntilWritable([]*node{added})
		added.crash()
		for _, node := range nodes[:2] {
			node.crash()
			node.start()
		}
		sim.healNetwork()
		sim.runFor(2 * time.Second)
		for _, node := range nodes {
			requireNoError(node.process.replica.DeclareLost(added.id, func() {}))
		}
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioLaggingFollowerCopiesSnapshotWithoutAQuorum(t *testing.T) {
	sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		sim.isolateNodes(newNodeSet(nodes[2]))
		for titleHash := uint64(0); nodes[0].process.storage.Log.GetMetadata().Compacted.Index < 50; titleHash++ {
			sim.commitTitle(nodes[0], titleHash)
		}
		nodes[1].crash()
		sim.healNetwork()
		sim.checkFinalState([]*node{nodes[0], nodes[2]})
	})
	require.NoError(t, violation)
	require.Positive(t, sim.coverage["snapshot"])
}

func TestScenarioFollowerReportsItsStalledProposalsAndWrites(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, follower := nodes[0], nodes[1]
		sim.blockLinks(newNodeSet(follower), newNodeSet(leader))
		follower.propose(func([]index.Result) {})
		sim.runFor(time.Second)
		require.Greater(t, follower.getStatus().ProposalStall, 900*time.Millisecond)
		sim.healNetwork()
		sim.requireProgress("the proposal", func() bool { return follower.getStatus().ProposalStall == 0 })

		follower.diskStallEndTime = sim.now + time.Minute
		sim.commitTitle(leader, 1)
		sim.runFor(time.Second)
		require.Greater(t, follower.getStatus().WriteStall, 900*time.Millisecond)
		require.Zero(t, leader.getStatus().WriteStall)
	})
	require.NoError(t, violation)
}

func TestScenarioRemovedNodeIsNoDuplicate(t *testing.T) {
	_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, lagging, removed := nodes[0], nodes[1], nodes[2]
		i := &injector{cluster: sim, members: newNodeSet(nodes...), targetMembers: newNodeSet(nodes...) &^ newNodeSet(removed)}
		sim.scheduleRepeatedly(50*time.Millisecond, time.Hour, i.advanceMembership)
		sim.blockLinks(newNodeSet(leader), newNodeSet(lagging))
		sim.runFor(6 * time.Second)
		sim.healNetwork()
		sim.runFor(2 * time.Second)
		require.Contains(t, removed.getStatus().Reason, "removed from the store")
	})
	require.NoError(t, violation)
}

func TestScenarioCommitAfterAHolderHasLostItsDisk(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes, key := sim.listNodesFromLeader(), segment.TitleVersion{TitleHash: 1}.Key(segment.Track720p, 0)
		upload, _ := sim.writeShards(key)
		upload.DataShardCount = 1
		nodes[1].restartWithDisk(vfs.NewCrashableMem())
		sim.waitUntilWritable(sim.nodes)
		nodes[0].propose(func([]index.Result) {}, index.Commit{Key: key, Upload: upload})
		sim.checkFinalState(sim.nodes)
	})
	require.NoError(t, violation)
}

// Every follower knows that the change is committed, and none that it is stable.
func TestScenarioElectionWithAnUnstableChangeOfTheMembers(t *testing.T) {
	_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		sim.addNode(6)
		sim.runFor(time.Second)
		leader, added, commitIndex := nodes[0], sim.nodes[5], nodes[0].getStatus().CommitIndex
		requireNoError(leader.process.replica.ProposeMember(added.id, added.getAddress(), 0))
		added.crash()
		sim.requireProgress("a commit", func() bool { return leader.getStatus().CommitIndex > commitIndex })
		sim.blockLinks(^model.NodeSet(0), newNodeSet(leader))
		sim.runFor(200 * time.Millisecond)
		leader.crash()
		sim.commitBarrier(nodes[1])
	})
	require.NoError(t, violation)
}
