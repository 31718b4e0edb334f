package store_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestRetentionPurgesSupersededThenUnwatchedTitlesAndSparesPinnedOnes(t *testing.T) {
	// Each title takes a tenth of the capacity.
	c := startCluster(t, 3, func(config *store.Config) { config.CapacityBytes = 5_000_000 })
	watcher, events := c.startWatcher()
	pinned, oldest, older := newTitle("course~2F1"), newTitle("course2"), newTitle("older")
	superseded, current := newTitle("film"), segment.NewTitleRef("film", "new revision", "profile", 0)
	for offset, title := range []segment.TitleRef{pinned, oldest, older, superseded, current} {
		_, _, err := c.client.Publish(c.ctx, title.Key(segment.Track720p, 0), newRandomBytes(1_000_000), false)
		require.NoError(t, err)
		watcher.SubscribeRef(title)
		c.receiveEvent(events, model.EventSnapshot)
		c.waitUntil(func() bool {
			titles, _ := c.client.ListTitles(c.ctx, &storepb.TitleSelector{})
			return len(slices.DeleteFunc(titles, func(usage *storepb.TitleUsage) bool { return usage.TitleId == "" })) > offset
		}, "the subscribed node has applied the publish and recorded the title ID")
		if title != current {
			watcher.Unsubscribe(title.TitleVersion)
		}
		time.Sleep(1500 * time.Millisecond) // Watch times have whole seconds.
	}
	applyPolicy := func(minFreePercent uint32, expected ...segment.TitleRef) {
		policy, err := c.client.GetRetentionPolicy(c.ctx)
		require.NoError(t, err)
		policy.MinFreePercent, policy.MinUnwatchedUs, policy.PinnedIds = minFreePercent, time.Second.Microseconds(), []string{"course"}
		require.NoError(t, c.client.SetRetentionPolicy(c.ctx, policy))
		c.waitUntil(func() bool {
			titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{})
			return err == nil && len(titles) <= len(expected)
		}, "the leader applies the policy")
		purged, _ := c.client.ApplyRetention(c.ctx)
		require.Empty(t, purged)
		for _, title := range expected {
			_, err := c.client.Get(c.ctx, title.Key(segment.Track720p, 0))
			require.NoError(t, err, title.ID)
		}
	}
	applyPolicy(0, pinned, oldest, older, superseded, current)
	applyPolicy(55, pinned, oldest, older, current)
	applyPolicy(65, pinned, older, current)
	applyPolicy(90, pinned, current)
}

// publishUnwatchedTitles gives each title one object of size bytes for each segment index, and a recorded ID.
func (c *testCluster) publishUnwatchedTitles(titleCount, segmentCount, size int) {
	watcher, events := c.startWatcher()
	for offset := range titleCount * segmentCount {
		_, _, err := c.client.Publish(c.ctx, newKey(fmt.Sprint(offset%titleCount), offset/titleCount), newRandomBytes(size), false)
		require.NoError(c.t, err)
	}
	for number := range titleCount {
		watcher.SubscribeRef(newTitle(fmt.Sprint(number)))
		c.receiveEvent(events, model.EventSnapshot)
	}
	c.waitUntil(func() bool { return c.countTitles() == titleCount }, "all IDs are recorded")
	watcher.Close()
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Microsecond)) == titleCount }, "all titles are unwatched")
}

func (c *testCluster) countTitles() int {
	titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{})
	require.NoError(c.t, err)
	return len(slices.DeleteFunc(titles, func(usage *storepb.TitleUsage) bool { return usage.TitleId == "" }))
}

func (c *testCluster) requireNoRetentionPurge(titleCount int) {
	c.t.Helper()
	_, err := c.client.ApplyRetention(c.ctx)
	require.NoError(c.t, err)
	require.Equal(c.t, titleCount, c.countTitles())
}

func TestConcurrentRetentionRoundsPurgeNoTitleTooMany(t *testing.T) {
	// Each title takes a tenth of the capacity, so 55% of free space needs one purge.
	c := startCluster(t, 1, func(config *store.Config) { config.CapacityBytes = 5_000_000 })
	c.publishUnwatchedTitles(5, 1, 500_000)
	c.setMinFreePercent(55)
	var rounds sync.WaitGroup
	for range 8 {
		rounds.Go(func() {
			_, err := c.client.ApplyRetention(c.ctx)
			assert.NoError(t, err)
		})
		time.Sleep(30 * time.Millisecond)
	}
	rounds.Wait()
	require.Equal(t, 4, c.countTitles())
}

