package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// startSuccessor starts an empty node with the ID of replaced at another address. replaced keeps running.
func (sim *cluster) startSuccessor(replaced *node) *node {
	successor := &node{
		cluster: sim, id: replaced.id, peers: maps.Clone(replaced.peers), shards: map[shardID]uint64{},
		disk: vfs.NewCrashableMem(), isDamaged: true, predecessor: replaced,
	}
	successor.peers[replaced.id] += "-successor"
	sim.nodes[replaced.id-1] = successor
	successor.start()
	return successor
}

func TestScenarioReplacedProcessKeepsRunningBesideSlowDisks(t *testing.T) {
	const faultDuration = 3 * time.Second
	for seed := range uint64(60) {
		sim, violation := simulate(seed, 3, discardLogger, func(sim *cluster) {
			replaced := sim.listNodesFromLeader()[seed%3]
			defer replaced.crash()
			endTime := sim.now + faultDuration
			sim.scheduleRepeatedly(20*time.Millisecond, endTime, func() {
				sim.publishValue(segment.TitleVersion{TitleHash: sim.random.Uint64()}.Key(segment.Track720p, 0))
			})
			sim.scheduleRepeatedly(50*time.Millisecond, endTime, func() {
				if stalled := pickOne(sim, sim.nodes...); stalled.id != replaced.id {
					stalled.diskStallEndTime = max(stalled.diskStallEndTime, sim.now+sim.drawDuration(100*time.Millisecond))
				}
			})
			sim.runFor(faultDuration / 10)
			sim.startSuccessor(replaced)
			sim.runFor(faultDuration)
			sim.checkFinalState(sim.nodes)
		})
		require.NoError(t, violation)
		require.Zero(t, sim.coverage["expelled"], "seed %d", seed)
	}
}

func TestScenarioFencedProcessReturnsIfItsSuccessorEndsWithoutABarrier(t *testing.T) {
	sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, follower, replaced := nodes[0], nodes[1], nodes[2]
		sim.blockLinks(newNodeSet(replaced), newNodeSet(leader))
		successor := sim.startSuccessor(replaced)
		sim.runFor(300 * time.Millisecond)
		successor.crash()
		sim.nodes[replaced.id-1] = replaced
		sim.healNetwork()
		leader.kill()
		sim.runFor(3 * time.Second)
		leader.start()
		sim.waitUntilWritable(sim.nodes)
		sim.commitTitle(follower, 1)
		sim.checkFinalState(sim.nodes)
	})
	require.NoError(t, violation)
	require.Positive(t, sim.coverage["expelled"])
}
