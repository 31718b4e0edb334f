package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

func TestCheckDirectoryFailsForABareMountPoint(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.config.ManifestLocation = t.TempDir()
	f.writeObject("plain/film.mp4", []byte("film"))
	f.writeObject("chunked/playhead-aaaaaaaa-00000.age", []byte("chunk"))
	for _, name := range []string{"onboarded/part-0.enc", "slides/week.pdf", "slides/README", "plain/01.srt"} {
		f.writeObject(name, []byte("data"))
	}
	for _, name := range []string{"lost+found"} {
		require.NoError(t, os.Mkdir(filepath.Join(f.config.Location, name), 0o700))
	}
	catalog, err := Open(f.config)
	require.NoError(t, err)
	for _, name := range []string{"", "plain", "slides", "lost+found", "missing"} {
		require.NoError(t, catalog.CheckDirectory(t.Context(), name))
	}
	for _, name := range []string{"chunked", "onboarded"} {
		require.ErrorContains(t, catalog.CheckDirectory(t.Context(), name), "not mounted")
	}
}

func TestWarmListingFailsForADiskThatWasNeverMounted(t *testing.T) {
	f := newFixture(t, t.TempDir())
	require.NoError(t, os.Mkdir(filepath.Join(f.config.Location, "disk"), 0o700))
	catalog, err := Open(f.config)
	require.NoError(t, err)
	require.ErrorIs(t, catalog.CheckDirectory(t.Context(), "disk"), source.ErrEmptyDirectory)
}
