package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
)

// missedRestore is a store that was restored while the processes of absent kept running.
type missedRestore struct {
	*injector
	absent, restored []*node
}

// restoreWithoutRunningNodes pauses and isolates the leader or a follower, with f-1 others. The undone history is
// the longer one, and has restarted every node. Without isCopy, the restore leaves no trace and starts no epoch.
func (sim *cluster) restoreWithoutRunningNodes(isLeaderAbsent, isCopy bool) missedRestore {
	i, _ := sim.newSettledInjector()
	i.backUpOrRestore(nil)
	i.crashAllNodes(nil)
	i.healAndCheck()
	nodes := sim.listNodesFromLeader()
	for range 100 {
		sim.commitBarrier(nodes[0])
	}
	if !isLeaderAbsent {
		slices.Reverse(nodes)
	}
	m := missedRestore{i, nodes[:i.getFaultTolerance()], nodes[i.getFaultTolerance():]}
	sim.isolateNodes(newNodeSet(m.absent...))
	for _, n := range m.absent {
		n.hasAbandonedDisk, n.process.predatesRestore = true, true
		n.process.status, n.process.pauseEndTime = replica.Status{Reason: "absent"}, sim.now+time.Second
	}
	i.restoreCount, i.checker = i.restoreCount+1, i.backup.checker
	for _, n := range m.restored {
		n.loadImage(i.backup.images[n.id])
		if isCopy {
			n.copyCount++
		}
		n.start()
	}
	for _, n := range m.absent {
		i.declareLostOn(m.restored, n)
	}
	return m
}

func (i *injector) declareLostOn(nodes []*node, lost *node) {
	for _, n := range nodes {
		requireNoError(n.process.replica.DeclareLost(lost.id, func() {}))
	}
}

// checkOutcome requires that the restored nodes keep their history and their epochs, and that the absent ones exit.
func (m missedRestore) checkOutcome(expectedEpochCount int) {
	m.checkFinalState(m.restored)
	m.requireProgress("the exit of the absent nodes", func() bool { return m.coverage["refused abandoned disk"] == len(m.absent) })
	m.checkFinalState(m.nodes)
	state := m.restored[0].process.storage.Index.GetState()
	checkProperty(len(state.Epochs.Lineage) == expectedEpochCount, "the epochs are %x", state.Epochs.Lineage)
}

func TestScenarioRunningNodeThatMissedARestoreExitsWithoutEffect(t *testing.T) {
	for name, reconnect := range map[string]func(m missedRestore){
		"after the start": func(m missedRestore) { m.waitUntilWritable(m.restored) },
		"before the first commit": func(m missedRestore) {
			m.requireProgress("the polls", func() bool {
				return countNodes(m.restored, func(n *node) bool { return n.getStatus().IsRecovering }) == 0
			})
			for _, n := range m.restored {
				n.diskStallEndTime = m.now + time.Second
			}
		},
	} {
		for variant := range 8 {
			nodeCount, isLeaderAbsent, epochCount := 3+variant&2, variant&4 != 0, variant&1
			t.Run(fmt.Sprintf("%s/%d nodes/leader %t/%d epochs", name, nodeCount, isLeaderAbsent, epochCount), func(t *testing.T) {
				_, violation := simulate(uint64(variant), nodeCount, discardLogger, func(sim *cluster) {
					m := sim.restoreWithoutRunningNodes(isLeaderAbsent, epochCount == 1)
					reconnect(m)
					sim.healNetwork()
					m.checkOutcome(epochCount)
				})
				require.NoError(t, violation)
			})
		}
	}
}

