package store_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestDestroyingAnyMinorityLosesNothing(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 9} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startCluster(t, nodeCount)
			faultTolerance := (nodeCount - 1) / 2
			nodes := c.listLeaderFirst()
			first, second := nodes[:faultTolerance], nodes[faultTolerance:2*faultTolerance]

			entries := c.publishTitle("healthy", 2*nodeCount)
			destroyNodes(first...)
			c.requireReadable(entries)
			entries = append(entries, c.publishTitle("degraded", 2*nodeCount)...)

			startNodes(first...)
			c.waitHealthy()
			c.requireDurable(len(entries))
			destroyNodes(second...)
			c.requireReadable(entries)
		})
	}
}

func TestDegradedPublishSurvivesTheLossOfAnotherMinority(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 9} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startCluster(t, nodeCount)
			faultTolerance := (nodeCount - 1) / 2
			stopped, destroyed := c.nodes[:faultTolerance], c.nodes[faultTolerance:2*faultTolerance]
			stopNodes(stopped...)
			entries := c.publishTitle("degraded", 2*nodeCount)
			destroyNodes(destroyed...)
			startNodes(stopped...)
			c.requireReadable(entries)

			c.declareLost(destroyed...)
			c.waitHealthy()
			c.requireDurable(len(entries))
		})
	}
}

func (c *testCluster) declareLost(nodes ...*testNode) {
	for _, n := range nodes {
		// The store refuses the declaration until the node has been silent for a second.
		c.waitUntil(func() bool {
			_, err := c.client.DeclareLost(c.ctx, n.config.ID)
			return err == nil
		}, "the node is declared lost")
	}
}

func (c *testCluster) waitForState(n *testNode, expected string) {
	c.waitUntil(func() bool {
		status, err := c.client.GetStatus(c.ctx)
		return err == nil && status.Members[n.config.ID-1].State == expected
	}, "the node is "+expected)
}

func TestRestartOfAllNodesKeepsEverything(t *testing.T) {
	c := startCluster(t, 3)
	entries := c.publishTitle("a", 10)
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	c.requireReadable(entries)
	c.requireDurable(len(entries))
}

func TestOldDiskIsRepaired(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.ScrubBytesPerSecond = 1 })
	n, backup := c.nodes[0], t.TempDir()
	entries := c.publishTitle("old", 10)
	stopNodes(n)
	require.NoError(t, os.CopyFS(backup, os.DirFS(n.config.DataDirectory)))
	startNodes(n)
	c.waitHealthy()
	entries = append(entries, c.publishTitle("new", 10)...)

	destroyNodes(n)
	require.NoError(t, os.CopyFS(n.config.DataDirectory, os.DirFS(backup)))
	startNodes(n)
	entries = append(entries, c.publishTitle("during", 10)...)
	c.waitHealthy()
	c.requireDurable(len(entries))
}

func TestScrubRepairsDamagedFiles(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(content []byte) []byte{
		"torn tail": func(content []byte) []byte { return content[:len(content)/2] },
		"zeroed":    func(content []byte) []byte { return make([]byte, len(content)) },
		"flipped bits": func(content []byte) []byte {
			for offset := 20; offset < len(content); offset += 100_000 {
				content[offset] ^= 4
			}
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			entries, n := c.publishTitle("a", 10), c.nodes[1]
			stopNodes(n)
			for _, path := range n.listShardFiles() {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, damage(content), 0o600))
			}
			startNodes(n)
			c.waitUntil(func() bool { return n.getCounter("playhead_store_scrubs_total") > 0 }, "a scrub completes")
			c.waitHealthy()
			require.Positive(t, n.getCounter("playhead_store_repairs_total"))
			destroyNodes(c.nodes[0])
			c.requireReadable(entries)
		})
	}
}

func TestVerifyReportsMissingShardsAndReadsTriggerTheirRepair(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.MaxCopyBytes = 0 })
	entries := c.publishTitle("a", 6)
	deleteShards := func(nodes ...*testNode) {
		for _, n := range nodes {
			for _, path := range n.listShardFiles() {
				require.NoError(t, os.Remove(path))
			}
		}
	}
	deleteShards(c.nodes[0])
	audit := c.verifyStore()
	require.Positive(t, audit.AtRiskCount)
	require.Zero(t, audit.UnreadableCount)
	c.waitHealthy()
	c.requireDurable(len(entries))

	deleteShards(c.nodes...)
	require.EqualValues(t, len(entries), c.verifyStore().UnreadableCount)
	c.waitForState(c.nodes[0], storeclient.StateRepairing)
}

func TestGrowthMakesOldSegmentsSurviveTheLargerMinority(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.UploadTimeout = time.Minute })
	entries := c.publishTitle("a", 15)
	for _, n := range c.startNewNodes(12) {
		require.NoError(t, c.client.AddMember(c.ctx, n.config.ID, n.getAddress()))
	}
	c.waitHealthy()
	require.Equal(t, 7, c.verifyStore().FaultTolerance)
	c.requireDurable(len(entries))
	destroyNodes(c.nodes[:7]...)
	c.requireReadable(entries)
}

func TestClientRefusesASecondClusterAtTheSameAddresses(t *testing.T) {
	c := startCluster(t, 3)
	key := c.publishTitle("a", 1)[0].Key
	destroyNodes(c.nodes...)
	startNodes(c.nodes...)
	second := c.newClient(nil)
	require.NoError(t, second.CreateStore(c.ctx, func(error) {}))
	_, _, err := second.Publish(c.ctx, key, []byte("second version"), false)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err = c.client.Get(ctx, key)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.waitUntil(func() bool {
		return strings.Contains(fmt.Sprint(c.client.CheckReadiness()), "belongs to cluster")
	}, "the client names the cause")
}
