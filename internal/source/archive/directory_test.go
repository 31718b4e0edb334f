package archive

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// newLinkedFixture returns an archive with two titles among links and special files.
func newLinkedFixture(t testing.TB) *fixture {
	parent := t.TempDir()
	root := filepath.Join(parent, "root")
	require.NoError(t, os.Mkdir(root, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(parent, "outside.mp4"), nil, 0o600))
	require.NoError(t, syscall.Mkfifo(filepath.Join(root, "fifo.mp4"), 0o600))
	for name, target := range map[string]string{
		"alias.mp4": "film.mp4", "relative.mp4": "../outside.mp4", "absolute.mp4": filepath.Join(parent, "outside.mp4"),
		"parent": "..", "cycle": ".", "self.mp4": "self.mp4",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(root, name)))
	}
	f := newFixture(t, root)
	f.writeObject("film.mp4", []byte("video"))
	return f
}

func TestOnlyRegularFilesWithinTheRootAreTitles(t *testing.T) {
	f := newLinkedFixture(t)
	require.Equal(t, []string{"alias.mp4", "film.mp4"}, f.listTitles(1))
	f.requireContent("alias.mp4", []byte("video"))
	for _, name := range []string{"relative.mp4", "absolute.mp4", "parent/outside.mp4", "self.mp4", "fifo.mp4", "film.mp4/x"} {
		_, err := f.readTitle(name)
		requireProblem(t, err, problem.TitleNotFound, name)
		require.NotContains(t, err.Error(), filepath.Dir(f.config.Location))
	}
}

func FuzzListCursor(f *testing.F) {
	catalog := newLinkedFixture(f).openCatalog()
	for _, name := range []string{"../", "parent/", "fifo.mp4/", "/", "alias.mp4"} {
		f.Add(encodeCursor([]objectstore.Entry{{Name: name}}))
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		names, _, _ := catalog.List(t.Context(), cursor, 10)
		for _, name := range names {
			require.Contains(t, []string{"alias.mp4", "film.mp4"}, filepath.Base(name))
		}
	})
}

func TestModificationDuringReadIsVersionGone(t *testing.T) {
	original, modifiedTime := generateBytes(1, 1<<20), time.Now().Add(-time.Hour)
	for name, modify := range map[string]func(path string) error{
		"in place":  func(path string) error { return os.WriteFile(path, flipBit(original, 600_000), 0o600) },
		"truncated": func(path string) error { return os.Truncate(path, 1000) },
		"same size and time": func(path string) error {
			require.NoError(t, os.WriteFile(path, generateBytes(2, 1<<20), 0o600))
			return os.Chtimes(path, modifiedTime, modifiedTime)
		},
		"same size, time and ends": func(path string) error {
			require.NoError(t, os.WriteFile(path, flipBit(original, 600_000), 0o600))
			return os.Chtimes(path, modifiedTime, modifiedTime)
		},
	} {
		f := newFixture(t, t.TempDir())
		f.config.ShouldUseChangeTime = name == "same size, time and ends"
		path := filepath.Join(f.config.Location, name)
		f.writeObject(name, original)
		require.NoError(t, os.Chtimes(path, modifiedTime, modifiedTime))
		opened, err := f.openTitle(name)
		require.NoError(t, err)
		_, err = opened.ReadAt(t.Context(), make([]byte, 10), 0)
		require.NoError(t, err)
		require.NoError(t, modify(path))
		_, err = opened.ReadAt(t.Context(), make([]byte, 10), 600_000)
		requireProblem(t, err, problem.VersionGone, name)
	}
}

func TestCopiesShareARevisionUnlessPlainWithChangeTime(t *testing.T) {
	original, copied := newFixture(t, t.TempDir()), newFixture(t, t.TempDir())
	original.writeTitle("film.mp4", []byte("video"))
	original.writeTitle("film.mp4.age", []byte("video"))
	time.Sleep(20 * time.Millisecond) // File times have the resolution of a kernel tick.
	require.NoError(t, exec.Command("cp", "-a", original.config.Location+"/.", copied.config.Location).Run())
	isRevisionShared := func(name string) bool {
		revision, err := original.openCatalog().GetRevision(t.Context(), name)
		require.NoError(t, err)
		copiedRevision, err := copied.openCatalog().GetRevision(t.Context(), name)
		require.NoError(t, err)
		return revision == copiedRevision
	}
	require.True(t, isRevisionShared("film.mp4"))
	original.config.ShouldUseChangeTime, copied.config.ShouldUseChangeTime = true, true
	require.True(t, isRevisionShared("film.mp4.age"))
	require.False(t, isRevisionShared("film.mp4"))
}

// createLinks fills a directory with hard links, which are cheaper than files.
func createLinks(t testing.TB, directory string, count int) (names []string) {
	const linksPerFile = 50_000
	for index := range count {
		names = append(names, fmt.Sprintf("title-%07d.mp4", index))
		if path := filepath.Join(directory, names[index]); index%linksPerFile == 0 {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		} else {
			require.NoError(t, os.Link(filepath.Join(directory, names[index-1]), path))
		}
	}
	return names
}

func TestLargeDirectory(t *testing.T) {
	f := newFixture(t, t.TempDir())
	expected := append(createLinks(t, f.config.Location, 12_000), "z/1.mp4", "z/2.mp4")
	for _, name := range []string{"z/1.mp4", "z/2.mp4", "title-0000007.fr.srt"} {
		f.writeObject(name, []byte("text"))
	}
	require.Equal(t, expected, slices.Sorted(slices.Values(f.listTitles(97))))
	opened, err := f.openTitle("title-0000007.mp4")
	require.NoError(t, err)
	sidecars, err := opened.ReadSidecars(t.Context())
	require.NoError(t, err)
	require.Len(t, sidecars, 1)
}
