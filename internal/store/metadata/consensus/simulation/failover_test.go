package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// measureFailover injects a fault into the leader and f-1 other nodes, and
// returns the simulated time until every remaining node has committed.
func measureFailover(sim *cluster, inject func(*node)) time.Duration {
	nodes := sim.listNodesFromLeader()
	sim.scheduleRepeatedly(20*time.Millisecond, time.Hour, sim.runOperation)
	sim.runFor(300*time.Millisecond + sim.drawDuration(200*time.Millisecond))
	faultTolerance, startTime := (len(nodes)-1)/2, sim.now
	for _, node := range nodes[:faultTolerance] {
		inject(node)
	}
	for _, node := range nodes[faultTolerance:] {
		sim.commitBarrier(node)
	}
	duration := sim.now - startTime
	sim.requireProgress("a healthy leader", func() bool { return slices.Contains(nodes[faultTolerance:], sim.findLeader()) })
	return duration
}

func TestCommitsResumeAfterFailureOfLeaderAndMinority(t *testing.T) {
	for _, test := range []struct {
		name    string
		timeout time.Duration
		inject  func(*node)
	}{
		{"kill", 600 * time.Millisecond, (*node).kill},
		{"pause", time.Second, func(n *node) { n.process.pauseEndTime = time.Hour }},
		{"cannot send", time.Second, func(n *node) { n.blockLinks(model.NewNodeSet(n.id), ^model.NodeSet(0)) }},
		{"cannot receive", 2 * time.Second, func(n *node) { n.blockLinks(^model.NodeSet(0), model.NewNodeSet(n.id)) }},
		{"stalled disk", 200 * time.Millisecond, func(n *node) { n.diskStallEndTime = time.Hour }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var durations []time.Duration
			for seed := range *seedCount/3 + 1 {
				_, violation := simulate(seed, []int{3, 5, 9}[seed%3], discardLogger, func(sim *cluster) {
					durations = append(durations, measureFailover(sim, test.inject))
				})
				require.NoError(t, violation)
			}
			slices.Sort(durations)
			t.Logf("median %s, maximum %s", durations[len(durations)/2], slices.Max(durations))
			require.Less(t, slices.Max(durations), test.timeout)
		})
	}
}

// No majority can sync an entry without the leader.
func TestStalledLeaderThatReachesOneFollowerHandsOver(t *testing.T) {
	for seed := range *seedCount/10 + 1 {
		var duration time.Duration
		_, violation := simulate(seed, 3, discardLogger, func(sim *cluster) {
			nodes := sim.listNodesFromLeader()
			sim.blockLinks(model.NewNodeSet(nodes[0].id), model.NewNodeSet(nodes[1].id))
			sim.blockLinks(model.NewNodeSet(nodes[1].id), model.NewNodeSet(nodes[0].id))
			sim.runFor(time.Second)
			startTime := sim.now
			nodes[0].diskStallEndTime = time.Hour
			sim.commitBarrier(nodes[2])
			duration = sim.now - startTime
		})
		require.NoError(t, violation)
		require.Less(t, duration, time.Second)
	}
}

// A successor would need the stalled disk for its election, and for every commit.
func TestStalledLeaderWithADeadFollowerCausesNoElection(t *testing.T) {
	sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		nodes[1].kill()
		sim.runFor(time.Second)
		nodes[0].diskStallEndTime = sim.now + 2*time.Second
		sim.commitBarrier(nodes[2])
	})
	require.NoError(t, violation)
	require.Len(t, sim.checker.leaders, 1)
}

func TestReturningFollowerCausesNoElection(t *testing.T) {
	sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, follower := nodes[0], nodes[1]
		sim.blockLinks(model.NewNodeSet(leader.id), model.NewNodeSet(follower.id))
		sim.runFor(5 * time.Second)
		sim.healNetwork()
		follower.process.pauseEndTime = sim.now + 3*time.Second
		sim.runFor(5 * time.Second)
		follower.kill()
		follower.start()
		sim.checkFinalState(sim.nodes)
	})
	require.NoError(t, violation)
	require.Len(t, sim.checker.leaders, 1)
}

