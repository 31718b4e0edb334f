package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// fileTimeResolution exceeds a kernel tick.
const fileTimeResolution = 20 * time.Millisecond

func testSidecarRevision(t *testing.T, f *fixture) {
	getRevision := func() string {
		revision, err := f.openCatalog().GetSidecarRevision(t.Context(), "set/film.mp4")
		require.NoError(t, err)
		return revision
	}
	f.writeObject("set/film.mp4", []byte("video"))
	f.writeObject("set/other.srt", []byte("text"))
	require.Empty(t, getRevision())

	text := generateBytes(1, 50_000)
	f.writeObject("set/film.srt", text)
	first := getRevision()
	require.NotEmpty(t, first)
	f.writeObject("set/film.srt", flipBit(text, 25_000))
	require.NotEqual(t, first, getRevision())
	f.writeObject("set/film.srt", text)
	require.Equal(t, first, getRevision(), "the modification time does not count")
	f.writeObject("set/film.it.srt", text)
	require.NotEqual(t, first, getRevision())
	require.NoError(t, f.writer.Store.Delete(t.Context(), "set/film.it.srt"))
	require.Equal(t, first, getRevision())
}

func testIsEncrypted(t *testing.T, f *fixture) {
	f.writeTitle("film.mp4", generateBytes(1, 100))
	f.writeTitle("film.age", generateBytes(1, 100))
	f.writeObject("sealed.mp4", f.readObject("film.age"))
	f.config.IdentityFiles = nil
	for name, expected := range map[string]bool{"film.mp4": false, "film.age": true, "sealed.mp4": true} {
		isEncrypted, err := f.openCatalog().IsEncrypted(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, expected, isEncrypted, name)
	}
}

func TestUnmountedDirectoryDiffersFromDeletedTitle(t *testing.T) {
	mountPoint, disk := filepath.Join(t.TempDir(), "mount"), newFixture(t, t.TempDir())
	catalog := newFixture(t, mountPoint).openCatalog()
	requireCode := func(name string, expected problem.Code) {
		t.Helper()
		_, err := catalog.GetRevision(t.Context(), name)
		require.Equal(t, expected, problem.GetCode(err), err)
		require.NotContains(t, err.Error(), mountPoint)
	}
	requireCode("set/film.mp4", problem.SourceUnavailable)
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	requireCode("set/film.mp4", problem.SourceUnavailable)

	disk.writeObject("set/film.mp4", []byte("video"))
	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Rename(disk.config.Location, mountPoint))
	_, err := catalog.GetRevision(t.Context(), "set/film.mp4")
	require.NoError(t, err)
	requireCode("absent/film.mp4", problem.TitleNotFound)

	time.Sleep(fileTimeResolution)
	for _, name := range []string{"set/film.mp4", "set"} {
		require.NoError(t, os.Remove(filepath.Join(mountPoint, name)))
		requireCode("set/film.mp4", problem.TitleNotFound)
	}
	require.NoError(t, os.Rename(mountPoint, disk.config.Location))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	requireCode("set/film.mp4", problem.SourceUnavailable)
}

// failingStore fails each read of a range with err.
type failingStore struct {
	objectstore.Store
	err error
}

func (s failingStore) ReadRange(context.Context, objectstore.Object, []byte, int64) error {
	return s.err
}

func TestFailedReadOfASidecarIsNoChange(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.writeObject("film.srt", []byte("text"))
	catalog, err := New(failingStore{f.writer.Store, problem.Errorf(problem.SourceUnavailable, "I/O error")}, f.config)
	require.NoError(t, err)
	_, err = catalog.GetSidecarRevision(t.Context(), "film.mp4")
	requireProblem(t, err, problem.SourceUnavailable, "I/O error")
}

func TestSidecarsOfAMissingTitleAreNotSearched(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "film.srt"), []byte("text"), 0o600))
	catalog, err := Open(Config{Location: directory})
	require.NoError(t, err)
	_, err = catalog.GetSidecarRevision(t.Context(), "film.mp4")
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
}
