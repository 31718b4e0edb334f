package store_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
)

func (c *testCluster) retireTitle(titleID string) {
	c.t.Helper()
	titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{TitleIds: []string{titleID}})
	require.NoError(c.t, err)
	require.Len(c.t, titles, 1)
	require.NoError(c.t, c.client.RetireTitles(c.ctx, titles))
}

func TestPurgeWaitsForEveryNodeAndFreesDiskSpace(t *testing.T) {
	c := startCluster(t, 3)
	purged, kept := c.publishTitle("purged", 20), c.publishTitle("kept", 5)
	stopped := c.listLeaderFirst()[1]
	stopNodes(stopped)
	c.waitForState(stopped, storeclient.StateUnreachable)
	c.retireTitle("purged")

	ctx, cancel := context.WithCancelCause(c.ctx)
	require.Error(t, c.client.WaitReclaimed(ctx, cancel))
	require.ErrorContains(t, context.Cause(ctx), "declare-lost")
	startNodes(stopped)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))

	require.Less(t, c.measureShardBytes(), 4*sumSizes(kept))
	c.requireReadable(kept)
	_, err := c.client.Read(c.ctx, purged[0])
	require.ErrorIs(t, err, model.ErrRetired)
	_, _, err = c.client.Publish(c.ctx, newKey("purged", 99), []byte("late"), false)
	require.ErrorIs(t, err, model.ErrRetired)
}

func TestPurgeFreesDiskSpaceDespiteARestart(t *testing.T) {
	c := startCluster(t, 1, func(config *store.Config) { config.UploadTimeout, config.ScrubBytesPerSecond = time.Hour, 1 })
	c.publishTitle("purged", 10)
	kept := c.publishTitle("kept", 1)
	c.retireTitle("purged")
	stopNodes(c.nodes...)
	c.nodes[0].config.UploadTimeout = 0
	startNodes(c.nodes...)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Less(t, c.measureShardBytes(), 2*sumSizes(kept))
}

func TestSubscriptionCountsAsWatching(t *testing.T) {
	c := startCluster(t, 3)
	watcher, events := c.startWatcher()
	for _, titleID := range []string{"watched", "abandoned"} {
		c.publishTitle(titleID, 2)
		watcher.SubscribeRef(newTitle(titleID))
		c.receiveEvent(events, model.EventSnapshot)
	}
	watcher.Unsubscribe(newTitle("abandoned").TitleVersion)
	require.Empty(t, c.listUnwatchedTitles(time.Hour))
	var titles []*storepb.TitleUsage
	c.waitUntil(func() bool { titles = c.listUnwatchedTitles(2 * time.Second); return len(titles) > 0 }, "a title is unwatched")
	require.Len(t, titles, 1)
	require.Equal(t, "abandoned", titles[0].TitleId)
	require.EqualValues(t, 2, titles[0].EntryCount)
}

func TestFullDisksRefuseTiersInOrderUntilAPurge(t *testing.T) {
	c := startCluster(t, 1, func(config *store.Config) { config.CapacityBytes = 1_000_000 })
	segmentIndex := 0
	publishBytes := func(size int) error {
		segmentIndex++
		_, _, err := c.client.Publish(c.ctx, newKey("a", segmentIndex), newRandomBytes(size), false)
		return err
	}
	waitForBusyTiers := func(expected [demand.TierCount]bool) {
		c.waitUntil(func() bool { return c.client.GetBackpressure().IsBusy == expected }, "the backpressure changes")
	}
	require.NoError(t, publishBytes(830_000))
	waitForBusyTiers([...]bool{demand.Background: true})
	require.NoError(t, publishBytes(100_000))
	waitForBusyTiers([...]bool{demand.Soon: true, demand.Background: true})
	var err error
	c.waitUntil(func() bool { err = publishBytes(30_000); return err != nil }, "a publish fails")
	require.Equal(t, problem.StoreFull, problem.GetCode(err))
	_, err = c.client.Get(c.ctx, newKey("a", 1))
	require.NoError(t, err)

	c.retireTitle("a")
	waitForBusyTiers([demand.TierCount]bool{})
	c.publishTitle("b", 1)
}

