package store_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// backUpNodes restarts nodes, and returns a function that restarts them with the directories that they had.
func (c *testCluster) backUpNodes(nodes ...*testNode) (restoreNodes func()) {
	backup := c.t.TempDir()
	stopNodes(nodes...)
	for _, n := range nodes {
		require.NoError(c.t, os.CopyFS(filepath.Join(backup, n.getAddress()), os.DirFS(n.config.DataDirectory)))
	}
	startNodes(nodes...)
	return func() {
		destroyNodes(nodes...)
		for _, n := range nodes {
			require.NoError(c.t, os.CopyFS(n.config.DataDirectory, os.DirFS(filepath.Join(backup, n.getAddress()))))
		}
		startNodes(nodes...)
	}
}

func (c *testCluster) getStatus() storeclient.Status {
	c.t.Helper()
	status, err := c.client.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) waitForBlocker(expected storepb.Blocker) {
	c.t.Helper()
	c.waitUntil(func() bool { return c.client.GetBlocker() == expected }, "the blocker is "+expected.String())
}

func (c *testCluster) requirePublishRefusal(entry model.Entry) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 1500*time.Millisecond)
	defer cancel()
	_, _, err := c.newClient(nil).Publish(ctx, entry.Key, []byte("second version"), false)
	require.ErrorIs(c.t, err, context.DeadlineExceeded)
}

func TestEmptyDisksCreateNoStore(t *testing.T) {
	c := startCluster(t, 3)
	entries := c.publishTitle("a", 3)
	remountDisks := c.backUpNodes(c.nodes...)
	destroyNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitForBlocker(storepb.Blocker_NOT_CREATED)
	require.Contains(t, c.getStatus().WaitingFor, "are empty; mount their disks")
	c.requirePublishRefusal(entries[0])

	remountDisks()
	c.requireReadable(entries)
	require.ErrorIs(t, c.client.CreateStore(c.ctx, func(error) {}), admin.ErrStoreExists)
}

func TestUnmountedMajorityCommitsNothingThroughALaggingNode(t *testing.T) {
	c := startCluster(t, 3)
	stopNodes(c.nodes[2])
	entries := c.publishTitle("a", 3)
	remountDisks := c.backUpNodes(c.nodes[:2]...)
	destroyNodes(c.nodes[:2]...)
	// After the first start, the empty nodes hold copies of the lagging log.
	for range 2 {
		startNodes(c.nodes...)
		c.waitForBlocker(storepb.Blocker_MAJORITY_LOST)
		c.requirePublishRefusal(entries[0])
		stopNodes(c.nodes...)
	}
	remountDisks()
	startNodes(c.nodes[2])
	c.waitHealthy()
	c.requireReadable(entries)
}

func TestPurgeOfDestroyedTitlesEndsTheLossOfAMajority(t *testing.T) {
	c := startCluster(t, 3)
	c.publishTitle("destroyed", 5)
	kept, _, err := c.client.Publish(c.ctx, newKey("kept", 0), newRandomBytes(model.MaxValueBytes+1), false)
	require.NoError(t, err)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {})) // Every node has applied the commit.
	lost := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.config.ID == kept.Placement.Holders[0].Node })
	destroyNodes(lost...)
	startNodes(lost...)
	c.waitForBlocker(storepb.Blocker_MAJORITY_LOST)
	require.NoError(t, c.client.AcceptLoss(c.ctx))
	c.waitForAdvice("purge --unreadable")

	titles, _, err := c.client.ListDestroyedTitles(c.ctx, &storepb.TitleSelector{})
	require.NoError(t, err)
	require.Len(t, titles, 1)
	require.NoError(t, c.client.RetireTitles(c.ctx, titles))
	c.waitHealthy()
	require.Empty(t, c.getStatus().Advice)
	c.requireReadable([]model.Entry{kept})
	c.requireDurable(1)
}

