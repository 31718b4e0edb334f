package consensus_test

import (
	"context"
	"errors"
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
)

func skipThrottle(int) error { return nil }

// flipBitInPlace ignores a file that is empty or has been deleted.
func flipBitInPlace(t *testing.T, path string) {
	const offset = 20
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err == nil {
		_, err = file.WriteAt([]byte{value[0] ^ 1}, offset)
		require.NoError(t, err)
	}
}

func TestScrubReplacesADamagedDatabaseOfARunningNode(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"log/*.sst", "log/MANIFEST-*", "index/current/*.sst", "index/current/MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.createCluster(1, 2, 3)
			entries := c.commitTitle(3, 100)
			c.stopNodes(3)
			c.startNodes(3) // Moves the write-ahead log into a table.
			c.requireEntries(entries)
			pattern := filepath.Join(c.getDirectory(3), pattern)
			isQuarantined := func() bool {
				_, err := os.Stat(filepath.Dir(pattern) + ".damaged")
				return err == nil
			}
			// A compaction can rewrite a damaged table from the block cache, so the damage is repeated.
			for ctx := c.newContext(); !errors.Is(c.nodes[3].Scrub(ctx, skipThrottle), database.ErrDamaged); {
				require.NoError(t, ctx.Err())
				if isQuarantined() {
					break
				}
				paths, _ := filepath.Glob(pattern)
				for _, path := range paths {
					flipBitInPlace(t, path)
				}
			}
			require.Eventually(t, isQuarantined, 30*time.Second, 10*time.Millisecond)
			c.waitForRebuild(3, entries)
		})
	}
}

func TestScrubFindsNoDamageDuringCompactions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.configure = func(config *consensus.Config) { config.CheckpointBytes = 4 << 10 }
	c.createCluster(1)
	for range 50 {
		c.commitTitle(1, 20)
		require.NoError(t, c.nodes[1].Scrub(t.Context(), skipThrottle))
	}
}

func TestUnreadableTableFailsTheScrubButNotTheStartAndIsKept(t *testing.T) {
	t.Parallel()
	var unreadablePath atomic.Value
	c := newCluster(t, 3)
	c.configure = func(config *consensus.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == unreadablePath.Load() {
				return syscall.EIO
			}
			return nil
		}))
	}
	c.createCluster(1, 2, 3)
	entries := c.commitTitle(3, 100)
	c.stopNodes(3)
	c.startNodes(3) // Moves the write-ahead log into a table.
	c.commitTitle(3, 1)
	c.stopNodes(3)
	paths, _ := filepath.Glob(filepath.Join(c.getDirectory(3), "log/*.sst"))
	require.NotEmpty(t, paths)
	unreadablePath.Store(paths[0])
	c.startNodes(3)
	require.ErrorIs(t, c.nodes[3].Scrub(t.Context(), skipThrottle), syscall.EIO)
	unreadablePath.Store("")
	c.stopNodes(3)
	c.startNodes(3)
	c.requireEntries(append(entries, c.commitTitle(3, 1)...))
	require.NoDirExists(t, filepath.Join(c.getDirectory(3), "log.damaged"))
}

func TestBlockedScrubEndsWithItsContext(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.createCluster(1)
	c.commitTitle(1, 1)
	require.NoError(t, c.nodes[1].GetIndex().Flush())
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, c.nodes[1].Scrub(ctx, func(int) error {
		cancel()
		<-t.Context().Done()
		return errors.ErrUnsupported
	}), context.Canceled)
}
