package store_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const hotCapacityBytes = 12 << 20

func configureColdTier(location string) func(*store.Config) {
	return func(config *store.Config) { config.ColdTier, config.CapacityBytes = location, hotCapacityBytes }
}

// startColdCluster returns a cluster of three nodes whose cold tier is directory, which does not exist yet.
func startColdCluster(t *testing.T) (c *testCluster, directory string) {
	directory = filepath.Join(t.TempDir(), "cold tier")
	return startCluster(t, 3, configureColdTier(directory)), directory
}

// publishTitles publishes 2.2 MB for each title.
func (c *testCluster) publishTitles(prefix string, titleCount int) (entries []model.Entry) {
	for number := range titleCount {
		entries = append(entries, c.publishTitle(fmt.Sprint(prefix, number), len(segmentSizes))...)
	}
	return entries
}

func (c *testCluster) setMinFreePercent(percent uint32, pinnedIDs ...string) {
	policy, err := c.client.GetRetentionPolicy(c.ctx)
	require.NoError(c.t, err)
	policy.MinFreePercent, policy.MinUnwatchedUs, policy.PinnedIds = percent, 1, pinnedIDs
	require.NoError(c.t, c.client.SetRetentionPolicy(c.ctx, policy))
}

func (c *testCluster) isHot(entry model.Entry) bool {
	current, err := c.client.RefreshEntry(c.ctx, entry.Key)
	require.NoError(c.t, err)
	return current.Pack == nil
}

func (c *testCluster) moveEntries(entries []model.Entry) {
	c.setMinFreePercent(100)
	c.waitUntil(func() bool { return !slices.ContainsFunc(entries, c.isHot) }, "all entries are packed")
}

func (c *testCluster) waitForNoAdvice() {
	c.t.Helper()
	c.waitUntil(func() bool { return len(c.getStatus().Advice) == 0 }, "the status has no advice")
}

// listPackFiles returns all files in directory but the markers and the probes, whose temporary files are empty.
func listPackFiles(directory string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "tier-") {
			return nil
		}
		info, err := entry.Info()
		isBesideMarker := strings.HasPrefix(filepath.Base(filepath.Dir(path)), "store-")
		if isProbe := isBesideMarker && strings.HasPrefix(entry.Name(), ".tmp-") && (err != nil || info.Size() == 0); !isProbe {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c *testCluster) waitUntilNoPackIsOrphaned(directory string) {
	c.t.Helper()
	c.waitUntil(func() bool { return int64(len(listPackFiles(directory))) == c.getStatus().ColdTier.PackCount },
		"no pack is orphaned")
}

func TestColdTierTakesTenTimesTheCapacityWhileMembersChange(t *testing.T) {
	directory := t.TempDir()
	const capacityBytes = hotCapacityBytes / 2
	c := startCluster(t, 4, func(config *store.Config) { config.ColdTier, config.CapacityBytes = directory, capacityBytes })
	entries := c.publishTitles("healthy", 15)
	destroyNodes(c.nodes[0])
	entries = append(entries, c.publishTitles("degraded", 10)...)
	startNodes(c.nodes[0])
	c.waitHealthy()
	require.NoError(t, c.client.SetDraining(c.ctx, []model.NodeID{4}, true))
	entries = append(entries, c.publishTitles("draining", 35)...)
	c.waitHealthy()
	require.Greater(t, sumSizes(entries), 10*2*capacityBytes)
	require.Len(t, c.getStatus().Members, 3)
	c.waitUntilNoPackIsOrphaned(directory)
	c.requireDurable(len(entries))
	require.Less(t, c.measureShardBytes(), 4*capacityBytes)
	destroyNodes(c.nodes[1], c.nodes[3])
	c.requireReadable(entries)
}