func TestContinuousReclamationNeverFreesACommittedShard(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.UploadTimeout, config.ScrubInterval = 0, time.Millisecond })
	const size = 50_000
	keyCount := 0
	// Without an upload timeout, the share of attempts that commit depends on the machine, and so does the key count.
	for startTime := time.Now(); time.Since(startTime) < 4*time.Second || keyCount < 20; keyCount++ {
		var publishers sync.WaitGroup
		// The losers of each race leave unreferenced shards between those of the winners.
		for range 4 {
			publishers.Go(func() {
				_, _, err := c.client.Publish(c.ctx, newKey("a", keyCount), newRandomBytes(size), false)
				assert.NoError(t, err)
			})
		}
		publishers.Wait()
	}
	c.waitUntil(func() bool { return c.measureShardBytes() < 2*(keyCount+1)*size*12/10 }, "the unreferenced shards are freed")
	c.requireDurable(keyCount)
}

func (c *testCluster) listUnwatchedTitles(minAge time.Duration) []*storepb.TitleUsage {
	c.t.Helper()
	titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{MinUnwatchedUs: minAge.Microseconds()})
	require.NoError(c.t, err)
	return titles
}

func TestUnknownWatchTimeDoesNotCountAsOld(t *testing.T) {
	c := startCluster(t, 1)
	c.publishTitle("a", 1)
	require.Empty(t, c.listUnwatchedTitles(time.Microsecond))
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Microsecond)) == 1 }, "the title has aged")
}

func TestSubtitleVersionIsWatchedWithItsTitle(t *testing.T) {
	c := startCluster(t, 1)
	film, replaced := newTitle("film"), segment.NewTitleRef("film", "old revision", "profile", 0)
	for _, key := range []segment.Key{
		film.DeriveSubtitleVersion("sidecars", "profile").Key(segment.TrackManifest, 0),
		film.Key(segment.Track720p, 0), replaced.Key(segment.Track720p, 0),
	} {
		_, _, err := c.client.Publish(c.ctx, key, []byte("data"), false)
		require.NoError(t, err)
	}
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Microsecond)) == 3 }, "all versions have aged")
	watcher, events := c.startWatcher()
	watcher.SubscribeRef(film)
	c.receiveEvent(events, model.EventSnapshot)
	unwatched := c.listUnwatchedTitles(time.Microsecond)
	require.Len(t, unwatched, 1)
	require.Equal(t, replaced.AppendTo(nil), unwatched[0].Title)
}

func TestTitleThatWasWatchedUntilACrashDoesNotCountAsOld(t *testing.T) {
	const minAge = 3 * time.Second
	c := startCluster(t, 1)
	c.publishTitle("a", 1)
	watcher, _ := c.startWatcher()
	watcher.SubscribeRef(newTitle("a"))
	time.Sleep(minAge + time.Second)
	crashTime := time.Now()
	stopNodes(c.nodes...)
	watcher.Close()
	startNodes(c.nodes...)
	c.waitHealthy()
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(minAge)) == 1 }, "the title is selected")
	require.GreaterOrEqual(t, time.Since(crashTime), minAge)
}

func TestRemovalOfADeadNodeMakesRecentWatchTimesUncertain(t *testing.T) {
	const minAge = 3 * time.Second
	c := startCluster(t, 4)
	c.publishTitle("a", 1)
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(minAge)) == 1 }, "the title has aged")
	stopNodes(c.nodes[3])
	stopTime := time.Now()
	c.waitUntil(func() bool { return c.client.SetDraining(c.ctx, []model.NodeID{4}, true) == nil }, "the drain begins")
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(minAge)) == 1 }, "the title is selected")
	require.GreaterOrEqual(t, time.Since(stopTime), minAge)
}

