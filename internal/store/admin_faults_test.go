package store_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keycheck"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestIsolatedNodeHidesNoMovedObjectFromReadsOrAudits(t *testing.T) {
	c, _ := startColdCluster(t)
	links := c.controlPeerLinks()
	entries := c.publishTitles("title", 2)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {})) // Every node has applied the commits.
	links.isolateNode(c.nodes[2])
	c.waitForState(c.nodes[2], storeclient.StateRecovering)
	c.moveEntries(entries)
	for _, entry := range entries {
		current, err := c.client.ConfirmEntry(c.ctx, entry.Key)
		require.NoError(t, err)
		require.NotNil(t, current.Pack)
	}
	c.requireReadable(entries)
	c.requireDurable(len(entries))
}

func TestStalePlacementServesReadsButNoAuditWithoutAQuorum(t *testing.T) {
	c := startCluster(t, 3)
	links := c.controlPeerLinks()
	entry := c.publishTitle("a", 1)[0]
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {})) // Every node has applied the commit.
	for _, n := range c.nodes {
		links.isolateNode(n)
	}
	c.waitUntil(func() bool { return c.client.CheckReadiness() != nil }, "no node can commit")
	_, err := c.client.RefreshEntry(c.ctx, entry.Key)
	require.NoError(t, err)
	startTime := time.Now()
	_, err = c.client.ListEntries(c.ctx, "a")
	require.Error(t, err)
	require.Less(t, time.Since(startTime), 8*time.Second, "a viewer's request would have timed out")
	_, err = c.client.ConfirmEntry(c.ctx, entry.Key)
	require.ErrorContains(t, err, "unavailable")
}

func TestAdminRequestsSurviveACutOfOneNode(t *testing.T) {
	for name, cutNode := range map[string]func(*testCluster, *peerLinks){
		"isolated leader": func(c *testCluster, links *peerLinks) { links.isolateNode(c.listLeaderFirst()[0]) },
		"first node cannot send": func(c *testCluster, links *peerLinks) {
			links.cutLinks(c.nodes[0], c.nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			links := c.controlPeerLinks()
			entries := c.publishTitle("a", 2)
			watcher, events := c.startWatcher()
			watcher.SubscribeRef(newTitle("a"))
			c.receiveEvent(events, model.EventSnapshot)
			cutNode(c, links)
			require.EqualValues(t, len(entries), c.verifyStore().CheckedCount)
			require.Empty(t, c.listUnwatchedTitles(time.Hour))
			c.retireTitle("a")
			_, err := c.client.ConfirmEntry(c.ctx, entries[0].Key)
			require.ErrorIs(t, err, model.ErrRetired)
			c.waitUntil(func() bool { return c.getStatus().SegmentCount == 0 }, "the status has the count of the newest index")
		})
	}
}

func TestLongAdminCallSurvivesASecondFailover(t *testing.T) {
	runInVirtualTime(t, 3, func(*store.Config) {}, func(c *testCluster) {
		attemptCount := 0
		require.NoError(c.t, c.client.GetPool().CallWritableNode(c.ctx, func(storepb.AdminServiceClient) error {
			if attemptCount++; attemptCount == 3 {
				return nil
			}
			time.Sleep(11 * time.Second)
			return status.Error(codes.Unavailable, "the node has restarted")
		}))
	})
}

func TestKeyCheckAcceptsNoMissFromAnIsolatedNode(t *testing.T) {
	c := startCluster(t, 3)
	links := c.controlPeerLinks()
	links.isolateNode(c.nodes[2])
	c.waitForState(c.nodes[2], storeclient.StateRecovering)
	key := c.publishTitle("a", 1)[0].Key
	stopNodes(c.nodes[:2]...)
	c.waitUntil(func() bool { return c.client.CheckReadiness() != nil }, "no node can commit")
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := keycheck.StartupStore{Client: c.client.Client}.Get(ctx, key)
	require.NotErrorIs(t, err, model.ErrNotFound)
}

func TestAuditWaitsOutABriefAbsenceOfAHolder(t *testing.T) {
	c := startCluster(t, 3)
	c.publishToAllNodes(5, 300_000)
	follower := c.listLeaderFirst()[1]
	stopNodes(follower)
	atRiskCounts := make(chan int64, 1)
	go func() {
		audit, err := c.client.Verify(c.ctx, &storepb.TitleSelector{}, 1)
		assert.NoError(t, err)
		atRiskCounts <- audit.AtRiskCount + audit.UncheckedCount
	}()
	time.Sleep(300 * time.Millisecond)
	startNodes(follower)
	require.Zero(t, <-atRiskCounts)
}

func TestListingVisitsEachEntryOnceIfItsNodeFails(t *testing.T) {
	c := startCluster(t, 3)
	// The entries exceed the flow control window, so the node is still sending when it stops.
	const entryCount = 400
	content := storeclient.Content{Data: []byte("data"), Provenance: newRandomBytes(storepb.MaxProvenanceBytes)}
	for offset := range entryCount {
		_, _, err := c.client.PublishContent(c.ctx, newKey(string(rune('a'+offset%3)), offset), content)
		require.NoError(t, err)
	}
	leader := c.listLeaderFirst()[0]
	var indexes []uint32
	require.NoError(t, c.client.VisitEntries(c.ctx, &storepb.TitleSelector{}, func(entry model.Entry) {
		if indexes = append(indexes, entry.Key.Index); len(indexes) == 1 {
			stopNodes(leader)
		}
	}))
	require.Len(t, indexes, entryCount)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(indexes))), entryCount)
}

func TestPurgeStopsWaitingForARemovedNode(t *testing.T) {
	c := startCluster(t, 4)
	c.publishTitle("a", 1)
	stopNodes(c.nodes[3])
	c.waitForState(c.nodes[3], storeclient.StateUnreachable)
	c.retireTitle("a")
	isDraining := false
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {
		isDraining = isDraining || c.client.SetDraining(c.ctx, []model.NodeID{4}, true) == nil
	}))
	require.True(t, c.client.GetRemovedNodes().Contains(4))
}

// Each fault has its own cluster, because the repair that one fault starts can move the shard to another file.
func TestShardsBehindAnIOErrorOrAnUnmountAreNotDestroyed(t *testing.T) {
	for name, isUnmount := range map[string]bool{"unmount": true, "read error": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			entries := c.publishTitle("a", 1)
			path, awayPath := c.nodes[0].listShardFiles()[0], filepath.Join(c.nodes[0].config.DataDirectory, "away")
			if isUnmount {
				path = filepath.Dir(path)
			}
			require.NoError(t, os.Rename(path, awayPath))
			if !isUnmount {
				require.NoError(t, os.Mkdir(path, 0o700)) // A directory opens like a file, and each read of it fails.
			}
			destroyed, unread, err := c.client.ListDestroyedTitles(c.ctx, &storepb.TitleSelector{})
			require.NoError(t, err)
			require.Empty(t, destroyed)
			require.Len(t, unread, 1)
			require.NoError(t, errors.Join(os.RemoveAll(path), os.Rename(awayPath, path)))
			c.requireReadable(entries)
		})
	}
}
