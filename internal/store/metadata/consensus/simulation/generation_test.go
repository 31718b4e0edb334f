package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

// reuseRemovedID gives a removed node an empty disk, lists it in all configurations and adds it.
// Without such a node it removes target, and tries again later.
func (i *injector) reuseRemovedID(target *node) {
	leader := i.findLeader()
	if leader == nil || !i.isSettled() || i.backup != nil {
		return
	}
	for _, n := range i.listNodes(leader.process.storage.Index.GetState().RemovedNodes &^ i.members &^ i.lostNodes) {
		// Before the removal is on the leader's disk, a power failure would make the new node replace the old one until then.
		isDurable := leader.process.storage.Log.GetMetadata().Commit >= leader.process.storage.Index.GetState().MembershipIndex
		if isDurable && !n.hasAbandonedDisk && i.countDamagedMembers() <= i.getFaultTolerance() {
			i.coverage["reused ID"]++
			n.replaceDisk(vfs.NewCrashableMem())
			n.reuseCount, n.isDamaged, n.hasVoted = n.reuseCount+1, false, false
			for _, other := range i.nodes {
				other.peers[n.id], n.peers[other.id] = n.getAddress(), other.getAddress()
			}
			n.start()
			i.targetMembers |= model.NewNodeSet(n.id)
			return
		}
	}
	if i.removeMember(target); !i.isSettled() {
		i.scheduleRepeatedly(time.Second, faultPhaseDuration, func() {
			if !i.members.Contains(target.id) {
				i.reuseRemovedID(target)
			}
		})
	}
}

func formatMemberPath(reuseCount int) string { return fmt.Sprint("/member-", reuseCount) }

// hasEarlierGeneration reports whether the log has voted for an earlier node with the same ID.
func (n *node) hasEarlierGeneration() bool {
	for reuseCount := range n.reuseCount {
		if _, err := n.disk.Stat(dataDirectory + "/log" + formatMemberPath(reuseCount)); err == nil {
			return true
		}
	}
	return false
}

// checkGeneration marks the log of a voter, and requires that no such log starts an incarnation of a later node with its ID.
func (p *process) checkGeneration() {
	isReleased := p.storage.Index.GetState().Generations[p.id] > 0
	checkProperty(!isReleased || !p.status.CanWrite || !p.hasEarlierGeneration(), "node %d runs on a removed node's disk", p.id)
	path := dataDirectory + "/log" + formatMemberPath(p.reuseCount)
	if _, err := p.disk.Stat(path); err != nil && !p.status.IsRecovering {
		requireNoError(p.disk.MkdirAll(path, 0o700))
		requireNoError(database.SyncParent(p.disk, path))
	}
}

// removeLastNodes removes all nodes after the first three.
func (sim *cluster) removeLastNodes() *injector {
	members := newNodeSet(sim.listNodesFromLeader()...)
	i := &injector{cluster: sim, members: members, targetMembers: members}
	sim.scheduleRepeatedly(50*time.Millisecond, time.Hour, i.advanceMembership)
	for _, removed := range sim.nodes[3:] {
		i.removeMember(removed)
		sim.requireProgress("a removal", i.isSettled)
	}
	sim.runFor(time.Second)
	return i
}

func TestScenarioOldDisksRecordNewMembersAsRemoved(t *testing.T) {
	for _, isThirdNodeCutOff := range []bool{false, true} {
		_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
			i, nodes := sim.removeLastNodes(), sim.nodes
			oldDisks := []*vfs.MemFS{cloneDisk(nodes[0].disk), cloneDisk(nodes[1].disk)}
			if isThirdNodeCutOff {
				sim.isolateNodes(newNodeSet(nodes[2]))
				sim.runFor(2 * time.Second)
			}
			for _, added := range nodes[3:] {
				i.reuseRemovedID(added)
				if !sim.runUntil(5*time.Second, func() bool { return added.getStatus().CanWrite }) {
					checkProperty(isThirdNodeCutOff, "node %d was not added", added.id)
					return
				}
				sim.runFor(time.Second)
				i.members = i.targetMembers
			}
			sim.isolateNodes(newNodeSet(nodes[2], nodes[3]))
			sim.runFor(2 * time.Second)
			sim.commitTitle(sim.findLeader(), 1)
			i.crashAllNodes(nil)
			sim.runFor(time.Second)
			sim.healNetwork()
			nodes[0].restartWithDisk(oldDisks[0])
			nodes[1].restartWithDisk(oldDisks[1])
			nodes[2].start()
			if !isThirdNodeCutOff {
				nodes[3].start()
				nodes[1].ignoredRepliers = model.AllNodes // Its index stays old.
			}
			sim.runFor(5 * time.Second)
			nodes[1].ignoredRepliers = 0
			i.healAndCheck()
		})
		require.NoError(t, violation)
	}
}

func TestScenarioDiskOfARemovedNodeCannotTakeItsIDBack(t *testing.T) {
	sim, violation := simulate(1, 4, discardLogger, func(sim *cluster) {
		i, reused := sim.removeLastNodes(), sim.nodes[3]
		removedDisk := cloneDisk(reused.disk)
		i.reuseRemovedID(reused)
		sim.requireProgress("an addition", i.isSettled)
		reused.restartWithDisk(removedDisk)
		i.healAndCheck()
	})
	require.NoError(t, violation)
	require.Equal(t, 1, sim.coverage["refused earlier generation"])
}

func TestScenarioDiskOfARemovedNodeIsRefusedWhenAllNodesStart(t *testing.T) {
	sim, violation := simulate(1, 4, discardLogger, func(sim *cluster) {
		i, reused := sim.removeLastNodes(), sim.nodes[3]
		removedDisk := cloneDisk(reused.disk)
		i.reuseRemovedID(reused)
		sim.requireProgress("an addition", i.isSettled)
		sim.runFor(time.Second)
		i.crashAllNodes(nil)
		reused.restartWithDisk(removedDisk)
		i.healAndCheck()
	})
	require.NoError(t, violation)
	require.Equal(t, 1, sim.coverage["refused earlier generation"])
}