func TestScenarioRestoredNodesRestartBesideANodeThatCannotHearThem(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		m := sim.restoreWithoutRunningNodes(false, true)
		sim.checkFinalState(m.restored)
		sim.healNetwork()
		sim.blockLinks(newNodeSet(m.restored...), newNodeSet(m.absent...))
		m.absent[0].process.execute(func() { m.absent[0].process.replica.ReportRollback(0) })
		sim.runFor(2 * time.Second)
		for _, n := range m.restored {
			n.crash()
			n.start()
		}
		sim.checkFinalState(m.restored)
		sim.healNetwork()
		m.checkOutcome(1)
	})
	require.NoError(t, violation)
}

// Without a restore, a node that the poll has skipped can be the only one that completes a quorum.
func TestScenarioStartingNodeRejoinsANodeThatItsPollSkipped(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		i, nodes := sim.newSettledInjector()
		skipped, others := nodes[0], nodes[1:]
		sim.isolateNodes(newNodeSet(skipped))
		for _, n := range others {
			n.crash()
			n.start()
		}
		i.declareLostOn(others, skipped)
		sim.requireProgress("a poll", func() bool { return !others[0].getStatus().IsRecovering })
		others[1].crash()
		sim.healNetwork()
		sim.requireProgress("a poll of the skipped node", func() bool { return others[0].getStatus().IsRecovering })
		others[1].start()
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

// The log of the absent node has undone entries, but no record of the history that led to them.
func TestScenarioAbandonedLogWithoutItsHistoryIsNotApplied(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.startWithSmallChunks()
		i, _ := sim.newSettledInjector()
		absent, restored := nodes[2], nodes[:2]
		sim.fillIndex(nodes[0], 3)
		i.backUpOrRestore(nil)
		absent.applyStallEndTime = time.Hour
		for _, n := range restored {
			n.crash()
			n.start()
		}
		sim.waitUntilWritable(restored)
		for titleHash := range uint64(30) {
			sim.commitTitle(restored[0], titleHash)
		}
		absent.applyStallEndTime = 0
		absent.process.status.Reason = ""
		i.backUpOrRestore(absent)
		i.deleteNamedDatabase(absent, "index")
		for _, n := range restored {
			n.start()
		}
		sim.waitUntilWritable(restored)
		absent.start()
		sim.requireProgress("a snapshot", func() bool { return sim.coverage["snapshot on an abandoned disk"] > 0 })
		absent.hasAbandonedDisk = false // The entries that it applies from now on are checked.
		i.healAndCheck()
	})
	require.NoError(t, violation)
}

// restoreBesideAddedNodes restores three nodes while the addedCount nodes of a later growth run behind a partition.
func (sim *cluster) restoreBesideAddedNodes(addedCount int, isDeclared bool) (restored, added []*node) {
	i := sim.replaceMembersAfterBackup(addedCount, 0)
	restored, added = sim.nodes[:3], sim.nodes[3:]
	for range 100 {
		sim.commitBarrier(restored[0])
	}
	sim.isolateNodes(newNodeSet(added...))
	for _, n := range added {
		n.hasAbandonedDisk, n.process.predatesRestore, n.process.status = true, true, replica.Status{Reason: "absent"}
	}
	i.restoreCount++
	i.checker, i.members, i.targetMembers = i.backup.checker, i.backup.members, i.backup.members
	i.startFromBackup(restored, isDeclared)
	sim.checkFinalState(restored)
	sim.runFor(2 * time.Second)
	sim.healNetwork()
	sim.runFor(5 * time.Second)
	return restored, added
}

func TestScenarioRunningNodesThatWereAddedAfterTheBackupExit(t *testing.T) {
	for _, addedCount := range []int{1, 2, 3, 4} { // Four are a quorum.
		for _, isDeclared := range []bool{true, addedCount == 4} {
			_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
				restored, added := sim.restoreBesideAddedNodes(addedCount, isDeclared)
				checkProperty(countNodes(added, func(n *node) bool { return n.hasAbandonedDisk && n.process != nil }) == 0,
					"one of %d added nodes still runs", addedCount)
				sim.checkFinalState(restored)
			})
			require.NoError(t, violation)
		}
	}
}
