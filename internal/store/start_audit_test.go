package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store"
)

const auditedEntriesMetric = "playhead_store_audited_entries_total"

func (n *testNode) getAuditRecordPath() string {
	return filepath.Join(n.config.DataDirectory, "audit-record.v1")
}

// waitForAuditRecord returns once the node has written a record that covers all earlier commits.
func (n *testNode) waitForAuditRecord() {
	for range 2 { // The first may have been begun earlier.
		_ = os.Remove(n.getAuditRecordPath())
		n.cluster.waitUntil(func() bool {
			_, _, err := n.cluster.client.Publish(n.cluster.ctx, newKey("tick", int(time.Now().UnixMilli()%1e9)), []byte{1}, false)
			require.NoError(n.cluster.t, err)
			time.Sleep(100 * time.Millisecond)
			_, err = os.Stat(n.getAuditRecordPath())
			return err == nil
		}, "an audit record")
	}
}

// restartAndVerify requires that the node is healthy only with all its shards, and returns whether it has scanned the index.
func (n *testNode) restartAndVerify() (hasScanned bool) {
	startNodes(n)
	n.cluster.waitUntil(func() bool { return n.getCounter("playhead_store_healthy") == 1 }, "the node is healthy")
	n.cluster.waitHealthy()
	require.Empty(n.cluster.t, n.cluster.verifyStore().Findings)
	return n.getCounter(auditedEntriesMetric) > 0
}

// truncateFilesAndInterruptRepair stops the node once it has deleted a truncated file as empty, before the repair is complete.
func truncateFilesAndInterruptRepair(t *testing.T, n *testNode) {
	stopNodes(n)
	paths, repairRate := n.listShardFiles(), n.config.RepairBytesPerSecond
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 10))
	}
	n.config.RepairBytesPerSecond = 1
	startNodes(n)
	n.cluster.waitUntil(func() bool { return !slices.Contains(n.listShardFiles(), paths[0]) }, "the file is deleted")
	stopNodes(n)
	n.config.RepairBytesPerSecond = repairRate
}

func TestStartRepairsZeroedFilesBeforeTheNodeIsHealthy(t *testing.T) {
	t.Parallel()
	for name, rewriteFile := range map[string]func(path string, content []byte) error{
		"zeros": func(path string, content []byte) error { return os.WriteFile(path, make([]byte, len(content)), 0) },
		"one hole": func(path string, content []byte) error {
			return errors.Join(os.Truncate(path, 0), os.Truncate(path, int64(len(content))))
		},
		"zeroed half": func(path string, content []byte) error {
			clear(content[len(content)/2:])
			return os.WriteFile(path, content, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithoutScrubs(t)
			c.publishToAllNodes(5, 200_000)
			n := c.nodes[2]
			n.waitForAuditRecord()
			stopNodes(n)
			for _, path := range n.listShardFiles() {
				content, err := os.ReadFile(path)
				require.NoError(t, errors.Join(err, rewriteFile(path, content)))
			}
			require.True(t, n.restartAndVerify())
			require.Positive(t, n.getCounter("playhead_store_repairs_total"))
		})
	}
}

func TestStartScansTheIndexOnlyWithoutEvidence(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// change leaves the node stopped.
		change        func(t *testing.T, n *testNode)
		expectsScan   bool
		restoredCount float64
	}{
		"restart": {change: func(_ *testing.T, n *testNode) { stopNodes(n) }},
		"restart just after a purge": {change: func(t *testing.T, n *testNode) {
			_, _, err := n.cluster.client.Publish(n.cluster.ctx, newKey("purged", 0), []byte{1}, false)
			require.NoError(t, err)
			n.cluster.retireTitle("purged")
			require.NoError(t, n.cluster.client.WaitReclaimed(n.cluster.ctx, func(error) {}))
			stopNodes(n)
		}},
		"node has removed a file since the record": {change: func(t *testing.T, n *testNode) {
			n.cluster.publishToAllNodes(8, 200_000)
			stopNodes(n) // This closes the files.
			n.restartAndVerify()
			n.waitForAuditRecord()
			pathCount := len(n.listShardFiles())
			require.NoError(t, n.cluster.client.RetireVersion(n.cluster.ctx, newKey("a", 0).Title))
			n.cluster.waitUntil(func() bool { return len(n.listShardFiles()) < pathCount }, "a file is removed")
			stopNodes(n)
		}},
		"deleted file": {expectsScan: true, restoredCount: 1, change: func(t *testing.T, n *testNode) {
			stopNodes(n)
			require.NoError(t, os.RemoveAll(filepath.Join(n.config.DataDirectory, store.ShardDirectoryName)))
		}},
		"truncated file and an interrupted repair": {expectsScan: true, restoredCount: 1, change: truncateFilesAndInterruptRepair},
		"damaged record": {expectsScan: true, change: func(t *testing.T, n *testNode) {
			stopNodes(n)
			record, err := os.ReadFile(n.getAuditRecordPath())
			require.NoError(t, err)
			record[len(record)-5] ^= 1
			require.NoError(t, os.WriteFile(n.getAuditRecordPath(), record, 0o600))
		}},
		"file that is newer than the record is deleted": {restoredCount: 3, change: func(t *testing.T, n *testNode) {
			record, err := os.ReadFile(n.getAuditRecordPath())
			require.NoError(t, err)
			oldPaths := n.listShardFiles()
			n.cluster.publishToAllNodes(8, 200_000) // Five exist. Large shards have files of their own.
			stopNodes(n)
			require.NoError(t, os.WriteFile(n.getAuditRecordPath(), record, 0o600))
			for _, path := range n.listShardFiles() {
				if !slices.Contains(oldPaths, path) {
					require.NoError(t, os.Remove(path))
				}
			}
		}},
		"old disk": {restoredCount: 3, change: func(t *testing.T, n *testNode) {
			stopNodes(n)
			oldDirectory := t.TempDir()
			require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(n.config.DataDirectory)))
			n.restartAndVerify()
			n.cluster.publishToAllNodes(8, 200_000)
			stopNodes(n)
			n.config.DataDirectory = oldDirectory
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithoutScrubs(t)
			c.publishToAllNodes(5, 4000)
			n := c.nodes[2]
			n.waitForAuditRecord()
			test.change(t, n)
			require.Equal(t, test.expectsScan, n.restartAndVerify())
			require.GreaterOrEqual(t, n.getCounter("playhead_store_repairs_total"), test.restoredCount)
		})
	}
}
