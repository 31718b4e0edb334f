package store_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
)

// segmentSizes are those of 2 s of 720p, subtitles, 360p, audio and 1080p.
var segmentSizes = []int{750_000, 290, 200_000, 32_000, 1_250_001}

func newTitle(id string) segment.TitleRef { return segment.NewTitleRef(id, "revision", "profile", 0) }

func newKey(titleID string, segmentIndex int) segment.Key {
	return newTitle(titleID).Key(segment.Track720p, uint32(segmentIndex))
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

// publishTitle publishes the first count segments of a title, at real sizes.
func (c *testCluster) publishTitle(titleID string, count int) []model.Entry {
	c.t.Helper()
	entries := make([]model.Entry, count)
	var publishes errgroup.Group
	publishes.SetLimit(4)
	for offset := range entries {
		publishes.Go(func() error {
			data := newRandomBytes(segmentSizes[offset%len(segmentSizes)])
			entry, _, err := c.client.Publish(c.ctx, newKey(titleID, offset), data, false)
			if entries[offset] = entry; err == nil && entry.Digest != segment.ComputeDigest(data) {
				return fmt.Errorf("entry %s has the digest of other bytes", entry.Key)
			}
			return err
		})
	}
	require.NoError(c.t, publishes.Wait())
	return entries
}

// requireReadable reads each object both by its key and by its possibly stale entry.
func (c *testCluster) requireReadable(entries []model.Entry) {
	c.t.Helper()
	for _, entry := range entries {
		byKey, err := c.client.Get(c.ctx, entry.Key)
		require.NoError(c.t, err)
		require.Equal(c.t, entry.Digest, segment.ComputeDigest(byKey.Data))
		byEntry, err := c.client.Read(c.ctx, entry)
		require.NoError(c.t, err)
		require.Equal(c.t, entry.Digest, segment.ComputeDigest(byEntry.Data))
	}
}

func (c *testCluster) verifyStore() admin.Audit {
	c.t.Helper()
	audit, err := c.client.Verify(c.ctx, &storepb.TitleSelector{}, 1)
	require.NoError(c.t, err)
	return audit
}

func (c *testCluster) requireDurable(expectedCount int) {
	c.t.Helper()
	audit := c.verifyStore()
	require.Empty(c.t, audit.Findings)
	require.EqualValues(c.t, expectedCount, audit.CheckedCount)
}

func (n *testNode) listShardFiles() []string {
	paths, err := filepath.Glob(filepath.Join(n.config.DataDirectory, store.ShardDirectoryName, "*"))
	require.NoError(n.cluster.t, err)
	return paths
}

// measureShardBytes asks the file system how much space the shards of all nodes take.
func (c *testCluster) measureShardBytes() (byteCount int) {
	for _, n := range c.nodes {
		for _, path := range n.listShardFiles() {
			if info, err := os.Stat(path); err == nil {
				byteCount += int(info.Sys().(*syscall.Stat_t).Blocks) * 512
			}
		}
	}
	return byteCount
}

func sumSizes(entries []model.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += entry.Size
	}
	return byteCount
}