func TestPurgeLeavesNoBytesBetweenLiveShards(t *testing.T) {
	c := startCluster(t, 1)
	var kept []model.Entry
	for segmentIndex, size := range []int{50, 500, 3000} {
		_, _, err := c.client.Publish(c.ctx, newKey("purged", segmentIndex), bytes.Repeat([]byte("secret"), size), false)
		require.NoError(t, err)
		entry, _, err := c.client.Publish(c.ctx, newKey("kept", segmentIndex), newRandomBytes(size), false)
		require.NoError(t, err)
		kept = append(kept, entry)
	}
	c.retireTitle("purged")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	_, _, err := c.client.Publish(c.ctx, newKey("purged", 9), []byte("late secret"), false)
	require.ErrorIs(t, err, model.ErrRetired)
	stored, err := os.ReadFile(c.nodes[0].listShardFiles()[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(stored, []byte("secret")))
	c.requireReadable(kept)
}

func TestPurgeErasesUncommittedShardsAlsoAfterARestart(t *testing.T) {
	for _, restartsNodes := range []bool{false, true} {
		t.Run(fmt.Sprint(restartsNodes), func(t *testing.T) {
			c := startCluster(t, 1, func(config *store.Config) { config.ScrubBytesPerSecond = 1 })
			// The kept shards are in the same file, and over 50 times as large.
			for segmentIndex := range 100 {
				_, _, err := c.client.Publish(c.ctx, newKey("kept", segmentIndex), newRandomBytes(10_000), false)
				require.NoError(t, err)
			}
			key, data := newKey("purged", 0), bytes.Repeat([]byte("secret"), 100)
			completed := make(chan *transport.Call, 1)
			c.client.GetPool().GetMembers()[0].StartCall(&storepb.Request{
				Operation: storepb.Operation_WRITE_SHARD, Key: key.AppendTo(nil), Data: data, Checksum: storepb.ComputeChecksum(data),
			}, 0, completed)
			require.Equal(t, storepb.Code_OK, (<-completed).Response.Code)
			if restartsNodes {
				stopNodes(c.nodes...)
				startNodes(c.nodes...)
			}
			require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
			for _, path := range c.nodes[0].listShardFiles() {
				stored, err := os.ReadFile(path)
				require.NoError(t, err)
				require.False(t, bytes.Contains(stored, []byte("secret")))
			}
			c.requireDurable(100)
		})
	}
}

func TestUnreadableShardFileWithoutReferencesDoesNotBlockAPurge(t *testing.T) {
	c := startCluster(t, 1)
	c.publishTitle("purged", 1)
	path := c.nodes[0].listShardFiles()[0]
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	kept := c.publishTitle("kept", 2)
	// A link to a directory can be deleted, but not opened for reading and writing.
	linkPath := filepath.Join(c.nodes[0].config.DataDirectory, "link")
	require.NoError(t, os.Symlink(t.TempDir(), linkPath))
	require.NoError(t, os.Rename(linkPath, path))
	c.retireTitle("purged")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.NoFileExists(t, path)
	c.requireReadable(kept)
}

func TestCompactionKeepsSmallObjectsThroughConcurrentReadsAndRestarts(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.UploadTimeout = 100 * time.Millisecond })
	const titleCount, segmentCount = 8, 60
	var kept []model.Entry
	for offset := range titleCount * segmentCount {
		entry, _, err := c.client.Publish(c.ctx, newKey(fmt.Sprint(offset%titleCount), offset/titleCount), newRandomBytes(300), false)
		if require.NoError(t, err); offset%titleCount == 0 {
			kept = append(kept, entry)
		}
	}
	initialBytes := c.measureShardBytes()
	for number := 1; number < titleCount; number++ {
		c.retireTitle(fmt.Sprint(number))
		c.requireReadable(kept)
		restarted := c.nodes[number%len(c.nodes)]
		stopNodes(restarted)
		c.requireReadable(kept)
		startNodes(restarted)
	}
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	c.waitUntil(func() bool { return c.measureShardBytes() < initialBytes*2/3 }, "the sparse blocks are compacted")
	c.waitHealthy()
	c.requireDurable(len(kept))
	c.requireReadable(kept)
}