func TestLongestUnwatchedTitlesMoveFirstAndPinnedOnesLast(t *testing.T) {
	c, _ := startColdCluster(t)
	watcher, events := c.startWatcher()
	titleIDs, entries := []string{"watched", "pinned", "old", "recent"}, map[string][]model.Entry{}
	for _, id := range titleIDs {
		entries[id] = c.publishTitle(id, 5)
		watcher.SubscribeRef(newTitle(id))
		if c.receiveEvent(events, model.EventSnapshot); id != "watched" {
			watcher.Unsubscribe(newTitle(id).TitleVersion)
			time.Sleep(1200 * time.Millisecond) // Watch times have whole seconds.
		}
	}
	manifest, _, err := c.client.Publish(c.ctx, newTitle("old").Key(segment.TrackManifest, 0), []byte("manifest"), false)
	require.NoError(t, err)
	_, err = c.client.ListTitles(c.ctx, &storepb.TitleSelector{MinUnwatchedUs: 1}) // It commits all watch times.
	require.NoError(t, err)
	// Each title takes 9% of a node, or twice that if a node was slow. So the titles move one or two at a time.
	expectedOrder, movedCounts := []string{"old", "recent", "watched", "pinned"}, map[int]bool{}
	for percent := uint32(40); !movedCounts[len(expectedOrder)]; percent += 4 {
		c.setMinFreePercent(percent, "pinned")
		time.Sleep(300 * time.Millisecond)
		movedCount := 0
		for offset, id := range expectedOrder {
			if !c.isHot(entries[id][0]) {
				movedCount = offset + 1
			}
		}
		for _, id := range expectedOrder[:movedCount] {
			c.waitUntil(func() bool { return !c.isHot(entries[id][0]) }, id+" has moved too")
		}
		movedCounts[movedCount] = true
	}
	require.True(t, movedCounts[1] || movedCounts[2] || movedCounts[3], "all titles moved at once")
	require.True(t, c.isHot(manifest))
	c.requireDurable(21)
}

func TestSeveralNodesMoveExactlyTheLongestUnwatchedTitlesThatCoverTheExcess(t *testing.T) {
	// Each title takes 4% of a node.
	const titleCount, titleBytes, capacityBytes = 16, 800_000, 10_000_000
	directory := t.TempDir()
	configure := func(config *store.Config) { config.ColdTier, config.CapacityBytes = directory, capacityBytes }
	runInVirtualTime(t, 3, configure, func(c *testCluster) {
		watcher, events := c.startWatcher()
		var entries []model.Entry
		for number := range titleCount {
			title := newTitle(fmt.Sprint(number))
			entry, _, err := c.client.Publish(c.ctx, title.Key(segment.Track720p, 0), newRandomBytes(titleBytes), false)
			require.NoError(c.t, err)
			entries = append(entries, entry)
			watcher.SubscribeRef(title)
			c.receiveEvent(events, model.EventSnapshot)
			watcher.Unsubscribe(title.TitleVersion)
			time.Sleep(1200 * time.Millisecond) // Watch times have whole seconds.
		}
		for hotCount := titleCount - 2; hotCount > 0; hotCount -= 2 {
			// Moves end 5% below the policy's limit, which is halfway between the sizes of hotCount and one more titles.
			c.setMinFreePercent(uint32(100 - 5 - 4*hotCount - 2))
			time.Sleep(2 * time.Second)
			for offset, entry := range entries {
				require.Equal(c.t, offset >= titleCount-hotCount, c.isHot(entry), "title %d with hotCount %d", offset, hotCount)
			}
		}
	})
}

func TestPackedKeyStaysReadyAndKeepsItsProvenance(t *testing.T) {
	c, _ := startColdCluster(t)
	content := storeclient.Content{Data: newRandomBytes(300_000), Provenance: []byte("ranges")}
	entry, _, err := c.client.PublishContent(c.ctx, newKey("a", 7), content)
	require.NoError(t, err)
	c.moveEntries([]model.Entry{entry})
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	for _, size := range []int{100, 300_000} {
		_, isWinner, err := c.client.Publish(c.ctx, entry.Key, newRandomBytes(size), false)
		require.NoError(t, err)
		require.False(t, isWinner)
	}
	c.requireReadable([]model.Entry{entry})
	watcher, events := c.startWatcher()
	watcher.SubscribeRef(newTitle("a"))
	require.True(t, c.receiveEvent(events, model.EventSnapshot).Ready[entry.Key.Track].Contains(7))
	otherVersion := segment.NewTitleRef("a", "other", "profile", 0).TitleVersion
	listed, err := c.client.ListCompleteEntries(c.ctx, "a", otherVersion)
	require.NoError(t, err)
	require.Empty(t, listed)
	listed, err = c.client.ListCompleteEntries(c.ctx, "a", entry.Key.Title)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, content.Provenance, listed[0].Provenance)
}

