package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// startFullCluster gives each node the capacity of 30 objects, and publishes concurrently until the store is full.
func startFullCluster(t *testing.T, nodeCount, objectBytes int) (c *testCluster, entryCount int) {
	c = startCluster(t, nodeCount, func(config *store.Config) { config.CapacityBytes = 30 * objectBytes })
	var nextIndex, publishedCount atomic.Int32
	var publishers sync.WaitGroup
	for range 4 {
		publishers.Go(func() {
			for {
				_, _, err := c.client.Publish(c.ctx, newKey("a", int(nextIndex.Add(1))), newRandomBytes(objectBytes), false)
				if err != nil {
					assert.Equal(t, problem.StoreFull, problem.GetCode(err))
					return
				}
				publishedCount.Add(1)
			}
		})
	}
	publishers.Wait()
	return c, int(publishedCount.Load())
}

func TestBurstOfPublishesStopsAtTheCapacity(t *testing.T) {
	const objectBytes = 30_000
	c, _ := startFullCluster(t, 3, objectBytes)
	c.waitForAdvice("store add")
	for _, member := range c.getStatus().Members {
		// Each coordinator can pass the check with one shard at the same instant.
		require.LessOrEqual(t, member.StoredBytes, member.DiskTotalBytes+3*objectBytes)
	}
}

func TestAddingNodesOfEqualCapacityFreesAFullStore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodeCount, addedCount, objectBytes int }{
		{3, 1, 30_000}, {3, 2, 30_000}, {3, 3, 30_000}, {4, 2, 30_000}, {3, 1, 200_000}, {3, 2, 200_000},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c, entryCount := startFullCluster(t, test.nodeCount, test.objectBytes)
			c.addMembers(c.startNewNodes(test.addedCount)...)
			c.waitHealthy()
			const newEntryCount = 5
			for index := range newEntryCount {
				_, _, err := c.client.Publish(c.ctx, newKey("b", index), newRandomBytes(test.objectBytes), false)
				require.NoError(t, err)
			}
			c.requireDurable(entryCount + newEntryCount)
		})
	}
}

func TestGrowthOfANearlyFullStoreCodesCopiesAndCompletesDuringPublishes(t *testing.T) {
	const objectBytes = 30_000
	c := startCluster(t, 3, func(config *store.Config) {
		config.CapacityBytes, config.UploadTimeout = 100*objectBytes, store.DefaultConfig.UploadTimeout
	})
	for index := 0; c.measureShardBytes() < 3*85*objectBytes; index++ {
		_, _, err := c.client.Publish(c.ctx, newKey("a", index), newRandomBytes(objectBytes), false)
		require.NoError(t, err)
	}
	var isDone atomic.Bool
	var publisher sync.WaitGroup
	defer publisher.Wait()
	defer isDone.Store(true)
	publisher.Go(func() {
		for index := 0; !isDone.Load() && !t.Failed(); index++ {
			_, _, err := c.client.Publish(c.ctx, newKey("b", index), newRandomBytes(2000), false)
			assert.True(t, err == nil || problem.GetCode(err) == problem.StoreFull, "%v", err)
			time.Sleep(2 * pollInterval)
		}
	})
	c.addMembers(c.startNewNodes(1)...)
	c.waitHealthy()
	codedCount := 0
	require.NoError(t, c.client.VisitEntries(c.ctx, &storepb.TitleSelector{}, func(entry model.Entry) {
		if entry.Size == objectBytes && entry.Placement.DataShardCount > 1 {
			codedCount++
		}
	}))
	require.Positive(t, codedCount)
}

func TestGrowthThatCannotFitEndsTheWaitAndResumesAfterTheAdvice(t *testing.T) {
	c, entryCount := startFullCluster(t, 2, 30_000)
	c.addMembers(c.startNewNodes(1)...) // f rises from 0 to 1.
	require.ErrorIs(t, c.client.WaitHealthy(c.ctx, func(storeclient.Status) {}), model.ErrFull)
	require.Contains(t, c.getStatus().Advice, model.ErrFull.Error())
	require.Zero(t, c.getStatus().FaultTolerance)

	c.addMembers(c.startNewNodes(2)...)
	c.waitHealthy()
	c.requireDurable(entryCount)
}

func TestDrainThatWouldFillTheRemainingNodesIsRefused(t *testing.T) {
	const objectBytes, objectCount = 300_000, 12
	c := startCluster(t, 5, func(config *store.Config) { config.CapacityBytes = 10 * objectBytes })
	c.publishToAllNodes(objectCount, objectBytes)
	require.ErrorContains(t, c.client.SetDraining(c.ctx, []model.NodeID{4, 5}, true), "would need at least 11 MB")
	require.NoError(t, c.client.SetDraining(c.ctx, []model.NodeID{5}, true))
	c.waitHealthy()
	c.requireDurable(objectCount)
}
