package store_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

func (c *testCluster) countUnpackedEntries() int {
	state := c.client.GetPool().GetNewestState()
	return int(state.GetEntryCount() - state.GetColdTier().GetEntryCount())
}

func (c *testCluster) listPackNames(entries []model.Entry) (names []model.PackName) {
	for _, entry := range entries {
		current, err := c.client.RefreshEntry(c.ctx, entry.Key)
		if require.NoError(c.t, err); current.Pack != nil && !slices.Contains(names, current.Pack.PackName) {
			names = append(names, current.Pack.PackName)
		}
	}
	return names
}

func TestEntryLimitMovesValuesOfTitlesThatAreNotPinned(t *testing.T) {
	const maxCount = 300
	directory := t.TempDir()
	c := startCluster(t, 3, func(config *store.Config) { config.ColdTier, config.MaxUnpackedCount = directory, maxCount })
	c.setMinFreePercent(0, "pinned")
	watcher, _ := c.startWatcher()
	watcher.SubscribeRef(newTitle("pinned"))
	pinned := c.publishValues("pinned", 0, 50)
	c.waitUntil(func() bool { return c.countTitles() == 1 }, "the ID is recorded")
	var entries []model.Entry
	for round := range 4 {
		for number := range 10 {
			entries = append(entries, c.publishValues(fmt.Sprint(number), 30*round, 30*round+30)...)
		}
		c.waitUntil(func() bool {
			return int(c.client.GetPool().GetNewestState().GetEntryCount()) == len(pinned)+len(entries) &&
				c.countUnpackedEntries() <= maxCount
		}, "the entries are within the limit")
	}
	require.Empty(t, c.listPackNames(pinned))
	c.requireReadable(entries)
}

func TestUnwatchedTitleMovesByAge(t *testing.T) {
	directory := t.TempDir()
	configure := func(config *store.Config) { config.ColdTier, config.ColdAge = directory, time.Minute }
	runInVirtualTime(t, 1, configure, func(c *testCluster) {
		old := c.publishValues("old", 0, 5)
		time.Sleep(45 * time.Second)
		recent := c.publishValues("recent", 0, 5)
		require.True(c.t, c.isHot(old[0]))
		time.Sleep(45 * time.Second)
		require.False(c.t, c.isHot(old[0]))
		require.True(c.t, c.isHot(recent[0]))
		c.requireReadable(old)
	})
}

func TestWatchedTitleDoesNotMoveByAShortAge(t *testing.T) {
	directory := t.TempDir()
	configure := func(config *store.Config) { config.ColdTier, config.ColdAge = directory, 20*time.Second }
	runInVirtualTime(t, 1, configure, func(c *testCluster) {
		watched, unwatched := c.publishValues("watched", 0, 5), c.publishValues("unwatched", 0, 5)
		time.Sleep(15 * time.Second)
		watcher, _ := c.startWatcher()
		watcher.SubscribeRef(newTitle("watched"))
		time.Sleep(50 * time.Second)
		require.False(c.t, c.isHot(unwatched[0]))
		require.True(c.t, c.isHot(watched[0]))
		watcher.Unsubscribe(newTitle("watched").TitleVersion)
		time.Sleep(30 * time.Second)
		require.False(c.t, c.isHot(watched[0]))
	})
}

func TestPinnedTitleCountsOnceHoweverOftenItIsWatched(t *testing.T) {
	const maxCount = 600
	directory := t.TempDir()
	configure := func(config *store.Config) { config.ColdTier, config.MaxUnpackedCount = directory, maxCount }
	runInVirtualTime(t, 1, configure, func(c *testCluster) {
		c.setMinFreePercent(0, "pinned")
		watcher, _ := c.startWatcher()
		pinned := c.publishValues("pinned", 0, maxCount*3/10)
		// A pass spans several rounds only if there are more titles than concurrent moves.
		for number := range 1500 {
			if number%500 == 0 { // The cursor passes the title between two watches.
				watcher.SubscribeRef(newTitle("pinned"))
				time.Sleep(2 * time.Second)
				watcher.Unsubscribe(newTitle("pinned").TitleVersion)
			}
			time.Sleep(20 * time.Millisecond)
			c.publishValues(fmt.Sprint(number), 0, 1)
		}
		for number := range 3 { // Each of these ends a pass, because all other titles together are no excess.
			c.publishValues(fmt.Sprint("long-", number), 0, 2*maxCount)
			time.Sleep(5 * time.Second)
		}
		require.LessOrEqual(c.t, c.countUnpackedEntries(), maxCount)
		require.Empty(c.t, c.listPackNames(pinned))
	})
}