func TestElectionFinishesWhenEverySyncTakesHalfASecond(t *testing.T) {
	for seed := range *seedCount/10 + 1 {
		_, violation := simulate(seed, 5, discardLogger, func(sim *cluster) {
			sim.waitUntilWritable(sim.nodes)
			sim.scheduleRepeatedly(5*time.Millisecond, time.Hour, func() {
				for _, node := range sim.nodes {
					node.diskStallEndTime = sim.now + 500*time.Millisecond
				}
			})
			leader := sim.findLeader()
			leader.crash()
			sim.commitBarrier(sim.nodes[leader.id%5])
		})
		require.NoError(t, violation)
	}
}

// checkEntryAfterRestart starts the crashed nodes of majority, and returns an error if one serves reads without logIndex.
func (sim *cluster) checkEntryAfterRestart(majority []*node, logIndex uint64) error {
	for _, node := range majority {
		node.start()
	}
	for _, node := range majority {
		sim.requireProgress("reads", func() bool { return node.getStatus().CanRead })
		if node.getAppliedIndex() < logIndex {
			return fmt.Errorf("node %d lacks entry %d", node.id, logIndex)
		}
	}
	return nil
}

func (n *node) getAppliedIndex() uint64 { return n.process.storage.Index.GetState().AppliedIndex }

// commitUnstableCommand crashes followers as soon as leader has committed a command, before they learn that.
// It returns the log index.
func (sim *cluster) commitUnstableCommand(leader *node, followers []*node) uint64 {
	commitIndex := leader.process.storage.Log.GetMetadata().Last.Index
	leader.propose(func([]index.Result) {}, index.AbortUploads{BeforeIndex: 1})
	sim.requireProgress("a commit", func() bool { return leader.getStatus().CommitIndex > commitIndex })
	for _, follower := range followers {
		follower.crash()
	}
	return commitIndex + 1
}

// checkEntriesAfterStaggeredCrash crashes all followers as soon as the leader has committed a command, and the leader once it
// has stepped down. It returns an error if the followers then serve reads without an entry that the leader had applied.
func (sim *cluster) checkEntriesAfterStaggeredCrash(nodesFromLeader []*node) error {
	leader, followers := nodesFromLeader[0], nodesFromLeader[1:]
	sim.commitUnstableCommand(leader, followers)
	sim.runFor(3 * time.Second)
	appliedIndex := leader.getAppliedIndex()
	leader.crash()
	return sim.checkEntryAfterRestart(followers, appliedIndex)
}

func TestMajorityServesTheEntriesOfALeaderThatOutlivedIt(t *testing.T) {
	for seed := range uint64(6) {
		_, violation := simulate(seed, []int{3, 5}[seed%2], discardLogger, func(sim *cluster) {
			nodes := sim.listNodesFromLeader()
			sim.runFor(time.Second)
			requireNoError(sim.checkEntriesAfterStaggeredCrash(nodes))
		})
		require.NoError(t, violation)
	}
}

func TestAnyMajorityServesAnEntryThatWasAppliedJustBeforeAllNodesCrash(t *testing.T) {
	for seed := range uint64(12) {
		_, violation := simulate(seed, []int{3, 5}[seed%2], discardLogger, func(sim *cluster) {
			sim.waitUntilWritable(sim.nodes)
			proposer, appliedIndex := pickOne(sim, sim.nodes...), uint64(0)
			sim.scheduleRepeatedly(20*time.Millisecond, sim.now+time.Second, func() {
				proposer.propose(func([]index.Result) { appliedIndex = sim.checker.acknowledgedIndex }, index.AbortUploads{})
			})
			sim.requireProgress("a commit", func() bool { return appliedIndex > 0 })
			for _, node := range sim.nodes {
				node.crash()
			}
			requireNoError(sim.checkEntryAfterRestart(sim.nodes[:len(sim.nodes)/2+1], appliedIndex))
		})
		require.NoError(t, violation)
	}
}

