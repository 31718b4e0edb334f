package consensus_test

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/model"
)

func TestEntriesSurviveRestartOfAllNodesOnNewPorts(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]model.NodeID{{1}, {1, 2}, {1, 2, 3}} {
		c := newCluster(t, len(ids))
		c.createCluster(ids...)
		entries := c.commitTitle(1, 10)
		c.stopNodes(ids...)
		for _, id := range ids {
			c.assignAddress(id)
		}
		c.startNodes(ids...)
		c.requireEntries(entries)
	}
}

func TestShutdownTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.createCluster(1, 2, 3)
	leader := c.waitUntilWritable()
	stopped, oldTerm := c.nodes[leader], c.nodes[leader].GetStatus().Term
	c.stopNodes(leader)
	_, err := stopped.Propose(c.newContext())
	require.ErrorIs(t, err, consensus.ErrStopped)

	// The old leader has the new term on disk only if the election preceded its exit.
	c.stopNodes(leader%3+1, (leader+1)%3+1)
	c.startNodes(leader)
	require.Greater(t, c.waitForStatus(leader, func(status consensus.Status) bool { return status.Term > 0 }).Term, oldTerm)
}

func TestMajorityServesReadsAndWaitsUntilMissingNodeIsDeclaredLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.createCluster(1, 2, 3)
	entries := c.commitTitle(1, 10)
	require.ErrorContains(t, c.nodes[1].DeclareLost(c.newContext(), 1), "stop it before")
	require.ErrorContains(t, c.nodes[1].DeclareLost(c.newContext(), 200), "expected 1 to 15")
	c.stopNodes(1, 2, 3)
	c.startNodes(1, 2)
	status := c.waitForStatus(2, func(status consensus.Status) bool {
		return status.CanRead && slices.Equal(status.WaitingFor, []model.NodeID{3})
	})
	require.False(t, status.CanWrite)
	require.Contains(t, status.Reason, "playhead store declare-lost 3")
	c.requireLocalEntries(2, entries)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := c.nodes[1].Propose(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, c.nodes[1].DeclareLost(c.newContext(), 3))
	require.NoError(t, c.nodes[2].DeclareLost(c.newContext(), 3))
	c.waitForStatus(1, func(consensus.Status) bool { return c.nodes[1].GetIndex().GetState().LostNodes.Contains(3) })
	entries = append(entries, c.commitTitle(1, 10)...)
	c.stopNodes(1, 2)
	c.startNodes(1, 2)
	c.requireEntries(entries)

	require.NoError(t, os.RemoveAll(c.getDirectory(3)))
	c.startNodes(3)
	c.requireEntries(entries)
	c.waitForStatus(1, func(status consensus.Status) bool { return len(status.Lost) == 0 })
}

func TestReplacementOnNewAddressSupersedesRunningNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.createCluster(1, 2, 3)
	entries := c.commitTitle(1, 10)
	id := c.waitUntilWritable()%3 + 1
	original := c.nodes[id]
	c.assignAddress(id)
	c.directory = t.TempDir()
	c.startNodes(id)
	c.requireEntries(entries)
	require.Eventually(t, func() bool { return original.GetStatus().Reason == replica.ErrSuperseded.Error() },
		testTimeout, 5*time.Millisecond)
	require.ErrorIs(t, <-original.runErr, replica.ErrSuperseded)
	c.commitTitle(id, 1)
}

func TestClusterGrowsFromThreeToFifteenNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.createCluster(1, 2, 3)
	entries := c.commitTitle(1, 10)
	for id := model.NodeID(4); id <= model.MaxNodeCount; id++ {
		address := c.assignAddress(id)
		c.startNodes(id)
		require.NoError(t, c.nodes[id-1].AddMember(c.newContext(), id, address))
	}
	entries = append(entries, c.commitTitle(15, 1)...)
	require.Len(t, entries[10].Placement.Holders, 15)
	c.waitUntilWritable()
	c.stopNodes(1, 2, 3, 4, 5, 6, 7)
	c.requireEntries(entries)

	// The original nodes must not found a new cluster from empty disks and their original peers.
	c.directory = t.TempDir()
	c.configure = func(config *consensus.Config) {
		maps.DeleteFunc(config.Peers, func(id model.NodeID, _ string) bool { return id > 3 })
	}
	c.startNodes(1, 2, 3)
	c.requireEntries(entries)
}

func TestSecondClusterStopsWhenTheOriginalLeaderReachesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.createCluster(1)
	for id := model.NodeID(2); id <= 3; id++ {
		address := c.assignAddress(id)
		c.startNodes(id)
		require.NoError(t, c.nodes[1].AddMember(c.newContext(), id, address))
	}
	entries := c.commitTitle(1, 1)
	c.stopNodes(1)

	// On another port, node 1 is unreachable for nodes 2 and 3 while it founds the second cluster.
	second := newCluster(t, 1)
	second.createCluster(1)
	second.commitTitle(1, 1)
	second.stopNodes(1)
	c.directory = second.directory
	c.configure = func(config *consensus.Config) { config.Peers = map[model.NodeID]string{1: config.Peers[1]} }
	c.startNodes(1)
	c.waitForStatus(1, func(status consensus.Status) bool { return strings.Contains(status.Reason, "is not in --peers") })
	require.ErrorIs(t, <-c.nodes[1].runErr, replica.ErrForeignDisk)
	c.stopNodes(1)

	c.directory, c.configure = t.TempDir(), func(*consensus.Config) {}
	c.startNodes(1)
	c.requireEntries(entries)
}

func TestAddMemberExplainsRefusal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.createCluster(1)
	require.ErrorContains(t, c.nodes[1].AddMember(c.newContext(), 16, "127.0.0.1:1"), "expected 1 to 15")
	require.ErrorContains(t, c.nodes[1].AddMember(c.newContext(), 2, "localhost"), "not HOST:PORT")
	require.ErrorIs(t, c.nodes[1].AddMember(c.newContext(), 2, c.assignAddress(2)), replica.ErrNotPolling)
	c.startNodes(2)
	c.waitForStatus(2, func(status consensus.Status) bool { return status.CanRead })
	require.ErrorContains(t, c.nodes[1].AddMember(c.newContext(), 2, c.listeners[1].Addr().String()), "in its --peers")
}

func TestWrongDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	c, other := newCluster(t, 3), newCluster(t, 3)
	for _, each := range []*cluster{c, other} {
		each.createCluster(1, 2, 3)
		each.waitUntilWritable()
		each.stopNodes(3)
	}
	_, err := consensus.Open(c.getConfig(1))
	require.ErrorContains(t, err, "another store process")

	c.configure = func(config *consensus.Config) { config.Directory = other.getDirectory(3) }
	_, err = consensus.Open(c.getConfig(2))
	require.ErrorContains(t, err, "belongs to store node 3, not to node 2")
	c.startNodes(3)
	require.ErrorIs(t, <-c.nodes[3].runErr, replica.ErrForeignDisk)
	c.stopNodes(3)
	c.commitTitle(1, 1)
}
