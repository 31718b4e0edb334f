package store_test

import (
	"errors"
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
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
)

// relocateColdTier copies the tier as documented, but only the nodes in moved get the new location.
func (c *testCluster) relocateColdTier(moved ...*testNode) (newDirectory string) {
	newDirectory = filepath.Join(c.t.TempDir(), "new tier")
	stopNodes(c.nodes...)
	require.NoError(c.t, os.CopyFS(newDirectory, os.DirFS(c.nodes[0].config.ColdTier)))
	for _, n := range moved {
		n.config.ColdTier = newDirectory
	}
	startNodes(c.nodes...)
	c.waitHealthy()
	return newDirectory
}

func TestNodeWithACopyOfTheColdTierIsNamedAndChangesNothing(t *testing.T) {
	c, oldDirectory := startColdCluster(t)
	c.moveEntries(c.publishTitles("before", 3))
	c.waitUntilNoPackIsOrphaned(oldDirectory)
	oldPacks := listPackFiles(oldDirectory)
	newDirectory := c.relocateColdTier(c.nodes[:2]...)
	c.waitForAdvice("store node 3 cannot use the cold tier: it has another --cold-tier")
	entries := c.publishTitles("after", 6)
	c.moveEntries(entries)
	require.Equal(t, oldPacks, listPackFiles(oldDirectory))

	// While the majority's location is away, only the third node answers, and it lacks the new packs.
	require.NoError(t, os.Rename(newDirectory, newDirectory+".unmounted"))
	destroyed, unread, err := c.client.ListDestroyedTitles(c.ctx, &storepb.TitleSelector{})
	require.NoError(t, err)
	require.Empty(t, destroyed)
	require.Len(t, unread, 6)
	require.NoError(t, os.Rename(newDirectory+".unmounted", newDirectory))

	titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{})
	require.NoError(t, err)
	require.NoError(t, c.client.RetireTitles(c.ctx, titles))
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, listPackFiles(newDirectory))
}

func TestPackThatOnlyAMinorityFindsIsAtRisk(t *testing.T) {
	c, directory := startColdCluster(t)
	c.moveEntries(c.publishTitle("a", 1))
	c.waitUntilNoPackIsOrphaned(directory)
	require.NoError(t, os.Remove(listPackFiles(c.relocateColdTier(c.nodes[:2]...))[0]))
	audit := c.verifyStore()
	require.EqualValues(t, 1, audit.AtRiskCount)
	require.Empty(t, audit.DestroyedTitles)
}

// stopAndUnmountEmptyColdTier stops the nodes once all have recorded the location, and leaves a bare mount point at directory.
func (c *testCluster) stopAndUnmountEmptyColdTier(directory string) {
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			record, _ := os.ReadFile(filepath.Join(n.config.DataDirectory, "cold-location.v1"))
			return len(record) == 0
		})
	}, "all nodes have recorded the location")
	stopNodes(c.nodes...)
	require.NoError(c.t, os.Rename(directory, directory+".unmounted"))
	require.NoError(c.t, os.Mkdir(directory, 0o700))
}

// removeLocationRecords leaves the data directories as 97a6821 does.
func (c *testCluster) removeLocationRecords() {
	for _, n := range c.nodes {
		require.NoError(c.t, os.Remove(filepath.Join(n.config.DataDirectory, "cold-location.v1")))
	}
}

// requireMovesWaitForMount starts the nodes, and mounts the tier at directory once they have reported its outage.
func (c *testCluster) requireMovesWaitForMount(directory string) {
	startNodes(c.nodes...)
	c.waitHealthy()
	entries := c.publishTitle("a", 3)
	c.setMinFreePercent(100)
	require.Never(c.t, func() bool { return c.getStatus().ColdTier.IsWritable }, 2*time.Second, pollInterval)
	c.waitForAdvice("not mounted")
	require.NoError(c.t, os.Remove(directory), "nothing may be written to the mount point")
	require.NoError(c.t, os.Rename(directory+".unmounted", directory))
	c.moveEntries(entries)
}

func TestEmptyColdTierIsNotRecreatedOnItsMountPoint(t *testing.T) {
	c, directory := startColdCluster(t)
	c.stopAndUnmountEmptyColdTier(directory)
	c.requireMovesWaitForMount(directory)
}

func TestEmptyColdTierIsNotRecreatedOnItsMountPointAfterAnUpgrade(t *testing.T) {
	c, directory := startColdCluster(t)
	c.stopAndUnmountEmptyColdTier(directory)
	c.removeLocationRecords()
	c.requireMovesWaitForMount(directory)
}

func TestEmptyColdTierIsReplacedAtANewLocationAfterAnUpgrade(t *testing.T) {
	c, directory := startColdCluster(t)
	c.stopAndUnmountEmptyColdTier(directory)
	c.removeLocationRecords()
	startNodes(c.nodes...)
	c.waitForAdvice("not mounted")
	stopNodes(c.nodes...)
	newDirectory := t.TempDir()
	for _, n := range c.nodes {
		n.config.ColdTier = newDirectory
	}
	startNodes(c.nodes...)
	c.moveEntries(c.publishTitle("a", 1))
	require.NotEmpty(t, listPackFiles(newDirectory))
}

func TestEmptyColdTierIsReplacedAtANewLocation(t *testing.T) {
	c, _ := startColdCluster(t)
	c.waitUntil(func() bool { return c.getStatus().ColdTier.IsWritable }, "the tier is writable")
	stopNodes(c.nodes...)
	newDirectory := t.TempDir()
	for _, n := range c.nodes {
		n.config.ColdTier = newDirectory
	}
	startNodes(c.nodes...)
	c.moveEntries(c.publishTitle("a", 1))
	require.NotEmpty(t, listPackFiles(newDirectory))
}

