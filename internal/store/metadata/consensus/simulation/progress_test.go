package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
)

// These scenarios have a peer that keeps answering without advancing, or that advances while it is silent.

func TestScenarioLeaderThatCannotApplyHandsOver(t *testing.T) {
	for _, stalledCount := range []int{1, 2, 5} {
		_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
			nodes := sim.listNodesFromLeader()
			sim.scheduleRepeatedly(20*time.Millisecond, sim.now+2*time.Second, sim.runOperation)
			for _, n := range nodes[:stalledCount] {
				n.applyStallEndTime = sim.now + 2*time.Second
			}
			sim.runFor(500 * time.Millisecond)
			expectedLeaders := nodes[stalledCount:]
			if len(expectedLeaders) == 0 {
				expectedLeaders = nodes[:1]
			}
			checkProperty(slices.Contains(expectedLeaders, sim.findLeader()), "wrong leader with %d stalled nodes", stalledCount)
			sim.checkFinalState(nodes)
		})
		require.NoError(t, violation)
	}
}

// The follower hears its leader at once, and applies the entries that it has missed only later.
func TestScenarioReturningFollowerReportsItsLagUntilItHasCaughtUp(t *testing.T) {
	const maxNormalLag = 100 * time.Millisecond
	for _, checkpointBytes := range []uint64{1 << 20, 2 << 10} { // With the second, it needs a snapshot.
		_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
			sim.waitUntilWritable(sim.nodes)
			sim.checkpointBytes = checkpointBytes
			for _, n := range sim.nodes {
				n.crash()
				n.start()
			}
			nodes := sim.listNodesFromLeader()
			follower := nodes[1]
			sim.isolateNodes(newNodeSet(follower))
			sim.fillIndex(nodes[0], 20)
			sim.healNetwork()
			for follower.applyStallEndTime = sim.now + time.Second; sim.now < follower.applyStallEndTime; sim.runFor(time.Millisecond) {
				checkProperty(follower.getStatus().Lag > time.Second, "a lag of %s before the catch-up", follower.getStatus().Lag)
			}
			sim.requireProgress("the missed entries", func() bool { return follower.getAppliedIndex() >= nodes[0].getAppliedIndex() })
			sim.runFor(time.Second)
			for _, n := range nodes {
				checkProperty(n.getStatus().Lag < maxNormalLag, "node %d is current, and has a lag of %s", n.id, n.getStatus().Lag)
			}
			sim.checkFinalState(nodes)
		})
		require.NoError(t, violation)
	}
}

// eraseLog returns once the log of n holds no entry that it has applied before the call.
func (n *node) eraseLog() {
	p, isCompacted := n.process, false
	logIndex := n.getAppliedIndex()
	requireNoError(p.storage.Index.Flush())
	n.scheduleRepeatedly(50*time.Millisecond, n.now+20*time.Second, func() {
		p.execute(func() { p.replica.CompactLog(logIndex, func(isDone bool) { isCompacted = isCompacted || isDone }) })
	})
	n.requireProgress("an erasure", func() bool { return isCompacted })
}

func TestScenarioOnlyAnAdvancingPeerDelaysAnErasure(t *testing.T) {
	for _, canReceive := range []bool{false, true} {
		sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
			sim.checkpointBytes = 1 << 20
			nodes := sim.listNodesFromLeader()
			for _, n := range nodes {
				n.crash()
				n.start()
			}
			nodes = sim.listNodesFromLeader()
			sim.fillIndex(nodes[0], 15)
			sim.addNode(4)
			if sim.nodes[3].byteDuration = 100 * time.Microsecond; !canReceive {
				sim.blockLinks(model.AllNodes, model.NewNodeSet(4))
			}
			sim.runFor(time.Second)
			for _, n := range nodes {
				n.eraseLog()
			}
			sim.runFor(2 * time.Second)
		})
		require.NoError(t, violation)
		require.Zero(t, sim.coverage["snapshot bytes"])
	}
}

func TestScenarioRemovedNodeCopiesNoLaterEntries(t *testing.T) {
	_, violation := simulate(1, 4, discardLogger, func(sim *cluster) {
		sim.removeLastNodes()
		lastIndex := sim.nodes[3].process.storage.Log.GetMetadata().Last.Index
		sim.commitTitle(sim.nodes[0], 1)
		sim.runFor(time.Second)
		checkProperty(sim.nodes[3].process.storage.Log.GetMetadata().Last.Index == lastIndex, "the removed node has copied entries")
		sim.nodes[0].eraseLog()
	})
	require.NoError(t, violation)
}

