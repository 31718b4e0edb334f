package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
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