func TestMetadataMovesOnceItFillsTheNodes(t *testing.T) {
	c, _ := startColdCluster(t)
	watcher, _ := c.startWatcher()
	watcher.SubscribeRef(newTitle("a"))
	var entries []model.Entry
	for page := range uint32(40) {
		entry, _, err := c.client.Publish(c.ctx, newTitle("a").Key(segment.TrackSourceIndex, page), newRandomBytes(1<<20), false)
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	c.requireReadable(entries)
}

func TestUnmountedColdTierDestroysNothingAndDelaysAPurge(t *testing.T) {
	c, directory := startColdCluster(t)
	entries := c.publishTitles("title", 2)
	c.moveEntries(entries)
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	require.NoError(t, os.Mkdir(directory, 0o700))
	_, err := c.client.Get(c.ctx, entries[0].Key)
	require.Equal(t, problem.Busy, problem.GetCode(err))
	audit := c.verifyStore()
	require.EqualValues(t, len(entries), audit.UncheckedCount)
	require.Zero(t, audit.UnreadableCount)
	require.Empty(t, audit.DestroyedTitles)
	c.waitForAdvice("not mounted")
	for index := 0; problem.GetCode(err) != problem.StoreFull; index++ {
		require.Less(t, index, 40)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		_, _, err = c.client.Publish(ctx, newKey("later", index), newRandomBytes(1<<20), false)
		cancel()
	}
	for _, id := range []string{"title0", "title1", "later"} {
		c.retireTitle(id)
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	require.Error(t, c.client.WaitReclaimed(ctx, cancel))
	require.ErrorContains(t, context.Cause(ctx), "not yet deleted from the cold tier")

	stopNodes(c.nodes...)
	require.NoError(t, os.Remove(directory), "nothing may be written to the mount point")
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	require.NotEmpty(t, listPackFiles(directory))
	startNodes(c.nodes...)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, listPackFiles(directory))
	c.waitForNoAdvice()
}

func TestListingDuringAnOutageOfTheColdTierIsBusy(t *testing.T) {
	c, directory := startColdCluster(t)
	entries := c.publishTitles("title", 1)
	c.moveEntries(entries)
	stopNodes(c.nodes...) // This discards the cached table of the pack.
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	startNodes(c.nodes...)
	c.waitForAdvice("not mounted")
	_, err := c.client.ListCompleteEntries(c.ctx, "title0", entries[0].Key.Title)
	require.Equal(t, problem.Busy, problem.GetCode(err))
	require.EqualError(t, err, "the cold tier is unavailable", "no node is retried")
	hot := c.publishTitles("hot", 1)
	listed, err := c.client.ListCompleteEntries(c.ctx, "hot0", hot[0].Key.Title)
	require.NoError(t, err)
	require.Len(t, listed, len(hot))
}

func TestDamagedPackIsReportedAndNeverServed(t *testing.T) {
	c, directory := startColdCluster(t)
	entries := c.publishTitle("a", 1)
	c.moveEntries(entries)
	c.waitUntilNoPackIsOrphaned(directory)
	path := listPackFiles(directory)[0]
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	flipByte := func(offset int) error {
		return os.WriteFile(path, slices.Concat(intact[:offset], []byte{^intact[offset]}, intact[offset+1:]), 0o600)
	}
	for name, damagePack := range map[string]func() error{
		"table":     func() error { return flipByte(50) },
		"data":      func() error { return flipByte(len(intact) - 1) },
		"truncated": func() error { return os.Truncate(path, 1000) },
		"missing":   func() error { return os.Remove(path) },
	} {
		require.NoError(t, os.WriteFile(path, intact, 0o600))
		c.requireReadable(entries)
		require.NoError(t, damagePack())
		_, err := c.client.Get(c.ctx, entries[0].Key)
		if name != "table" { // A node that has cached the table still reads the right bytes.
			require.ErrorIs(t, err, model.ErrDestroyed, name)
		}
		destroyed, _, err := c.client.ListDestroyedTitles(c.ctx, &storepb.TitleSelector{})
		require.NoError(t, err)
		require.Len(t, destroyed, 1, name)
		require.EqualValues(t, len(intact), destroyed[0].PackBytes)
	}
	c.waitForAdvice(filepath.Base(path) + " is missing or damaged")
	packed, err := c.client.RefreshEntry(c.ctx, entries[0].Key)
	require.NoError(t, err)
	c.retireTitle("a")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	_, err = c.client.Read(c.ctx, packed)
	require.ErrorIs(t, err, model.ErrRetired)
	c.waitForNoAdvice()
}

func TestNodesWithoutOrWithAnotherColdTierAreReportedAndMoveNothing(t *testing.T) {
	directory, other := t.TempDir(), t.TempDir()
	c := startCluster(t, 5, configureColdTier(directory))
	entries := c.publishTitles("before", 5)
	c.moveEntries(entries)
	stopNodes(c.nodes[:2]...)
	c.nodes[0].config.ColdTier, c.nodes[1].config.ColdTier = "", other
	startNodes(c.nodes[:2]...)
	c.waitForAdvice("store node 1 cannot use the cold tier: it runs without --cold-tier")
	c.waitForAdvice("store node 2 cannot use the cold tier: the marker")
	entries = append(entries, c.publishTitles("after", 5)...)
	c.moveEntries(entries)
	c.requireReadable(entries)
	require.NoError(t, os.Remove(other), "nothing may be written to another location")
}

func TestLocalDirectoriesAreNoColdTierUntilTheyAreCorrected(t *testing.T) {
	c := startCluster(t, 3)
	restartNodes := func(getLocation func() string) {
		stopNodes(c.nodes...)
		for _, n := range c.nodes {
			configureColdTier(getLocation())(&n.config)
		}
		startNodes(c.nodes...)
		c.waitHealthy()
	}
	entries := c.publishTitles("title", 6)
	restartNodes(t.TempDir)
	c.setMinFreePercent(100)
	c.waitForAdvice("not shared by all store nodes")
	require.Never(t, func() bool { return c.getStatus().ColdTier.PackCount > 0 }, time.Second, pollInterval)
	shared := t.TempDir()
	restartNodes(func() string { return shared })
	c.moveEntries(entries)
	c.requireReadable(entries)
}

func TestPurgeDoesNotWaitForAnEmptyColdTierThatWasRemoved(t *testing.T) {
	c := startCluster(t, 1, configureColdTier(t.TempDir()))
	c.publishTitle("a", 1)
	c.waitUntil(func() bool { return c.getStatus().ColdTier.IsWritable }, "the tier is writable")
	stopNodes(c.nodes...)
	c.nodes[0].config.ColdTier = ""
	startNodes(c.nodes...)
	c.waitHealthy()
	c.retireTitle("a")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
}

func TestTwoStoresShareOneLocation(t *testing.T) {
	first, directory := startColdCluster(t)
	second := newCluster(t, nil, 1, configureColdTier(directory))
	first.moveEntries(first.publishTitle("a", 3))
	entries := second.publishTitle("a", 3)
	second.moveEntries(entries)
	first.retireTitle("a")
	require.NoError(t, first.client.WaitReclaimed(first.ctx, func(error) {}))
	second.requireReadable(entries)
	second.waitUntilNoPackIsOrphaned(directory)
}

func TestRestoredStoreReadsItsPacksAndPurgesLaterOnes(t *testing.T) {
	c, directory := startColdCluster(t)
	cold := c.publishTitle("cold", 3)
	c.moveEntries(cold)
	c.setMinFreePercent(0)
	hot := c.publishTitle("hot", 3)
	restoreNodes := c.backUpNodes(c.nodes...)
	c.waitHealthy()
	c.moveEntries(hot)
	restoreNodes()
	c.waitHealthy()
	c.requireReadable(slices.Concat(cold, hot))
	c.retireTitle("hot")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Len(t, listPackFiles(directory), 1)
	c.requireDurable(len(cold))
}
