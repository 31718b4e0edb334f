package store_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// startClusterWithoutScrubs returns a cluster whose objects have a shard on every node, and whose scrubs read next to nothing.
func startClusterWithoutScrubs(t *testing.T) *testCluster {
	return startCluster(t, 3, func(config *store.Config) { config.MaxCopyBytes, config.ScrubBytesPerSecond = 0, 1 })
}

// publishToAllNodes returns count entries that have a shard on every node. Shards of one size class share a file.
func (c *testCluster) publishToAllNodes(count, size int) []model.Entry {
	entries := make([]model.Entry, count)
	for index := range entries {
		_, _, err := c.client.Publish(c.ctx, newKey("a", index), newRandomBytes(size), false)
		require.NoError(c.t, err)
		c.waitUntil(func() bool {
			entries[index], _ = c.client.RefreshEntry(c.ctx, newKey("a", index))
			return len(entries[index].Placement.Holders) == len(c.nodes)
		}, "a degraded publish is recoded")
	}
	return entries
}

func TestRunningNodeRestoresDeletedAndTruncatedFilesWithoutARead(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"deleted": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithoutScrubs(t)
			entries, n := c.publishToAllNodes(10, 200_000), c.nodes[2]
			for _, path := range n.listShardFiles() {
				require.NoError(t, damage(path))
			}
			entries = append(entries, c.publishTitle("b", 2)...)
			c.waitUntil(func() bool { return n.getCounter("playhead_store_repairs_total") >= 10 }, "all shards are restored")
			c.waitHealthy()
			c.requireDurable(len(entries))
		})
	}
}

func TestOneCorruptShardGetsItsFileRepairedAlsoAfterARestart(t *testing.T) {
	c := startClusterWithoutScrubs(t)
	entries, n := c.publishToAllNodes(20, 4000), c.nodes[2]
	stopNodes(n)
	n.config.RepairBytesPerSecond = 1
	startNodes(n)
	c.waitHealthy()
	for _, path := range n.listShardFiles() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, len(content)))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	c.client.GetPool().ReadAllShards(c.ctx, entries[0])
	c.waitUntil(func() bool { return n.getCounter("playhead_store_shard_read_failures_total") > 0 }, "a read fails")

	stopNodes(n)
	n.config.RepairBytesPerSecond = store.DefaultConfig.RepairBytesPerSecond
	startNodes(n)
	c.waitUntil(func() bool { return n.getCounter("playhead_store_healthy") == 1 }, "the node is healthy")
	c.requireDurable(len(entries))
}

func TestNodeIsUnhealthyUntilItsDiskAcceptsWritesAgain(t *testing.T) {
	c := startClusterWithoutScrubs(t)
	n := c.nodes[2]
	directory := filepath.Join(n.config.DataDirectory, store.ShardDirectoryName)
	require.NoError(t, os.Remove(directory))
	entries := c.publishTitle("a", 2)
	c.waitForAdvice("store node 3 has a failing disk")
	require.Zero(t, c.getStatus().FaultTolerance)
	require.Zero(t, n.getCounter("playhead_store_healthy"))
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second) // The fault outlasts the back-off of uploads.
	defer cancel()
	require.ErrorIs(t, c.client.WaitHealthy(ctx, func(storeclient.Status) {}), context.DeadlineExceeded)

	require.NoError(t, os.Mkdir(directory, 0o700))
	c.waitHealthy()
	require.NotContains(t, fmt.Sprint(c.getStatus().Advice), "failing disk")
	c.requireDurable(len(entries))
}

// stallReads replaces the shard files of n with FIFOs, whose opening blocks until the returned function is called.
func (n *testNode) stallReads() (resumeReads func()) {
	t, directory, paths := n.cluster.t, n.cluster.t.TempDir(), n.listShardFiles()
	for _, path := range paths {
		saved := filepath.Join(directory, filepath.Base(path))
		require.NoError(t, errors.Join(os.Link(path, saved), unix.Mkfifo(saved+".fifo", 0o600), os.Link(saved+".fifo", saved+".link")))
		require.NoError(t, os.Rename(saved+".link", path))
	}
	resumeReads = sync.OnceFunc(func() {
		for _, path := range paths {
			saved := filepath.Join(directory, filepath.Base(path))
			require.NoError(t, os.Rename(saved, path))
			writer, err := os.OpenFile(saved+".fifo", os.O_RDWR, 0)
			require.NoError(t, err)
			time.AfterFunc(time.Second, func() { _ = writer.Close() })
		}
	})
	t.Cleanup(resumeReads)
	return resumeReads
}

func TestNodeWhoseReadsHangIsUnhealthyAndAvoided(t *testing.T) {
	c := startClusterWithoutScrubs(t)
	entries := c.publishToAllNodes(10, 200_000)
	resumeReads := c.nodes[0].stallReads()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go c.client.GetPool().ReadAllShards(ctx, entries[0])
	c.waitForAdvice("store node 1 has a failing disk (a read has not completed")
	member, _ := c.client.GetPool().FindMember(1)
	require.False(t, member.IsResponsive())
	c.requireReadable(entries)
	resumeReads()
	c.waitHealthy()
}

func TestReplacementDiskOfTheSameCapacityIsRepairedInAFullStore(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.CapacityBytes = 12 << 20 })
	entryCount := 0
	for ; ; entryCount++ {
		size := []int{48_000, 48_000, 48_000, 200_000}[entryCount%4]
		if _, _, err := c.client.Publish(c.ctx, newKey("a", entryCount), newRandomBytes(size), false); err != nil {
			require.Equal(t, problem.StoreFull, problem.GetCode(err))
			break
		}
	}
	destroyNodes(c.nodes[0])
	startNodes(c.nodes[0])
	c.waitHealthy()
	c.requireDurable(entryCount)
}

func TestPeriodicScrubReplacesADamagedRaftLog(t *testing.T) {
	c := startCluster(t, 3, func(config *store.Config) { config.ScrubInterval = time.Millisecond })
	entries := c.publishTitle("a", 2)
	directory := filepath.Join(c.nodes[2].config.DataDirectory, "consensus", "log")
	// Only a scrub reads the manifest of an open database.
	paths, _ := filepath.Glob(filepath.Join(directory, "MANIFEST-*"))
	file, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 10)
	require.NoError(t, errors.Join(err, file.Close()))
	c.waitUntil(func() bool { _, err := os.Stat(directory + ".damaged"); return err == nil }, "the log is quarantined")
	c.waitHealthy()
	c.requireReadable(entries)
}
