package store_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
)

func (c *testCluster) waitUntilShardsAreFreed(entries []model.Entry) {
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(entries, func(entry model.Entry) bool {
			_, err := c.client.GetPool().ReadObject(c.ctx, entry)
			return !errors.Is(err, model.ErrDestroyed)
		})
	}, "the shards of the earlier placements are freed")
}

func TestMoveThatLosesToAnotherOwnerIsNoFailure(t *testing.T) {
	directory := t.TempDir()
	c := startCluster(t, 3, func(config *store.Config) { config.ColdTier, config.CapacityBytes = directory, 1<<30 })
	links := c.controlPeerLinks()
	// The owner of the title and its successor are both followers, so a cut between them stops no commit.
	var titleID string
	var owners []model.NodeID
	for leader := c.listLeaderFirst()[0]; owners == nil || owners[2] != leader.config.ID; {
		titleID += "a"
		owners = placement.OrderByKey([]model.NodeID{1, 2, 3}, segment.Key{Title: newTitle(titleID).TitleVersion})
	}
	entries := c.publishTitle(titleID, 6*len(segmentSizes))
	c.waitHealthy()
	links.secondsPerByte.Store(1 / 3e6)
	c.setMinFreePercent(100)
	c.waitUntil(func() bool {
		return slices.ContainsFunc(listPackFiles(directory), func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > 4e6
		})
	}, "the owner has uploaded a third of the pack")
	links.cutLinks(c.nodes[owners[1]-1], c.nodes[owners[0]-1])
	c.waitUntilShardsAreFreed(entries)
	links.secondsPerByte.Store(0.0)
	c.waitUntilNoPackIsOrphaned(directory)
	for _, n := range c.nodes {
		require.Zero(t, n.getCounter("playhead_store_cold_move_failures_total"), "node %d", n.config.ID)
	}
	c.requireReadable(entries)
}

func TestReadsOfStalePlacementsFollowRecodesAndMoves(t *testing.T) {
	directory := t.TempDir()
	c := startCluster(t, 3, func(config *store.Config) { config.ColdTier, config.CapacityBytes = directory, 1<<30 })
	stopNodes(c.nodes[2])
	recoded, moved := c.publishTitles("recoded", 1)[:1], c.publishTitles("moved", 4)
	startNodes(c.nodes[2])
	c.waitUntilShardsAreFreed(recoded)
	c.requireReadable(recoded)
	c.setMinFreePercent(100)
	for slices.ContainsFunc(moved, c.isHot) {
		c.requireReadable(moved)
	}
	c.waitUntilShardsAreFreed(moved)
	c.requireReadable(slices.Concat(recoded, moved))
	c.requireDurable(5 * len(segmentSizes))
}

func TestStalePlacementIsNoEvidenceOfLoss(t *testing.T) {
	runInVirtualTime(t, 3, configureColdTier(t.TempDir()), func(c *testCluster) {
		entries := c.publishShortTitles(1)
		c.moveEntries(entries)
		c.waitUntilShardsAreFreed(entries)
		// The holders answer within the timeout, but the refresh of the entry needs further round trips.
		for _, node := range c.nodes {
			node.port.host.setRate(200_000)
		}
		for timeout := 10 * time.Microsecond; timeout < time.Second; timeout += timeout / 4 {
			ctx, cancel := context.WithTimeout(c.ctx, timeout)
			_, err := c.client.Read(ctx, entries[0])
			cancel()
			require.NotErrorIs(c.t, err, model.ErrDestroyed, "timeout %s", timeout)
		}
	})
}
