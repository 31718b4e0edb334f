package consensus_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// createClusterAndCopy returns a running cluster of three nodes, and a stopped one with copies of their directories.
func createClusterAndCopy(t *testing.T) (live, copied *cluster) {
	live, copied = newCluster(t, 3), newCluster(t, 3)
	live.createCluster(1, 2, 3)
	live.requireEntries(live.commitTitle(1, 1))
	live.stopNodes(1, 2, 3)
	require.NoError(t, os.CopyFS(copied.directory, os.DirFS(live.directory)))
	live.startNodes(1, 2, 3)
	live.requireEntries(live.commitTitle(1, 1))
	return live, copied
}

// requireOwnMembers checks that each member's recorded address is the one in this cluster.
func (c *cluster) requireOwnMembers() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout/4)
	defer cancel()
	_, err := c.nodes[2].Propose(ctx)
	require.NoError(c.t, err)
	for _, member := range c.nodes[2].GetIndex().GetState().Members {
		require.Equal(c.t, c.listeners[member.ID].Addr().String(), member.Address)
	}
}

func (c *cluster) waitForExit(id model.NodeID) error {
	select {
	case err := <-c.nodes[id].runErr:
		return err
	case <-time.After(testTimeout / 2):
		return fmt.Errorf("node %d still runs with status %+v", id, c.nodes[id].GetStatus())
	}
}

func TestCopyWithItsOwnPeersDoesNotContactTheLiveCluster(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{1, 3} {
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) {
			t.Parallel()
			live, copied := createClusterAndCopy(t)
			copied.configure = func(config *consensus.Config) {
				if peerCount == 1 {
					config.Peers = map[model.NodeID]string{1: config.Peers[1]}
				}
			}
			appliedIndex := live.nodes[1].GetIndex().GetState().AppliedIndex
			copied.startNodes(1)
			time.Sleep(2 * time.Second) // A node tries other addresses after one second.
			require.Less(t, copied.nodes[1].GetIndex().GetState().AppliedIndex, appliedIndex)
			live.requireOwnMembers()

			copied.configure = func(*consensus.Config) {}
			copied.startNodes(2, 3)
			copied.waitUntilWritable()
			copied.requireOwnMembers()
			live.requireOwnMembers()
		})
	}
}

func TestCopyWithTheLivePeersDoesNotDisplaceARunningMember(t *testing.T) {
	t.Parallel()
	live, copied := createClusterAndCopy(t)
	copied.listeners[2], copied.listeners[3] = live.listeners[2], live.listeners[3]
	copied.startNodes(1)
	require.ErrorIs(t, copied.waitForExit(1), replica.ErrSuperseded)
	live.requireOwnMembers()

	// Once the member has stopped, its directory may move.
	copied.stopNodes(1)
	live.stopNodes(1)
	copied.startNodes(1)
	copied.commitTitle(1, 1)
}

func TestRestartedNodeLearnsTheAddressOfAReplacement(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.createCluster(1, 2, 3, 4, 5)
	c.waitUntilWritable()
	originalPeers := c.getConfig(1).Peers
	c.stopNodes(5)
	require.NoError(t, os.RemoveAll(c.getDirectory(5)))
	address := c.assignAddress(5)
	c.startNodes(5)
	c.waitUntilWritable()
	c.configure = func(config *consensus.Config) { config.Peers = originalPeers }
	for _, id := range []model.NodeID{1, 2, 3, 4} {
		c.stopNodes(id)
		c.startNodes(id)
		c.waitForStatus(id, func(status consensus.Status) bool { return status.Reason == "" && status.Addresses[5] == address })
	}
}

func TestOneOfTwoNodesExitsOnAForeignDirectoryWithoutServingIt(t *testing.T) {
	t.Parallel()
	for _, foreignIDs := range [][]model.NodeID{{1}, {1, 2}} {
		t.Run(fmt.Sprint(len(foreignIDs), " foreign nodes"), func(t *testing.T) {
			t.Parallel()
			c, foreign := newCluster(t, 2), newCluster(t, len(foreignIDs))
			foreign.createCluster(foreignIDs...)
			foreign.commitTitle(1, 1)
			foreign.stopNodes(foreignIDs...)
			c.createCluster(1, 2)
			c.waitUntilWritable()
			c.stopNodes(1, 2)
			c.configure = func(config *consensus.Config) { config.Directory = foreign.getDirectory(1) }
			c.startNodes(1)
			status := c.waitForStatus(1, func(status consensus.Status) bool {
				return slices.Contains(status.WaitingFor, 2) && status.Blocker == replica.MissingNodes
			})
			require.False(t, status.CanRead)
			c.configure = func(*consensus.Config) {}
			c.startNodes(2)
			require.ErrorIs(t, c.waitForExit(1), replica.ErrForeignDisk)
			require.Empty(t, c.nodes[2].runErr)
		})
	}
}

func TestCopyAtTheAddressOfARemovedNodeStaysApart(t *testing.T) {
	t.Parallel()
	live, copied := createClusterAndCopy(t)
	ctx := live.newContext()
	_, err := live.nodes[1].Propose(ctx, index.SetDraining{Nodes: model.NewNodeSet(3), IsDraining: true})
	require.NoError(t, err)
	_, err = live.nodes[1].Propose(ctx, index.CompleteRepair{MembershipIndex: live.nodes[1].GetIndex().GetState().MembershipIndex})
	require.NoError(t, err)
	for _, id := range []model.NodeID{1, 2} {
		live.waitForStatus(id, func(consensus.Status) bool { return live.nodes[id].GetIndex().GetState().RemovedNodes != 0 })
	}
	live.stopNodes(3)
	copied.listeners[3] = live.listeners[3]
	copied.startNodes(1, 2, 3)
	copied.commitTitle(3, 1)
	time.Sleep(500 * time.Millisecond) // The live nodes send a notice every 50 ms.
	copied.requireOwnMembers()
	live.requireOwnMembers()
}
