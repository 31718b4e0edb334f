package objectstore

import (
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

func TestRecreatedDirectoryDiffersFromUnmountedOne(t *testing.T) {
	const name = "course/week/film.mp4"
	location := t.TempDir()
	store, err := Open(Config{Location: location})
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), name, strings.NewReader("video"), 5))
	_, err = store.Stat(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(location, "course")))
	require.NoError(t, os.Mkdir(filepath.Join(location, "course"), 0o700))
	_, err = store.Stat(t.Context(), name)
	require.Equal(t, problem.TitleNotFound, problem.GetCode(err), err)

	mounts := store.(inspectedStore).directory.mountByDirectory
	otherMount, _ := mounts.GetIfPresent("course/week")
	otherMount.number++
	mounts.Set("course/week", otherMount)
	_, err = store.Stat(t.Context(), name)
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err), err)
}

func TestLinkIntoABareMountPointIsNoDeletion(t *testing.T) {
	location := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(location, "disk"), 0o700))
	require.NoError(t, os.Symlink("disk/films", filepath.Join(location, "films")))
	store, err := Open(Config{Location: location})
	require.NoError(t, err)
	_, err = store.Stat(t.Context(), "films/film.mp4")
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err), err)
}

func TestDirectoryThatAnEmptyLocationLacksIsReadable(t *testing.T) {
	store, err := Open(Config{Location: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, store.(DirectoryInspector).CheckDirectory(t.Context(), "course/week"))
}

func TestCheckDirectoryFailsOnlyWithoutPermission(t *testing.T) {
	location := t.TempDir()
	modeByName := map[string]os.FileMode{"unlistable": 0o100, "unsearchable": 0o400, "empty": 0o700, lostAndFoundName: 0}
	for name, mode := range modeByName {
		require.NoError(t, os.Mkdir(filepath.Join(location, name), mode))
		defer os.Chmod(filepath.Join(location, name), 0o700) //nolint:errcheck // The removal of the directory reports a failure.
	}
	store, err := Open(Config{Location: location})
	require.NoError(t, err)
	errorsByName, done := map[string]error{}, make(chan error)
	go func() {
		runtime.LockOSThread() // The thread loses the capabilities of root, and ends with the goroutine.
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		for _, name := range append(slices.Collect(maps.Keys(modeByName)), "missing") {
			errorsByName[name] = store.(inspectedStore).directory.checkDirectory(name)
		}
		done <- err
	}()
	require.NoError(t, <-done)
	for name, err := range errorsByName {
		switch {
		case strings.HasPrefix(name, "un"):
			require.Equal(t, problem.SourceUnavailable, problem.GetCode(err), name)
		case name == "empty":
			require.ErrorIs(t, err, source.ErrEmptyDirectory)
		default:
			require.NoError(t, err, name)
		}
	}
}
