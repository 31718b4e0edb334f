package store_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// applyWhileStopped restarts the only node of a store with command in its index.
func (n *testNode) applyWhileStopped(command index.Command) {
	t := n.cluster.t
	stopNodes(n)
	opened, err := storage.Open(storage.Config{
		ID: n.config.ID, FS: vfs.Default, Directory: filepath.Join(n.config.DataDirectory, "consensus"),
		Logger: n.cluster.logger, GetFileID: storage.GetFileID,
	})
	require.NoError(t, err)
	last := opened.Log.GetMetadata().Last
	_, _, err = opened.Index.Apply([]index.LogEntry{{Index: last.Index + 1, Term: last.Term, Commands: []index.Command{command}}})
	require.NoError(t, err)
	require.NoError(t, opened.Index.Flush())
	require.NoError(t, opened.Close())
	startNodes(n)
	n.cluster.waitHealthy()
}

func TestRestoreCountsAsAWatchOfEveryTitle(t *testing.T) {
	c := startCluster(t, 1)
	c.publishTitle("a", 1)
	c.nodes[0].applyWhileStopped(index.TouchTitle{Title: newTitle("a").TitleVersion, WatchedAt: time.Now().Add(-48 * time.Hour)})
	restoreNodes := c.backUpNodes(c.nodes...)
	c.waitHealthy()
	require.Len(t, c.listUnwatchedTitles(time.Hour), 1)
	restoreNodes()
	c.waitHealthy()
	require.Empty(t, c.listUnwatchedTitles(time.Hour))
	const minAge = 2 * time.Second
	time.Sleep(minAge)
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	require.Empty(t, c.listUnwatchedTitles(time.Hour))
	require.Len(t, c.listUnwatchedTitles(minAge), 1, "the restart has begun the epoch again")
}

// The node cannot reach its peers, so it keeps running and answers clients.
func TestClientsIgnoreARunningNodeThatMissedARestore(t *testing.T) {
	c := startCluster(t, 3)
	links := c.controlPeerLinks()
	restored, absent := c.nodes[:2], c.nodes[2]
	restoreNodes := c.backUpNodes(restored...)
	c.waitHealthy()
	for range 100 { // The undone history is the longer one.
		_, err := c.client.GetRetentionPolicy(c.ctx)
		require.NoError(t, err)
	}
	c.publishTitle("undone", 1)
	c.waitHealthy()
	links.isolateNode(absent)
	c.waitForState(absent, storeclient.StateRecovering)
	absent.port.disconnect()
	restoreNodes()
	c.waitUntil(func() bool {
		unreachable, err := c.client.DeclareLost(c.ctx, absent.config.ID)
		return err == nil && len(unreachable) == 0
	}, "the node is declared lost")
	c.waitForState(absent, storeclient.StateLost)
	absent.port.reconnect()
	c.client = c.newClient(nil)
	c.waitUntil(func() bool { return c.client.GetPool().IsReachable(absent.getAddress()) }, "the client reaches the absent node")
	c.waitUntil(func() bool { return len(c.client.GetPool().GetNewestState().GetEpochs()) == 1 }, "the client has the epoch")
	for range 8 { // Each selects a node at random.
		watcher, events := c.startWatcher()
		watcher.SubscribeRef(newTitle("undone"))
		require.Empty(t, c.receiveEvent(events, model.EventSnapshot).Ready)
	}

	channel, err := c.client.GetPool().Dial(absent.getAddress())
	require.NoError(t, err)
	defer channel.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for _, request := range []*storepb.WatchRequest{
		{LastPosition: &storepb.Position{AppliedIndex: 2, SpanId: 12345}, Series: 1},
		{LastPosition: &storepb.Position{}, Epoch: c.client.GetPool().GetNewestState().GetEpochs()[0]},
	} {
		stream, err := storepb.NewStoreServiceClient(channel).Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(request))
		for range 5 {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.False(t, response.IsRolledBack)
			require.Nil(t, response.Position)
		}
	}
}