func TestRetentionPurgesNothingForASmallNodeWhileAnotherIsDown(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.CapacityBytes = 100_000_000 })
	stopNodes(c.nodes[2])
	c.nodes[2].config.CapacityBytes = 2_000_000
	startNodes(c.nodes[2])
	c.waitHealthy()
	c.publishUnwatchedTitles(2, 1, 1_000_000)
	c.setMinFreePercent(60)
	stopNodes(c.nodes[0])
	c.waitForState(c.nodes[0], storeclient.StateUnreachable)
	c.requireNoRetentionPurge(2)
}

func TestRetentionPurgesNothingForTheTemporaryCopiesOfADrain(t *testing.T) {
	// The nodes are at 25% before the drain, at 75% during it, and at 38% after the recode.
	c := startCluster(t, 5, func(config *store.Config) { config.CapacityBytes, config.RepairBytesPerSecond = 8_000_000, 1_000_000 })
	c.publishUnwatchedTitles(6, 2, 500_000)
	c.setMinFreePercent(45)
	require.NoError(t, c.client.SetDraining(c.ctx, []model.NodeID{4, 5}, true))
	c.waitUntil(func() bool { c.requireNoRetentionPurge(6); return c.client.GetRemovedNodes().Len() == 2 }, "the nodes are removed")
	c.requireNoRetentionPurge(6)
}

func TestRetentionPurgesNothingForHolesThatARestoreHasFilled(t *testing.T) {
	c := startCluster(t, 1, func(config *store.Config) { config.CapacityBytes, config.ScrubBytesPerSecond = 2_000_000, 1 })
	for segmentIndex := range 20 {
		_, _, err := c.client.Publish(c.ctx, newKey("purged", segmentIndex), newRandomBytes(50_000), false)
		require.NoError(t, err)
	}
	c.retireTitle("purged")
	c.publishUnwatchedTitles(2, 4, 50_000)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	c.backUpNodes(c.nodes...)() // The copy is not sparse.
	c.waitHealthy()
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Microsecond)) == 2 }, "the titles are unwatched")
	c.setMinFreePercent(50)
	c.requireNoRetentionPurge(2)
	require.Less(t, c.measureShardBytes(), 1_000_000)
}

func TestRetentionPurgesNoMoreTitlesForRecordsThatShareBlocks(t *testing.T) {
	// Each title takes 4% of the capacity, and every block holds records of all titles.
	c := startCluster(t, 1, func(config *store.Config) { config.CapacityBytes = 400_000 })
	c.publishUnwatchedTitles(10, 40, 345)
	c.setMinFreePercent(66)
	c.waitUntil(func() bool { return c.countTitles() < 10 }, "the leader applies the policy")
	c.requireNoRetentionPurge(8)
	c.setMinFreePercent(85)
	c.waitUntil(func() bool { return c.measureShardBytes() <= 60_000+2*4096 }, "the sparse blocks are compacted")
	require.GreaterOrEqual(t, c.countTitles(), 3)
	c.requireDurable(40 * c.countTitles())
}

func TestRetentionPurgesASupersededVersionFirstUnlessItIsInUse(t *testing.T) {
	c := startCluster(t, 1, func(config *store.Config) { config.CapacityBytes = 5_000_000 })
	c.publishUnwatchedTitles(2, 1, 500_000)
	superseded := newTitle("1")
	watcher, events := c.startWatcher()
	watcher.SubscribeRef(superseded)
	c.receiveEvent(events, model.EventSnapshot)
	_, _, err := c.client.Publish(c.ctx, superseded.Key(segment.TrackSuperseded, 0), []byte("cause"), false)
	require.NoError(t, err)
	watcher.SetInUse(superseded.TitleVersion, true)
	c.receiveEvent(events, model.EventSnapshot)
	time.Sleep(1100 * time.Millisecond) // Watch times have whole seconds.
	require.Len(t, c.listUnwatchedTitles(time.Microsecond), 1)

	watcher.SetInUse(superseded.TitleVersion, false)
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Microsecond)) == 2 }, "the subscribed version is unwatched")
	c.setMinFreePercent(85)
	c.receiveEvent(events, model.EventRetired)
	c.requireNoRetentionPurge(1)
}
