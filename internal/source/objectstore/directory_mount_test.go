package objectstore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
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

	mounts := store.(guardedStore).Store.(*directoryStore).mountByDirectory
	otherMount, _ := mounts.GetIfPresent("course/week")
	otherMount.number++
	mounts.Set("course/week", otherMount)
	_, err = store.Stat(t.Context(), name)
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err), err)
}