func TestScenarioSnapshotLeavesAStalledSource(t *testing.T) {
	for name, stall := range map[string]func(sim *cluster, receiver *node, sources []*node){
		"all sources but the leader": func(_ *cluster, _ *node, sources []*node) {
			for _, n := range sources[1:] {
				n.snapshotStallEndTime = time.Hour
			}
		},
		"all sources, until the leader resumes": func(sim *cluster, _ *node, sources []*node) {
			for _, n := range sources {
				n.snapshotStallEndTime = time.Hour
			}
			sim.runFor(30 * time.Second)
			sources[0].snapshotStallEndTime = 0
		},
		"during the copy": func(sim *cluster, receiver *node, _ []*node) {
			sim.requireProgress("a table", func() bool { return receiver.getReceivedBytes() > 20_000 })
			sourceID, _ := receiver.process.storage.Index.FindPartialSnapshot()
			sim.nodes[sourceID-1].snapshotStallEndTime = time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
				nodes := sim.startWithSmallChunks()
				receiver := nodes[2]
				sim.fillIndex(nodes[0], 20)
				receiver.restartWithDisk(vfs.NewCrashableMem())
				stall(sim, receiver, nodes[:2])
				sim.runUntil(time.Minute, func() bool { return receiver.getStatus().CanWrite })
				sim.checkFinalState(nodes)
			})
			require.NoError(t, violation)
		})
	}
}

// A chunk of 1 MiB takes 1.7 s at 5 Mbit/s.
func TestScenarioRecoveryOverASlowLinkCopiesLittleTwice(t *testing.T) {
	for _, chunkDuration := range []time.Duration{1700 * time.Millisecond, 5 * time.Second} {
		for _, needsSnapshot := range []bool{false, true} {
			_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
				const chunkBytes = 16 << 10
				sim.waitUntilWritable(sim.nodes)
				sim.checkpointBytes, sim.chunkSizes = 1<<20, []int{chunkBytes}
				for _, n := range sim.nodes {
					n.crash()
					n.start()
				}
				nodes := sim.listNodesFromLeader()
				receiver := nodes[2]
				sim.fillIndex(nodes[0], 20)
				byteCount := nodes[0].process.storage.Log.GetMetadata().AppendedBytes
				if needsSnapshot {
					nodes[0].eraseLog()
					nodes[1].eraseLog()
					byteCount = nodes[1].process.storage.Index.MeasureBytes()
				}
				receiver.byteDuration = chunkDuration / chunkBytes
				receiver.restartWithDisk(vfs.NewCrashableMem())
				timeout := time.Duration(byteCount)*receiver.byteDuration*3/2 + 2*time.Second
				checkProperty(sim.runUntil(timeout, func() bool { return receiver.getStatus().CanWrite }),
					"the copy of %d bytes took over %s: %s", byteCount, timeout, receiver.getStatus().Reason)
				sim.checkFinalState(nodes)
			})
			require.NoError(t, violation)
		}
	}
}

// The receiver has not restarted, and hears another node before its source.
func TestScenarioLaggingVoterKeepsItsTablesThroughAPartition(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.startWithSmallChunks()
		receiver := nodes[2]
		sim.isolateNodes(newNodeSet(receiver))
		sim.fillIndex(nodes[0], 20)
		sim.healNetwork()
		receiver.byteDuration = 100 * time.Microsecond
		sim.requireProgress("a table", func() bool { return receiver.getReceivedBytes() > 20_000 })
		sourceID, _ := receiver.process.storage.Index.FindPartialSnapshot()
		sim.isolateNodes(newNodeSet(receiver))
		source := sim.nodes[sourceID-1]
		checkpoints, _ := source.disk.List(dataDirectory + "/index/outgoing")
		sim.runFor(time.Second) // The link delivers its queue.
		receivedBytes := receiver.getReceivedBytes()
		sim.runFor(5 * time.Second)
		sim.healNetwork()
		sim.blockLinks(model.NewNodeSet(sourceID), newNodeSet(receiver))
		sim.runFor(time.Second)
		checkProperty(receiver.getReceivedBytes() >= receivedBytes, "the received tables were deleted")
		sim.healNetwork()
		sim.requireProgress("the next table", func() bool { return receiver.getReceivedBytes() != receivedBytes })
		resumed, _ := source.disk.List(dataDirectory + "/index/outgoing")
		checkProperty(len(resumed) == 1 && slices.Equal(resumed, checkpoints), "checkpoints %v, expected %v", resumed, checkpoints)
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}
