package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

func (sim *cluster) newSettledInjector() (i *injector, nodesFromLeader []*node) {
	nodes := sim.listNodesFromLeader()
	return &injector{cluster: sim, members: newNodeSet(nodes...), targetMembers: newNodeSet(nodes...)}, nodes
}

func (n *node) getLineage() segment.Lineage { return n.process.storage.Index.GetState().Epochs.Lineage }

func (n *node) getEpoch(entry model.Entry) segment.Epoch {
	return n.process.storage.Index.GetState().Epochs.LabelEntry(entry).Epochs.First
}

// restoreAllNodes leaves no node out.
func (i *injector) restoreAllNodes() {
	i.crashAllNodes(nil)
	i.restoreBackup(i.nodes[0])
	for _, n := range i.nodes {
		n.start()
	}
	i.waitUntilWritable(i.nodes)
}

// publishUntilReady returns the entry of key, which it encodes again until one upload has committed.
func (sim *cluster) publishUntilReady(key segment.Key, reader *node) (entry model.Entry) {
	for attempt := 0; ; attempt++ {
		checkProperty(attempt < 100, "key %s does not become ready", key)
		sim.publishObject(key)
		sim.runFor(100 * time.Millisecond)
		if entry, err := reader.process.storage.Index.Lookup(key); err == nil {
			return reader.process.storage.Index.GetState().Epochs.LabelEntry(entry)
		}
	}
}

func TestScenarioRestoreEncodesAgainOnlyInANewEpoch(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5} {
		_, violation := simulate(1, nodeCount, discardLogger, func(sim *cluster) {
			i, nodes := sim.newSettledInjector()
			saved, undone := segment.Key{Index: 1}, segment.Key{Index: 2}
			sim.publishUntilReady(saved, nodes[0])
			i.backUpOrRestore(nil)
			for range 3 {
				backup := *i.backup
				backup.checker = backup.checker.clone()
				sim.publishUntilReady(undone, nodes[0])
				i.restoreAllNodes()
				i.backup = &backup
				checkProperty(len(nodes[0].getLineage()) == 1, "the epochs are %x, expected one", nodes[0].getLineage())
				checkProperty(sim.publishUntilReady(saved, nodes[0]).Epochs.First == 0, "a saved entry has left its epoch")
			}
		})
		require.NoError(t, violation)
	}
}

func TestScenarioUncommittedEntryOfABackupJoinsTheNewEpoch(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		i, nodes := sim.newSettledInjector()
		key, leader := segment.Key{Index: 1}, nodes[0]
		sim.isolateNodes(newNodeSet(leader))
		upload, _ := sim.writeShards(key)
		leader.propose(func([]index.Result) {}, index.Commit{Key: key, Upload: upload})
		sim.runFor(20 * time.Millisecond)
		i.backUpOrRestore(nil)
		leader.crash()
		sim.publishUntilReady(key, nodes[1])
		sim.healNetwork()
		i.restoreAllNodes()
		entry, err := leader.process.storage.Index.Lookup(key)
		checkProperty(err == nil && entry.Placement.Upload == upload.ID, "the logged commit was not applied: %v", err)
	})
	require.NoError(t, violation)
}

func TestScenarioOnlyAMajorityOfCopiesStartsAnEpoch(t *testing.T) {
	for copyCount, expectedEpochCount := range []int{0, 0, 0, 1, 1, 1} {
		_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
			i, nodes := sim.newSettledInjector()
			sim.publishUntilReady(segment.Key{}, nodes[0])
			for range 2 { // The second restart finds originals.
				i.crashAllNodes(nil)
				for offset, n := range nodes {
					if offset < copyCount {
						n.copyCount = 1
					}
					n.start()
				}
				sim.checkFinalState(nodes)
			}
			require.Len(t, nodes[0].getLineage(), expectedEpochCount, "%d copies", copyCount)
		})
		require.NoError(t, violation)
	}
}

