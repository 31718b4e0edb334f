package store_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// startReplacement starts an empty node with the ID of original at a new address. The other nodes keep their --peers.
func (c *testCluster) startReplacement(original *testNode) {
	replacement := &testNode{cluster: c, config: original.config, port: openPort(c.t, nil)}
	replacement.config.DataDirectory = c.t.TempDir()
	c.t.Cleanup(func() { stopNodes(replacement) })
	c.nodes[original.config.ID-1] = replacement
	startNodes(replacement)
	c.nodes[original.config.ID-1] = original
	c.waitUntil(func() bool { return replacement.getCounter("playhead_store_healthy") == 1 }, "the replacement is healthy")
}

// requireServiceWithout stops n, and reads and publishes with a new client that has the original addresses.
func (c *testCluster) requireServiceWithout(n *testNode, entries []model.Entry) {
	c.client = c.newClient(nil)
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	c.t.Cleanup(cancel)
	c.ctx = ctx
	c.waitHealthy()
	stopNodes(n)
	c.requireReadable(append(entries, c.publishTitle("after", 5)...))
}

func TestReplacementAtANewAddressSurvivesRestartsOfItsPeers(t *testing.T) {
	c := startCluster(t, 3)
	entries := c.publishTitle("a", 5)
	destroyNodes(c.nodes[2])
	c.startReplacement(c.nodes[2])
	for _, n := range c.nodes[:2] {
		stopNodes(n)
		startNodes(n)
		c.waitUntil(func() bool { return n.getCounter("playhead_store_healthy") == 1 }, "the node is healthy")
	}
	c.requireServiceWithout(c.nodes[0], entries)
}

func TestReplacedProcessDoesNotHideItsReplacement(t *testing.T) {
	c := startCluster(t, 3)
	entries := c.publishTitle("a", 5)
	c.startReplacement(c.nodes[2])
	c.requireServiceWithout(c.nodes[0], entries)
	require.NotEqual(t, c.nodes[2].getAddress(), c.getStatus().Members[2].Address)
}

func TestFollowerRepairsAcrossACutLink(t *testing.T) {
	c := startCluster(t, 3)
	links := c.controlPeerLinks()
	entries := c.publishTitle("a", 10)
	followers := c.listLeaderFirst()[1:]
	links.cutLinks(followers[0], followers[1])
	for _, path := range followers[0].listShardFiles() {
		require.NoError(t, os.Remove(path))
	}
	c.waitUntil(func() bool { return followers[0].getCounter("playhead_store_repairs_total") > 0 }, "a repair")
	c.waitUntil(func() bool { return len(c.verifyStore().Findings) == 0 }, "all shards are restored")
	c.requireDurable(len(entries))
}

func TestCommandsSkipALostMemberWhoseAddressNoNodeKnows(t *testing.T) {
	c := startCluster(t, 3)
	c.publishTitle("a", 1)
	destroyNodes(c.nodes[2])
	c.declareLost(c.nodes[2])
	c.waitHealthy()
	c.nodes = c.nodes[:2]
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	c.client = c.newClient(nil)
	c.waitUntil(func() bool { return c.client.CheckReadiness() == nil }, "the new client has connected")
	require.Empty(t, c.getStatus().Members[2].Address)
	require.Empty(t, c.listUnwatchedTitles(time.Hour))
}

func TestNodeAtTheAddressOfADeadMemberDoesNotCountAsThatMember(t *testing.T) {
	c := startCluster(t, 3)
	dead := c.nodes[2]
	destroyNodes(dead)
	successor := &testNode{cluster: c, config: c.config, port: dead.port}
	successor.config.ID, successor.config.DataDirectory = 4, t.TempDir()
	t.Cleanup(func() { stopNodes(successor) })
	c.nodes[2] = successor
	startNodes(successor)
	pool := c.client.GetPool()
	c.waitUntil(func() bool { return pool.IsReachable(dead.getAddress()) }, "the client reaches the address")
	pool.UpdateMembers()
	require.Equal(t, storeclient.StateUnreachable, c.getStatus().Members[2].State)
}
