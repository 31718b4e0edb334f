package consensus_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/metadata/consensus"
)

// stallScrub returns once a scrub of node 1 is stalled in the rotation of its write-ahead log, until the result is closed.
func stallScrub(t *testing.T) (_ *cluster, resume chan struct{}) {
	var isArmed atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	c := newCluster(t, 1)
	c.configure = func(config *consensus.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasSuffix(operation.Path, ".log") &&
				isArmed.CompareAndSwap(true, false) {
				close(stalled)
				<-resume
			}
			return nil
		}))
	}
	c.createCluster(1)
	c.commitTitle(1, 1)
	isArmed.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = c.nodes[1].Scrub(ctx, skipThrottle) }()
	<-stalled
	return c, resume
}

// If Close returned during the stall, the rotation would continue in a deleted directory, and Pebble would end the process.
func TestDirectoryCanBeDeletedAfterACloseThatOutlastsADiskStall(t *testing.T) {
	t.Parallel()
	c, resume := stallScrub(t)
	const stallDuration = 4 * time.Second
	resumeTime := time.Now().Add(stallDuration)
	time.AfterFunc(stallDuration, func() { close(resume) })
	c.stopNodes(1)
	closeTime := time.Now()
	require.NoError(t, os.RemoveAll(c.getDirectory(1)))
	time.Sleep(time.Until(resumeTime) + 200*time.Millisecond)
	require.False(t, closeTime.Before(resumeTime), "Close has returned during the stall")
}

func TestNodeWaitsForAFileDescriptor(t *testing.T) {
	t.Parallel()
	var failureCount atomic.Int32
	opens := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpReuseForWrite}
	c := newCluster(t, 1)
	c.configure = func(config *consensus.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(opens, operation.Kind) && failureCount.Load() > 0 && failureCount.Add(1)%2 == 0 {
				return fmt.Errorf("open %s: %w", operation.Path, syscall.EMFILE)
			}
			return nil
		}))
	}
	c.createCluster(1)
	failureCount.Store(1)
	entries := c.commitTitle(1, 1)
	for range 3 { // Each scrub rotates the write-ahead log.
		require.NoError(t, c.nodes[1].Scrub(t.Context(), skipThrottle))
		entries = append(entries, c.commitTitle(1, 1)...)
	}
	require.Greater(t, failureCount.Swap(0), int32(6))
	c.requireEntries(entries)
}