func TestScenarioReportsOfARollbackStartOneEpochThatHoldsTheLaterCommits(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		i, nodes := sim.newSettledInjector()
		earlier, later := segment.Key{Index: 1}, segment.Key{Index: 2}
		sim.publishUntilReady(earlier, nodes[0])
		i.crashAllNodes(nil)
		for _, n := range nodes {
			n.start()
		}
		// The index keeps this node's start from before the rollback.
		sim.requireProgress("a recovery", func() bool { return !nodes[2].getStatus().IsRecovering })
		nodes[2].crash()
		sim.waitUntilWritable(nodes[:2])
		sim.publishUntilReady(later, nodes[0])
		for _, n := range nodes[:2] {
			n.process.execute(func() { n.process.replica.ReportRollback(0) })
			sim.runFor(time.Second)
		}
		require.Len(t, nodes[0].getLineage(), 1)
		require.Zero(t, sim.publishUntilReady(earlier, nodes[0]).Epochs.First)
		require.Equal(t, nodes[0].getLineage()[0], sim.publishUntilReady(later, nodes[0]).Epochs.First)
	})
	require.NoError(t, violation)
}

func TestScenarioUndeclaredCopyOfRemovedNodesExits(t *testing.T) {
	for _, copyCommitCount := range []uint64{0, 200} { // The copy is behind the live store, or ahead of it.
		sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
			i := sim.replaceMembersAfterBackup(3, 3)
			former, latest := sim.nodes[:3], sim.nodes[3:]
			sim.runFor(time.Second)
			sim.isolateNodes(newNodeSet(latest...))
			sim.runFor(10 * time.Millisecond) // A removal notice in transit would reach the copies.
			live := sim.checker
			sim.checker = i.backup.checker
			for _, n := range latest {
				n.process.predatesRestore = true
			}
			i.startFromBackup(former, false)
			sim.waitUntilWritable(former)
			require.NotEqual(t, latest[0].getLineage(), former[0].getLineage())
			for range copyCommitCount {
				sim.commitBarrier(former[0])
			}
			sim.checker = live
			for _, n := range sim.nodes {
				n.process.predatesRestore = newNodeSet(former...).Contains(n.id)
				n.hasAbandonedDisk = n.process.predatesRestore
			}
			sim.healNetwork()
			sim.runFor(time.Second)
			sim.checkFinalState(latest)
			for _, n := range former {
				n.start()
				require.Nil(t, n.process, "node %d runs after a restart", n.id)
			}
		})
		require.NoError(t, violation)
		require.Equal(t, 3, sim.coverage["refused abandoned disk"])
	}
}

// A node that missed a restore loses its index. Its log has the term and the index of the snapshot that would replace it.
func TestScenarioAbandonedLogWithoutItsIndexIsNotApplied(t *testing.T) {
	for seed := range uint64(3) {
		sim, violation := simulate(seed, 3, discardLogger, func(sim *cluster) {
			sim.checkpointBytes = 8 << 10
			i, nodes := sim.newSettledInjector()
			skipped := nodes[2]
			i.backUpOrRestore(nil)
			i.crashAllNodes(nil)
			i.healAndCheck()
			sim.runFor(10 * time.Second) // The polls stop deferring compaction.
			for titleHash := range uint64(200) {
				sim.commitTitle(nodes[0], titleHash)
			}
			sim.runFor(time.Second)
			abandoned := skipped.process.storage.Log.GetMetadata()
			require.NotZero(t, abandoned.Compacted.Index)
			i.backUpOrRestore(skipped)
			i.deleteNamedDatabase(skipped, "index")
			nodes[0].start()
			nodes[1].start()
			sim.waitUntilWritable(nodes[:2])
			for nodes[0].process.storage.Index.GetState().AppliedIndex <= abandoned.Compacted.Index {
				sim.commitBarrier(nodes[0])
			}
			i.healAndCheck()
			checkProperty(sim.coverage["snapshot on an abandoned disk"] == 0, "node %d kept its log after a snapshot", skipped.id)
		})
		require.NoError(t, violation)
		require.Equal(t, 1, sim.coverage["refused abandoned disk"])
	}
}