func TestColdVersionsThatTheIndexLacksOrHasRetiredArePurged(t *testing.T) {
	c, directory := startColdCluster(t)
	kept := c.publishTitle("kept", 1)
	c.moveEntries(kept)
	restoreNodes := c.backUpNodes(c.nodes...)
	c.moveEntries(c.publishTitle("later", 1))
	c.waitUntilNoPackIsOrphaned(directory)
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	restoreNodes()
	c.waitHealthy()
	for range 2 {
		versions, err := c.client.ListColdVersions(c.ctx, []string{"later", "never stored"})
		require.NoError(t, err)
		require.Len(t, versions, 1)
		require.NoError(t, c.client.PurgeColdVersions(c.ctx, versions))
		require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
		require.Len(t, listPackFiles(directory), 1)
		c.requireReadable(kept)
		// In the second iteration, the pack is that of a retired version.
		for _, path := range listPackFiles(backup) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			writeFile(t, filepath.Join(directory, path[len(backup):]), data)
		}
	}
}

func writeFile(t *testing.T, path string, data []byte) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestPartialPackOfALostNodeIsDeletedAlsoIfItAppearsAfterAPurge(t *testing.T) {
	c, directory := startColdCluster(t)
	links := c.controlPeerLinks()
	entries := c.publishTitle("a", 5)
	c.waitUntil(func() bool { return c.client.GetPool().GetColdTierNodes().Writable.Len() == 3 }, "all nodes can move")
	c.waitHealthy() // The nodes have seen each other's states.
	links.secondsPerByte.Store(1e-5)
	c.setMinFreePercent(100)
	var partialPaths []string
	c.waitUntil(func() bool { partialPaths = listPackFiles(directory); return len(partialPaths) > 0 }, "the upload has begun")
	mover := c.nodes[placement.OrderByKey([]model.NodeID{1, 2, 3}, segment.Key{Title: entries[0].Key.Title})[0]-1]
	stopNodes(mover)
	links.secondsPerByte.Store(0.0)
	// A node that is killed or paused cannot delete its partial upload.
	requireDeletion := func() {
		writeFile(t, partialPaths[0], []byte("partial"))
		c.waitUntil(func() bool { return !slices.Contains(listPackFiles(directory), partialPaths[0]) }, "the partial pack is deleted")
	}
	c.declareLost(mover)
	requireDeletion()
	c.moveEntries(entries)
	c.requireReadable(entries)
	c.retireTitle("a")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, listPackFiles(directory))
	requireDeletion()
}

func TestFullStoreRefusesPublishesAtOnceAfterALongOutageOfTheTier(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "tier")
	runInVirtualTime(t, 1, configureColdTier(directory), func(c *testCluster) {
		c.waitUntil(func() bool { return c.getStatus().ColdTier.IsWritable }, "the tier is writable")
		require.NoError(c.t, os.Rename(directory, directory+".unmounted"))
		startTime := time.Now()
		var err error
		for index := 0; err == nil; index++ {
			_, _, err = c.client.Publish(c.ctx, newKey("a", index), newRandomBytes(1<<20), false)
		}
		require.Equal(c.t, problem.StoreFull, problem.GetCode(err))
		require.InDelta(c.t, 50, time.Since(startTime).Seconds(), 10)
	})
}

func TestPurgeDoesNotWaitForATierThatOnlyAMinorityHas(t *testing.T) {
	// Each node has its own directory, so only the leader finds its marker. The others then drop the flag.
	c := startCluster(t, 3, configureColdTier(""))
	c.publishTitle("a", 1)
	stopNodes(c.nodes...)
	for _, n := range c.nodes {
		n.config.ColdTier = t.TempDir()
	}
	startNodes(c.nodes...)
	offset := -1
	c.waitUntil(func() bool {
		offset = slices.IndexFunc(c.client.GetPool().GetMembers(), func(member transport.Member) bool {
			return member.GetState().GetColdTier().GetIsReachable()
		})
		return offset >= 0
	}, "a node has registered its tier")
	others := slices.Delete(slices.Clone(c.nodes), offset, offset+1)
	stopNodes(others...)
	for _, n := range others {
		n.config.ColdTier = ""
	}
	startNodes(others...)
	c.waitHealthy()
	versions, err := c.client.ListColdVersions(c.ctx, []string{"a"})
	require.NoError(t, err)
	require.Empty(t, versions)
	c.retireTitle("a")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
}

func TestStatusNamesEveryDamagedPackAlsoAfterARestart(t *testing.T) {
	c, directory := startColdCluster(t)
	c.moveEntries(slices.Concat(c.publishTitle("a", 1), c.publishTitle("b", 1), c.publishTitle("c", 1)))
	c.waitUntilNoPackIsOrphaned(directory)
	missing := map[string][]byte{}
	for _, path := range listPackFiles(directory) {
		data, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.Remove(path)))
		missing[path] = data
	}
	require.EqualValues(t, 3, c.verifyStore().UnreadableCount)
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	c.waitUntil(func() bool {
		advice := strings.Join(c.getStatus().Advice, "\n")
		for path, data := range missing {
			if strings.Contains(advice, filepath.Base(path)) {
				writeFile(t, path, data)
				delete(missing, path)
			}
		}
		return len(missing) == 0
	}, "the status has named all packs")
	c.waitForNoAdvice()
}
