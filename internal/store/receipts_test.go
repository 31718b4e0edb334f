package store_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

// writeShardsOnly acts as a worker that pauses between its shards and its commit.
func (c *testCluster) writeShardsOnly(key segment.Key, data []byte, liveCount int) (requireRejectedCommit func()) {
	pool := c.client.GetPool()
	processID := pool.GetMembers()[0].GetLastState().ProcessId
	writer := upload.Writer{Pool: pool, GetState: pool.GetMembership}
	c.waitUntil(func() bool { return pool.GetView().Live.Len() == liveCount }, "liveCount nodes are live")
	written, err := writer.NewUpload(upload.Object{Key: key, Upload: 1, Data: data}).WriteShards(c.ctx)
	require.NoError(c.t, err)
	return func() {
		digest, completed := segment.ComputeDigest(data), make(chan *transport.Call, 1)
		pool.GetMembers()[0].StartCall(&storepb.Request{
			Operation: storepb.Operation_COMMIT, Key: key.AppendTo(nil), Size: uint32(len(data)),
			Commit: written.AppendTo(digest[:]), ProcessId: processID,
		}, 0, completed)
		response := (<-completed).Response
		require.Equal(c.t, storepb.Code_UNAVAILABLE, response.Code)
		require.NotZero(c.t, response.StaleNodes, response.Message)
		_, err := c.client.Get(c.ctx, key)
		require.ErrorIs(c.t, err, model.ErrNotFound)
	}
}

func TestLateCommitOfReclaimedShardsIsRejected(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.UploadTimeout = 0 })
	const size = 50_000
	requireRejectedCommit := c.writeShardsOnly(newKey("a", 0), newRandomBytes(size), 3)
	c.waitUntil(func() bool { return c.measureShardBytes() < size }, "the shards are freed")
	requireRejectedCommit()
	c.publishTitle("a", 1)
	c.waitHealthy()
	c.requireDurable(1)
}

func TestCommitOfShardsThatARestoreDroppedIsRejected(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.UploadTimeout = time.Hour })
	stopNodes(c.nodes...)
	backups := make([]string, len(c.nodes))
	for index, n := range c.nodes {
		backups[index] = t.TempDir()
		require.NoError(t, os.CopyFS(backups[index], os.DirFS(n.config.DataDirectory)))
	}
	t.Cleanup(func() { stopNodes(c.nodes...) })
	startNodes(c.nodes...)
	c.waitHealthy()
	for range 100 { // The receipts get a log index that the restored store has not reached.
		_, err := c.client.Get(c.ctx, newKey("a", 0))
		require.ErrorIs(t, err, model.ErrNotFound)
	}
	requireRejectedCommit := c.writeShardsOnly(newKey("a", 0), newRandomBytes(200_000), 3)
	stopNodes(c.nodes...)
	for index, n := range c.nodes {
		n.config.DataDirectory = backups[index]
	}
	startNodes(c.nodes...)
	c.waitHealthy()
	requireRejectedCommit()
}

func TestCommitOfShardsOnALostMajorityIsRejected(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.UploadTimeout = time.Hour })
	survivor, lost := c.nodes[0], c.nodes[1:]
	survivor.port.disconnect()
	for range 100 { // The receipts get a log index that the survivor has not reached.
		_, err := c.client.Get(c.ctx, newKey("a", 0))
		require.ErrorIs(t, err, model.ErrNotFound)
	}
	requireRejectedCommit := c.writeShardsOnly(newKey("a", 0), newRandomBytes(200_000), len(lost))
	destroyNodes(lost...)
	survivor.port.reconnect()
	startNodes(lost...)
	c.waitForBlocker(storepb.Blocker_MAJORITY_LOST)
	require.NoError(t, c.client.AcceptLoss(c.ctx))
	c.waitHealthy()
	requireRejectedCommit()
}
