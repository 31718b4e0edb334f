package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func (c *testCluster) addMembers(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		require.NoError(c.t, c.client.AddMember(c.ctx, n.config.ID, n.getAddress()))
	}
}

func (c *testCluster) waitForAdvice(expected string) {
	c.t.Helper()
	c.waitUntil(func() bool { return strings.Contains(fmt.Sprint(c.getStatus().Advice), expected) }, "the advice "+expected)
}

func TestGrowthAfterDeclareLostRecodesEverySegment(t *testing.T) {
	c := startCluster(t, 3)
	entries := c.publishTitle("a", 30)
	destroyNodes(c.nodes[2])
	c.declareLost(c.nodes[2])
	c.waitHealthy()
	c.addMembers(c.startNewNodes(2)...)
	c.waitHealthy()
	require.Equal(t, 2, c.getStatus().FaultTolerance)
	c.requireDurable(len(entries))
}

func TestNodeThatHasJustStoppedIsNotAdded(t *testing.T) {
	c := startCluster(t, 1)
	added := c.startNewNodes(1)[0]
	c.waitUntil(func() bool { return added.getCounter("playhead_consensus_applied_index") > 0 }, "the node has copied the log")
	time.Sleep(200 * time.Millisecond) // It reports that in its next poll.
	stopNodes(added)
	time.Sleep(200 * time.Millisecond) // Its last poll arrives.
	require.ErrorContains(t, c.client.AddMember(c.ctx, added.config.ID, added.getAddress()), "start it first")
	c.publishTitle("a", 1)
}

func TestFaultToleranceRisesOnlyAfterTheLastRecode(t *testing.T) {
	c := startCluster(t, 1, func(config *store.Config) { config.RepairBytesPerSecond = 1 })
	c.publishTitle("a", 1)
	c.addMembers(c.startNewNodes(6)...)
	for range 50 {
		require.Zero(t, c.getStatus().FaultTolerance)
		time.Sleep(pollInterval)
	}
}

func TestLostDeclarationSurvivesDiskReplacement(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startCluster(t, nodeCount)
			entries, lost, others := c.publishTitle("a", 5), c.nodes[0], c.nodes[1:]
			destroyNodes(lost)
			c.declareLost(lost)
			c.waitHealthy()
			destroyNodes(others[0])
			startNodes(others[0])
			c.waitHealthy()
			stopNodes(others...)
			startNodes(others...)
			c.waitHealthy()
			require.Equal(t, storeclient.StateLost, c.getStatus().Members[0].State)
			c.requireDurable(len(entries))
		})
	}
}

func TestAdvisedDeclarationEndsAnInterruptedGrowth(t *testing.T) {
	t.Parallel()
	for addedCount := range 2 {
		t.Run(fmt.Sprint(addedCount, " of 2 nodes added"), func(t *testing.T) {
			c := startCluster(t, 3)
			c.addMembers(c.startNewNodes(2)[:addedCount]...)
			stopNodes(c.nodes[0])
			startNodes(c.nodes[0]) // Its --peers now lists all five.
			c.waitForAdvice("store add 5=")
			destroyNodes(c.nodes[4])
			c.waitForAdvice("declare-lost 5")
			stopNodes(c.nodes[:4]...)
			startNodes(c.nodes[:4]...)
			c.waitUntil(func() bool { return strings.Contains(c.getStatus().WaitingFor, "declare-lost 5") }, "the advice")
			_, err := c.client.DeclareLost(c.ctx, 9)
			require.ErrorContains(t, err, "no reachable store node has node 9")
			_, err = c.client.DeclareLost(c.ctx, 5)
			require.NoError(t, err)
			c.waitHealthy()
			c.requireReadable(c.publishTitle("a", 1))
		})
	}
}

