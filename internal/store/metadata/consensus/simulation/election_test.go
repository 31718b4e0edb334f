package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureCongestedElection kills the leader and three followers while each inbound link has a queue of up to
// maxQueueDelay. It returns the time until a survivor leads.
func (sim *cluster) measureCongestedElection(maxQueueDelay time.Duration) time.Duration {
	nodes := sim.listNodesFromLeader()
	sim.scheduleRepeatedly(20*time.Millisecond, time.Hour, sim.runOperation)
	for _, n := range nodes {
		sim.scheduleRepeatedly(maxQueueDelay/4, time.Hour, func() {
			n.queueEndTime = max(n.queueEndTime, sim.now+time.Duration(sim.random.Int64N(int64(maxQueueDelay))))
		})
	}
	sim.runFor(200 * time.Millisecond)
	for _, n := range nodes[1:] { // The leader's last entries reach only some followers.
		sim.schedule(sim.drawDuration(50*time.Millisecond), func() { sim.blockLinks(newNodeSet(nodes[0]), newNodeSet(n)) })
	}
	sim.runFor(50 * time.Millisecond)
	startTime := sim.now
	for _, n := range nodes[:4] {
		n.kill()
	}
	sim.requireProgress("a leader", func() bool { return sim.findLeader() != nil })
	return sim.now - startTime
}

func TestElectionThatNeedsEveryVoteFinishesOnCongestedLinks(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for seed := range *seedCount {
		_, violation := simulate(seed, 9, discardLogger, func(sim *cluster) {
			durations = append(durations, sim.measureCongestedElection(150*time.Millisecond))
		})
		require.NoError(t, violation)
	}
	slices.Sort(durations)
	t.Logf("median %s, maximum %s", durations[len(durations)/2], slices.Max(durations))
	require.Less(t, slices.Max(durations), time.Second)
}

func TestPreVotesCountForTwoCampaigns(t *testing.T) {
	for delay, isTermRaised := range map[time.Duration]bool{0: true, time.Second: false} {
		_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
			nodes := sim.listNodesFromLeader()
			candidate, voters, term := nodes[2], nodes[3:], nodes[2].getStatus().Term
			for index, voter := range voters {
				nodes[index].kill()
				voter.process.replica.Drain()
			}
			sim.blockLinks(newNodeSet(voters[1]), newNodeSet(candidate))
			sim.runFor(150 * time.Millisecond) // The first campaign has one grant.
			sim.blockLinks(newNodeSet(voters[0]), newNodeSet(candidate))
			sim.runFor(delay)
			sim.blockedLinks[voters[1].id] = 0
			require.Equal(t, isTermRaised, sim.runUntil(time.Second, func() bool { return candidate.getStatus().Term > term }), delay)
		})
		require.NoError(t, violation)
	}
}
