package mounts

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testDepth = 500

func createDeepDirectory(t *testing.T) (root, name string) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	name = strings.Repeat("d/", testDepth)
	require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o700))
	return root, name
}

func TestResolvePathFollowsLinksAndMountsInADeepDirectory(t *testing.T) {
	root, name := createDeepDirectory(t)
	target := filepath.Join(root, strings.Repeat("d/", testDepth-40), "target")
	require.NoError(t, os.WriteFile(target, nil, 0o600))
	require.NoError(t, os.Symlink(strings.Repeat("../", 40)+"target", filepath.Join(root, name, "link")))
	table := &Table{entryByPoint: map[string]*tableEntry{"/": {id: 1}, root + "/d/d": {id: 2}, filepath.Join(root, name): {id: 3}}}
	resolution, err := table.ResolvePath(root, name+"link", func(position Position) error {
		require.Equal(t, table.locatePath(position.Path), position)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, Resolution{Position{MountID: 2, MountPoint: root + "/d/d", Path: target}, root, true}, resolution)
}

// measureCPUTime returns the least CPU time of 10 calls of run, which the load of the machine hardly changes.
func measureCPUTime(t *testing.T, run func() error) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	minDuration := time.Hour
	for range 10 {
		var start, end unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
		require.NoError(t, run())
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
		minDuration = min(minDuration, time.Duration(end.Nano()-start.Nano()))
	}
	return minDuration
}

func TestResolvePathCostPerElementHardlyGrowsWithDepth(t *testing.T) {
	root, _ := createDeepDirectory(t)
	measureDepth := func(depth int) time.Duration {
		return measureCPUTime(t, func() (err error) {
			for range testDepth / depth {
				_, err = LoadTable().ResolveName(root, strings.Repeat("d/", depth), func(Position) error { return nil })
			}
			return err
		})
	}
	shallow, deep := measureDepth(10), measureDepth(testDepth)
	require.Less(t, deep, 20*shallow)
}