func TestAnyMinorityMayFailDuringADrain(t *testing.T) {
	t.Parallel()
	for _, deadIndexes := range [][]int{{0}, {0, 1}, {2, 4}} {
		t.Run(fmt.Sprint(deadIndexes), func(t *testing.T) {
			c := startCluster(t, 5)
			entries := c.publishTitle("before", 5)
			var dead []*testNode
			for _, index := range deadIndexes {
				dead = append(dead, c.nodes[index])
			}
			stopNodes(dead...)
			c.waitUntil(func() bool { return c.client.SetDraining(c.ctx, []model.NodeID{4, 5}, true) == nil }, "the drain begins")
			entries = append(entries, c.publishTitle("during", 5)...)
			c.requireReadable(entries)

			startNodes(dead...)
			c.waitHealthy()
			require.Len(t, c.getStatus().Members, 3)
			destroyNodes(c.nodes[3:]...)
			c.requireDurable(len(entries))
		})
	}
}

func TestRemovedNodesLeaveASmallerDurableStore(t *testing.T) {
	c := startCluster(t, 5)
	entries, nodes := c.publishTitle("a", 15), c.listLeaderFirst()
	ids := []model.NodeID{nodes[0].config.ID, nodes[1].config.ID, nodes[2].config.ID}
	require.ErrorContains(t, c.client.SetDraining(c.ctx, ids, true), "at least 3 of the active nodes")
	require.NoError(t, c.client.SetDraining(c.ctx, ids[:2], true))
	entries = append(entries, c.publishTitle("during", 15)...)
	c.waitHealthy()
	require.Len(t, c.getStatus().Members, 3)
	require.ErrorContains(t, c.client.AddMember(c.ctx, ids[0], nodes[0].getAddress()), "the directory of a removed node")

	destroyNodes(nodes[:2]...)
	stopNodes(nodes[2:]...)
	startNodes(nodes[2:]...)
	c.waitHealthy()
	c.requireDurable(len(entries))
	destroyNodes(nodes[2])
	c.requireReadable(append(entries, c.publishTitle("after", 1)...))
}

func TestEmptyNodeTakesTheIDOfARemovedOne(t *testing.T) {
	c := startCluster(t, 4)
	entries, reused := c.publishTitle("a", 15), c.nodes[3]
	for range 2 {
		require.NoError(t, c.client.SetDraining(c.ctx, []model.NodeID{4}, true))
		c.waitHealthy()
		destroyNodes(reused)
		startNodes(reused)
		require.NoError(t, c.client.AddMember(c.ctx, 4, reused.getAddress()))
		c.waitHealthy()
		require.Len(t, c.getStatus().Members, 4)
		c.requireDurable(len(entries))
	}
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	destroyNodes(c.nodes[0])
	c.requireReadable(append(entries, c.publishTitle("after", 1)...))
}

func TestDelayedDrainSparesANewNodeWithTheSameID(t *testing.T) {
	c := startCluster(t, 4)
	pool, reused := c.client.GetPool(), c.nodes[3]
	delayed := &storepb.SetDrainingRequest{Ids: []uint32{4}, IsDraining: true, ObservedIndex: pool.GetNewestState().AppliedIndex}
	require.NoError(t, c.client.SetDraining(c.ctx, []model.NodeID{4}, true))
	c.waitHealthy()
	destroyNodes(reused)
	startNodes(reused)
	require.NoError(t, c.client.AddMember(c.ctx, 4, reused.getAddress()))
	c.waitHealthy()
	require.ErrorContains(t, pool.CallWritableNode(c.ctx, func(admin storepb.AdminServiceClient) error {
		_, err := admin.SetDraining(c.ctx, delayed)
		return err
	}), "a new node has taken")
	c.waitHealthy()
	require.Len(t, c.getStatus().Members, 4)
}

func TestStatusWarnsOfAZoneWithMoreThanAMinority(t *testing.T) {
	c := startCluster(t, 3)
	require.Empty(t, c.getStatus().Warnings)
	stopNodes(c.nodes...)
	c.nodes[0].config.Zone, c.nodes[1].config.Zone, c.nodes[2].config.Zone = "east", "west", "east"
	startNodes(c.nodes...)
	c.waitHealthy()
	status := c.getStatus()
	require.Equal(t, []string{`zone "east" holds store nodes [1 3], but the store survives the loss of only 1`}, status.Warnings)
	require.Equal(t, "west", status.Members[1].Zone)
}
