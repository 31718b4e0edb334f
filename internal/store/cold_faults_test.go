package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// publishShortTitles publishes one segment for each of the title IDs "0" to titleCount-1.
func (c *testCluster) publishShortTitles(titleCount int) (entries []model.Entry) {
	for index := range titleCount {
		entry, _, err := c.client.Publish(c.ctx, newKey(fmt.Sprint(index), 0), newRandomBytes(50_000), false)
		require.NoError(c.t, err)
		entries = append(entries, entry)
	}
	return entries
}

func TestCutLinkBetweenFollowersStopsNoColdMoveOrDeletion(t *testing.T) {
	const titleCount = 16
	c, directory := startColdCluster(t)
	links := c.controlPeerLinks()
	entries := c.publishShortTitles(titleCount)
	followers := c.listLeaderFirst()[1:]
	links.cutLinks(followers[0], followers[1])
	links.cutLinks(followers[1], followers[0])
	c.moveEntries(entries)
	c.requireReadable(entries)
	for index := range titleCount {
		c.retireTitle(fmt.Sprint(index))
	}
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, listPackFiles(directory))
}

func TestNodeWithoutCapacityStopsNoColdMoveOrPublish(t *testing.T) {
	c, _ := startColdCluster(t)
	// Metadata without a title ID never moves.
	_, _, err := c.client.Publish(c.ctx, newKey("a", 0).Title.Key(segment.TrackSourceIndex, 0), newRandomBytes(100_000), false)
	require.NoError(t, err)
	stopNodes(c.nodes[2])
	c.nodes[2].config.CapacityBytes = 4096
	startNodes(c.nodes[2])
	entries := c.publishTitles("title-", 8)
	c.requireReadable(entries)
	time.Sleep(2 * time.Second)
	require.True(t, slices.ContainsFunc(entries, c.isHot), "titles without a shard on the full node have moved for it")
}

func TestOtherNodesMoveTheTitlesOfANodeWithADiskFault(t *testing.T) {
	c, _ := startColdCluster(t)
	links := c.controlPeerLinks()
	entries := c.publishShortTitles(16)
	c.waitHealthy()
	followers := c.listLeaderFirst()[1:]
	// Without its own shards and those of one peer, the node can complete no move.
	defer followers[0].stallReads()()
	links.cutLinks(followers[0], followers[1])
	c.moveEntries(entries)
}

func TestChangeOfTheRetentionPolicyEndsARunningPlan(t *testing.T) {
	runInVirtualTime(t, 3, configureColdTier(t.TempDir()), func(c *testCluster) {
		const titleCount = 300
		for index := range titleCount {
			_, _, err := c.client.Publish(c.ctx, newKey(fmt.Sprint(index), 0), newRandomBytes(10_000), false)
			require.NoError(c.t, err)
		}
		for _, node := range c.nodes {
			node.port.host.setRate(200_000)
		}
		c.setMinFreePercent(100)
		c.waitUntil(func() bool { return c.getStatus().ColdTier.PackCount > 0 }, "the moves have begun")
		c.setMinFreePercent(0)
		time.Sleep(20 * time.Second)
		require.Less(c.t, int(c.getStatus().ColdTier.PackCount), titleCount*2/3)
	})
}

func TestDrainLeavesSpaceForPublishesWhileMovesAreSlow(t *testing.T) {
	runInVirtualTime(t, 3, configureColdTier(t.TempDir()), func(c *testCluster) {
		// Metadata without a title ID never moves, which stands for a slow tier. It fills 60% of each node.
		for index := range uint32(150) {
			_, _, err := c.client.Publish(c.ctx, newKey("a", 0).Title.Key(segment.TrackSourceIndex, index), newRandomBytes(100_000), false)
			require.NoError(c.t, err)
		}
		stopNodes(c.nodes...)
		for _, node := range c.nodes {
			node.config.RepairBytesPerSecond = 500_000
		}
		startNodes(c.nodes...)
		c.waitHealthy()
		require.NoError(c.t, c.client.SetDraining(c.ctx, []model.NodeID{3}, true))
		time.Sleep(15 * time.Second)
		for _, member := range c.client.GetPool().GetMembers()[:2] {
			require.InDelta(c.t, 0.85, float64(member.GetState().ShardBytes)/hotCapacityBytes, 0.08)
		}
	})
}