func TestMajorityServesAnEntryThatARecoveringNodeHasServed(t *testing.T) {
	var symptom error
	_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
		nodes := sim.listNodesFromLeader()
		leader, reader := nodes[0], nodes[1]
		logIndex := sim.commitUnstableCommand(leader, nodes[1:])
		sim.runFor(100 * time.Millisecond)
		sim.blockLinks(newNodeSet(leader), newNodeSet(nodes[2])) // Only reader learns the commit index.
		reader.start()
		nodes[2].start()
		sim.runUntil(time.Second, func() bool { return reader.getStatus().CanRead && reader.getAppliedIndex() >= logIndex })
		require.True(t, reader.getStatus().CanRead)
		servedIndex := reader.getAppliedIndex()
		for _, n := range nodes {
			n.crash()
		}
		symptom = sim.checkEntryAfterRestart(nodes[2:], servedIndex)
	})
	require.NoError(t, violation)
	require.NoError(t, symptom)
}

// proposeCrashedMember begins the addition of a fourth node, which then crashes. It returns the three members, the leader first.
func (sim *cluster) proposeCrashedMember() []*node {
	nodes := sim.listNodesFromLeader()
	sim.addNode(4)
	leader, added := nodes[0].process, sim.nodes[3]
	sim.runFor(time.Second)
	leader.execute(func() { requireNoError(leader.replica.ProposeMember(added.id, added.getAddress(), 0)) })
	added.crash()
	return nodes
}

func TestMajorityServesAnEntryThatWasAppliedWithAChangeOfTheMembers(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		requireNoError(sim.checkEntriesAfterStaggeredCrash(sim.proposeCrashedMember()))
	})
	require.NoError(t, violation)
}

// The former leader must apply the change to campaign, and the follower that it hears never learns the commit index.
func TestMajorityServesAnEntryThatWasAppliedToUnblockAnElection(t *testing.T) {
	var symptom error
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.proposeCrashedMember()
		sim.blockLinks(newNodeSet(nodes[0]), newNodeSet(nodes[1:]...)) // The change is already in transit.
		logIndex := sim.commitUnstableCommand(nodes[0], nodes[2:])
		sim.requireProgress("the command", func() bool { return nodes[0].getAppliedIndex() >= logIndex })
		nodes[0].crash()
		nodes[1].crash()
		symptom = sim.checkEntryAfterRestart(nodes[1:], logIndex)
	})
	require.NoError(t, violation)
	knownbug.Expect(t, symptom)
}

// A node campaigns after it has applied only the stable part of one of Raft's batches. Raft then reads all of that batch.
func TestCompactionKeepsAPartlyAppliedBatch(t *testing.T) {
	_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
		sim.checkpointBytes = 2 << 10
		for _, n := range sim.nodes {
			n.crash()
			n.start()
		}
		nodes := sim.listNodesFromLeader()
		leader, candidate := nodes[0], nodes[1]
		sim.runFor(10 * time.Second) // The polls stop deferring compaction.
		sim.isolateNodes(newNodeSet(candidate))
		sim.commitTitle(leader, 1)
		sim.runFor(50 * time.Millisecond)
		unstableIndex := sim.commitUnstableCommand(leader, nodes[2:])
		sim.healNetwork()
		sim.requireProgress("the stable part", func() bool { return candidate.getAppliedIndex() == unstableIndex-1 })
		for range 4 { // Each entry starts a checkpoint.
			leader.propose(func([]index.Result) {}, slices.Repeat([]index.Command{index.AbortUploads{}}, int(sim.checkpointBytes))...)
			sim.runFor(30 * time.Millisecond)
		}
		leader.crash()
		sim.runFor(time.Second)
		require.Equal(t, unstableIndex-1, candidate.getAppliedIndex())
		for _, n := range nodes {
			n.start()
		}
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}