func TestBackupReadsIdenticalBytesAfterItsPacksHaveMerged(t *testing.T) {
	c, directory := startColdCluster(t)
	var entries []model.Entry
	movePacks := func(count int) {
		for range count {
			entry, _, err := c.client.Publish(c.ctx, newKey("a", len(entries)), newRandomBytes(100+len(entries)%2*5000), false)
			require.NoError(t, err)
			entries = append(entries, entry)
			c.moveEntries(entries)
		}
		c.waitUntil(func() bool { return len(c.listPackNames(entries)) <= index.MaxPackRecords }, "the packs have merged")
	}
	// The backup references a list and a pack, and a later list replaces both.
	movePacks(index.MaxPackRecords + 2)
	backedUp, backedUpNames := slices.Clone(entries), c.listPackNames(entries)
	restoreNodes := c.backUpNodes(c.nodes...)
	c.waitHealthy()
	movePacks(2 * index.MaxPackRecords)
	for _, name := range backedUpNames {
		require.NotContains(t, c.listPackNames(entries), name)
	}
	c.waitUntilNoPackIsOrphaned(directory)
	c.requireReadable(entries)
	c.requireDurable(len(entries))

	restoreNodes()
	c.waitHealthy()
	c.requireReadable(backedUp)
	c.requireDurable(len(backedUp))
	c.retireTitle("a")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, listPackFiles(directory))
	c.waitUntil(func() bool { return c.getStatus().ColdTier.PackCount+c.getStatus().ColdTier.StoredBytes == 0 }, "the totals are 0")
}

func TestStatusNamesTheMissingPackOfAList(t *testing.T) {
	c, directory := startColdCluster(t)
	entries := c.publishValues("a", 0, 1)
	c.moveEntries(entries)
	c.waitUntilNoPackIsOrphaned(directory)
	firstPath := listPackFiles(directory)[0]
	for offset := range index.MaxPackRecords {
		entries = append(entries, c.publishValues("a", offset+1, offset+2)...)
		c.moveEntries(entries)
	}
	c.waitUntil(func() bool { return len(c.listPackNames(entries)) == 1 }, "the packs have merged")
	require.NoError(t, os.Remove(firstPath))
	require.EqualValues(t, 1, c.verifyStore().UnreadableCount)
	c.waitForAdvice(filepath.Base(firstPath) + " is missing or damaged")
	c.requireReadable(entries[1:])
}

func TestRetentionCountsValuesAsDiskUse(t *testing.T) {
	// Each title takes a tenth of the capacity.
	c := startCluster(t, 3, func(config *store.Config) { config.CapacityBytes = 10 * 20 * (100 + model.ValueOverheadBytes) })
	c.publishUnwatchedTitles(5, 20, 100)
	c.setMinFreePercent(55)
	c.waitUntil(func() bool { return c.countTitles() < 5 }, "the leader applies the policy")
	c.requireNoRetentionPurge(4)
}

// writeUncommittedShard stores data on n as a publish does before its commit.
func (n *testNode) writeUncommittedShard(key segment.Key, data []byte) {
	member, _ := n.cluster.client.GetPool().FindMember(n.config.ID)
	completed := make(chan *transport.Call, 1)
	member.StartCall(&storepb.Request{
		Operation: storepb.Operation_WRITE_SHARD, Key: key.AppendTo(nil), Data: data, Checksum: storepb.ComputeChecksum(data),
	}, 0, completed)
	require.Equal(n.cluster.t, storepb.Code_OK, (<-completed).Response.Code)
}

// A scan would erase the marker, which follows the last record of a file.
func TestPurgeAfterARestartAndASnapshotScansNoSweptFile(t *testing.T) {
	c := startCluster(t, 3)
	absent, marker := c.listLeaderFirst()[1], []byte("marker")
	publishCoded := func(titleID string) model.Entry {
		entry, _, err := c.client.Publish(c.ctx, newKey(titleID, 0), bytes.Repeat(formatValuePrefix(titleID), 9000), false)
		require.NoError(t, err)
		return entry
	}
	publishCoded("purged")
	kept := publishCoded("kept")
	c.waitHealthy()
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	absent.writeUncommittedShard(newKey("purged", 1), bytes.Repeat(formatValuePrefix("purged"), 20))
	stopNodes(absent)
	var markedPath string
	for _, path := range absent.listShardFiles() {
		// The end of a large record is followed by zeros up to the next block.
		if content, _ := os.ReadFile(path); bytes.Contains(content, newTitle("kept").AppendTo(nil)) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(marker, int64(len(content)-len(marker)))
			require.NoError(t, cmp.Or(err, file.Close()))
			markedPath = path
		}
	}
	c.retireTitle("purged")
	// The others erase their logs, so the node learns of the purge from a snapshot.
	for _, member := range c.client.GetPool().GetMembers() {
		if member.ID != absent.config.ID {
			require.NoError(t, c.client.GetPool().CallNode(member, func(admin storepb.AdminServiceClient) error {
				_, err := admin.WaitReclaimed(c.ctx, &storepb.WaitReclaimedRequest{ErasesValues: true})
				return err
			}))
		}
	}
	startNodes(absent)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Positive(t, absent.getCounter("playhead_consensus_snapshots_installed_total"))
	require.Empty(t, c.listFilesContaining(formatValuePrefix("purged")))
	require.Contains(t, c.listFilesContaining(marker), markedPath)
	c.requireReadable([]model.Entry{kept})
}
