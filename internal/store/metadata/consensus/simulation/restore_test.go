package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
)

func TestScenarioDiskOfAnAbandonedHistoryIsRefused(t *testing.T) {
	for _, abandonedCount := range []uint64{1, 40} { // The returning node is behind the others, or ahead of them.
		sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
			nodes := sim.listNodesFromLeader()
			i := &injector{cluster: sim, members: newNodeSet(nodes...), targetMembers: newNodeSet(nodes...)}
			i.backUpOrRestore(nil)
			for titleHash := range abandonedCount {
				sim.commitTitle(nodes[0], titleHash)
			}
			sim.runFor(time.Second)
			i.backUpOrRestore(nodes[0])
			i.healAndCheck()
		})
		require.NoError(t, violation)
		require.Equal(t, 1, sim.coverage["refused abandoned disk"])
	}
}

// replaceMembersAfterBackup takes a backup, adds addedCount nodes, and removes the first removedCount.
func (sim *cluster) replaceMembersAfterBackup(addedCount, removedCount int) *injector {
	members := newNodeSet(sim.listNodesFromLeader()...)
	i := &injector{cluster: sim, members: members, targetMembers: members, maxNodeCount: model.MaxNodeCount}
	i.backUpOrRestore(nil)
	sim.scheduleRepeatedly(50*time.Millisecond, time.Hour, i.advanceMembership)
	for range addedCount {
		i.growCluster(nil)
		sim.requireProgress("an addition", i.isSettled)
	}
	for _, removed := range sim.nodes[:removedCount] {
		i.removeMember(removed)
		sim.requireProgress("a removal", func() bool { return !i.members.Contains(removed.id) })
		removed.crash()
	}
	return i
}

// restoreNodes starts restored from the backup, and expects its history from then on.
func (i *injector) restoreNodes(restored []*node) {
	for _, n := range i.listNodes(^newNodeSet(restored...)) {
		n.hasAbandonedDisk = true
	}
	i.restoreCount++
	i.checker, i.members, i.targetMembers = i.backup.checker, i.backup.members, i.backup.members
	i.startFromBackup(restored, true)
}

func (i *injector) startFromBackup(nodes []*node, isDeclared bool) {
	for _, n := range nodes {
		maps.DeleteFunc(n.peers, func(id model.NodeID, _ string) bool { return !i.backup.members.Contains(id) })
		n.loadImage(i.backup.images[n.id])
		n.copyCount, n.isRestoreDeclared = n.copyCount+1, isDeclared
		n.start()
	}
}

func TestScenarioOnlyMemberOfAnAbandonedHistoryIsRefused(t *testing.T) {
	for _, partitionTime := range []time.Duration{0, 10 * time.Second} {
		sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
			i := sim.replaceMembersAfterBackup(0, 2)
			restored, skipped := sim.nodes[:2], sim.nodes[2]
			skipped.crash()
			i.restoreNodes(restored)
			sim.runFor(time.Second)
			i.declareLost(skipped.id)
			sim.waitUntilWritable(restored)
			sim.isolateNodes(newNodeSet(skipped))
			skipped.start()
			sim.runFor(partitionTime)
			sim.healNetwork()
			sim.checkFinalState(sim.nodes)
		})
		require.NoError(t, violation)
		require.Equal(t, 1, sim.coverage["refused abandoned disk"])
	}
}

func TestScenarioOnlyMemberStartsOncePeersOmitsTheRemovedNodes(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		i, member := sim.replaceMembersAfterBackup(0, 2), sim.nodes[2]
		sim.runFor(time.Second)
		member.crash()
		member.start()
		sim.runFor(3 * time.Second)
		require.Contains(t, member.getStatus().Reason, "removed store nodes [1 2]")
		i.followAdvice()
		sim.checkFinalState([]*node{member})
	})
	require.NoError(t, violation)
}

func TestScenarioRestoreOfReplacedMembersLeavesOneStore(t *testing.T) {
	for name, restoreBackup := range map[string]func(i *injector, former, latest []*node) (expectedMembers []*node){
		"latest members run": func(i *injector, former, latest []*node) []*node {
			i.startFromBackup(former, false)
			return latest
		},
		"latest members start later": func(i *injector, former, latest []*node) []*node {
			for _, n := range latest {
				n.crash()
				i.schedule(2*time.Second, n.start)
			}
			i.restoreNodes(former)
			return former
		},
		"one latest member is refused before the others": func(i *injector, former, latest []*node) []*node {
			for _, n := range latest {
				n.crash()
				i.schedule(2*time.Second, n.start)
			}
			i.blockLinks(newNodeSet(former...), newNodeSet(latest[1:]...))
			i.schedule(2300*time.Millisecond, i.healNetwork)
			i.restoreNodes(former)
			return former
		},
		"latest members are cut off": func(i *injector, former, latest []*node) []*node {
			for _, n := range latest {
				n.process.predatesRestore = true
			}
			i.isolateNodes(newNodeSet(latest...))
			i.schedule(2*time.Second, i.healNetwork)
			i.restoreNodes(former)
			return former
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				_, violation := simulate(seed, 3, discardLogger, func(sim *cluster) {
					i := sim.replaceMembersAfterBackup(3, 3)
					former, latest := sim.nodes[:3], sim.nodes[3:]
					sim.runFor(time.Second)
					for _, n := range latest {
						n.crash()
						maps.DeleteFunc(n.peers, func(id model.NodeID, _ string) bool { return !i.members.Contains(id) })
						n.start()
					}
					sim.waitUntilWritable(latest)
					expectedMembers := restoreBackup(i, former, latest)
					sim.runFor(5 * time.Second)
					sim.checkFinalState(expectedMembers)
					for _, n := range sim.listNodes(^newNodeSet(expectedMembers...)) {
						checkProperty(!n.getStatus().CanWrite, "node %d belongs to a second store", n.id)
						checkProperty(n.process == nil || !n.hasAbandonedDisk, "node %d runs on an abandoned disk", n.id)
					}
				})
				require.NoError(t, violation)
			}
		})
	}
}

func TestScenarioOnlyMemberOfAnAbandonedHistoryIsRefusedWhenFaultsHeal(t *testing.T) {
	sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		i := &injector{cluster: sim, members: newNodeSet(nodes...), targetMembers: newNodeSet(nodes...)}
		i.backUpOrRestore(nil)
		sim.scheduleRepeatedly(50*time.Millisecond, time.Hour, i.advanceMembership)
		for _, removed := range nodes[1:] {
			i.removeMember(removed)
			sim.requireProgress("a removal", func() bool { return !i.members.Contains(removed.id) })
		}
		i.backUpOrRestore(nodes[0])
		i.healAndCheck()
	})
	require.NoError(t, violation)
	require.Equal(t, 1, sim.coverage["refused abandoned disk"])
}