func TestAcceptedLossEndsTheSeries(t *testing.T) {
	c := startCluster(t, 3)
	publishInSeries := func(series segment.Series, size int) error {
		content := storeclient.Content{Data: make([]byte, size), Series: &series}
		_, _, err := c.client.PublishContent(c.ctx, newKey("a", size), content)
		return err
	}
	oldSeries, sizes := c.readSeries(), []int{100, 100_000} // Only the smaller object goes through a coordinator.
	stopNodes(c.nodes[2])
	for _, size := range sizes {
		require.NoError(t, publishInSeries(oldSeries, size))
	}
	destroyNodes(c.nodes[:2]...)
	startNodes(c.nodes...)
	c.waitForBlocker(storepb.Blocker_MAJORITY_LOST)
	require.NoError(t, c.client.AcceptLoss(c.ctx))
	newSeries := c.readSeries()
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	require.Equal(t, newSeries, c.readSeries())
	_, events := c.startWatcher()
	require.Equal(t, newSeries, c.receiveEvent(events, model.EventSeries).Series)
	for _, size := range sizes {
		require.ErrorIs(t, publishInSeries(oldSeries, size), model.ErrSeriesEnded)
		require.NoError(t, publishInSeries(newSeries, size))
	}
}

// The leader's log then holds the starts of the empty nodes before the end of the series.
func TestLossBesideARunningLeaderStartsASeries(t *testing.T) {
	c := startCluster(t, 3)
	oldSeries, followers := c.readSeries(), c.listLeaderFirst()[1:]
	destroyNodes(followers...)
	startNodes(followers...)
	c.waitForBlocker(storepb.Blocker_MAJORITY_LOST)
	require.NoError(t, c.client.AcceptLoss(c.ctx))
	require.NotEqual(t, oldSeries, c.readSeries())
}

// readSeries returns the series that a new watcher receives.
func (c *testCluster) readSeries() segment.Series {
	c.waitHealthy()
	_, events := c.startWatcher()
	return c.receiveEvent(events, model.EventSeries).Series
}

func TestUnreachableHolderDoesNotMakeATitleDestroyed(t *testing.T) {
	c := startCluster(t, 3)
	entry, _, err := c.client.Publish(c.ctx, newKey("a", 0), newRandomBytes(model.MaxValueBytes+1), false)
	require.NoError(t, err)
	stopNodes(c.nodes[entry.Placement.Holders[0].Node-1])
	for _, path := range c.nodes[entry.Placement.Holders[1].Node-1].listShardFiles() {
		require.NoError(t, os.Remove(path))
	}
	c.publishTitle("after the election", 1)
	audit := c.verifyStore()
	require.EqualValues(t, 1, audit.UncheckedCount)
	require.Len(t, audit.UnreadTitles, 1)
	require.Zero(t, audit.UnreadableCount)
	require.Empty(t, audit.DestroyedTitles)
}

func TestPublishOfAnEpochNeverCommitsInARestoredStore(t *testing.T) {
	c := startCluster(t, 3)
	restoreNodes := c.backUpNodes(c.nodes...)
	c.waitHealthy()
	epoch := c.client.GetEpoch()
	requireResult := func(titleID string, expected error) {
		c.waitHealthy()
		for _, size := range []int{100, 101, 102, 100_000} { // Only the small objects go through a coordinator.
			content := storeclient.Content{Data: make([]byte, size), Epoch: &epoch}
			_, _, err := c.client.PublishContent(c.ctx, newKey(titleID, size), content)
			require.ErrorIs(t, err, expected)
		}
	}
	stopNodes(c.nodes[0])
	startNodes(c.nodes[0])
	requireResult("after a restart", nil)
	restoreNodes()
	requireResult("after the restore", storeclient.ErrEpochEnded)
	c.requireDurable(0)
}

func TestWatcherReportsARestoreButNotARestart(t *testing.T) {
	c := startCluster(t, 3)
	watcher, events := c.startWatcher()
	watcher.SubscribeRef(newTitle("a"))
	c.receiveEvent(events, model.EventSnapshot)
	restoreNodes := c.backUpNodes(c.nodes...)
	key := c.publishTitle("a", 1)[0].Key
	for event := (model.Event{}); event.Entry.Key != key && len(event.Ready) == 0; {
		event = <-events
		require.NotEqual(t, model.EventReset, event.Kind)
	}
	epoch := c.client.GetEpoch()
	restoreNodes()
	c.receiveEvent(events, model.EventReset)
	require.NotEqual(t, epoch, c.client.GetEpoch())
	require.Empty(t, c.receiveEvent(events, model.EventSnapshot).Ready)
}
