package consensus_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

func flipBitAt(fraction float64) func([]byte) []byte {
	return func(data []byte) []byte {
		data[int(fraction*float64(len(data)-1))] ^= 0x10
		return data
	}
}

func (c *cluster) damageFiles(id model.NodeID, pattern string, damage func([]byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(c.getDirectory(id), pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if len(data) > 0 {
			require.NoError(c.t, os.WriteFile(path, damage(data), 0o600))
		}
	}
}

// waitForRebuild reads entries until all reads succeed. A read may fail, but never with a wrong entry.
func (c *cluster) waitForRebuild(id model.NodeID, entries []model.Entry) {
	ctx := c.newContext()
	for _, expected := range entries {
		entry, err := c.nodes[id].GetIndex().Lookup(expected.Key)
		for ; err != nil && ctx.Err() == nil; entry, err = c.nodes[id].GetIndex().Lookup(expected.Key) {
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(c.t, err, "status %+v", c.nodes[id].GetStatus())
		require.Equal(c.t, expected, entry)
	}
}

func TestDamagedFilesAreRebuiltFromPeers(t *testing.T) {
	t.Parallel()
	damages := []func([]byte) []byte{
		flipBitAt(0), flipBitAt(0.3), flipBitAt(0.6), flipBitAt(0.9), flipBitAt(1),
		func(data []byte) []byte { return data[:len(data)/2] },
	}
	for _, pattern := range []string{
		"log/*.log", "log/*.sst", "log/MANIFEST-*", "log/OPTIONS-*",
		"index/current/*.sst", "index/current/MANIFEST-*", "index/current/OPTIONS-*",
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.configure = func(config *consensus.Config) { config.CheckpointBytes = 64 << 10 }
			c.createCluster(1, 2, 3)
			var entries []model.Entry
			for _, damage := range damages {
				entries = append(entries, c.commitTitle(3, 100)...)
				c.stopNodes(3)
				c.startNodes(3) // Moves the write-ahead log into a table.
				entries = append(entries, c.commitTitle(3, 100)...)
				c.stopNodes(3)
				c.damageFiles(3, pattern, damage)
				c.startNodes(3)
				c.waitForRebuild(3, entries)
			}
			c.requireEntries(entries)
		})
	}
}

func TestSingleNodeKeepsItsDamagedLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.createCluster(1)
	entries := c.commitTitle(1, 100)
	c.stopNodes(1)
	c.damageFiles(1, "index/current/*.sst", flipBitAt(0.1))
	c.startNodes(1)
	c.waitForRebuild(1, entries)
	c.stopNodes(1)
	c.damageFiles(1, "log/*.sst", func(data []byte) []byte { return data[1:] })
	_, err := consensus.Open(c.getConfig(1))
	require.ErrorIs(t, err, database.ErrDamaged)
	require.NoDirExists(t, filepath.Join(c.getDirectory(1), "log.damaged"))
}

func TestLeaderWithFullDiskHandsOverAndResumes(t *testing.T) {
	t.Parallel()
	var fullNode atomic.Uint32
	c := newCluster(t, 3)
	c.configure = func(config *consensus.Config) {
		config.CheckpointBytes = 16 << 10
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if fullNode.Load() == uint32(config.ID) && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) {
				return fmt.Errorf("write %s: %w", operation.Path, syscall.ENOSPC)
			}
			return nil
		}))
	}
	c.createCluster(1, 2, 3)
	leader := c.waitUntilWritable()
	fullNode.Store(uint32(leader))
	entries := c.commitTitle(leader%3+1, 200)
	c.waitForStatus(leader%3+1, func(status consensus.Status) bool { return status.Leader != leader && status.Leader != 0 })
	for range 10 {
		entries = append(entries, c.commitTitle(leader%3+1, 200)...)
	}
	fullNode.Store(0)
	c.requireEntries(entries)
}
