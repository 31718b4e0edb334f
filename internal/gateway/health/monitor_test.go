package health

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/sealed"
)

// overlayCatalog has no titles. Like an archive with --manifests, it fails for their names while that directory is empty.
type overlayCatalog struct {
	source.Catalog
	hasManifests atomic.Bool
}

func (c *overlayCatalog) GetRevision(_ context.Context, name string) (string, error) {
	if sealed.IsManifestName(name) && !c.hasManifests.Load() {
		return "", problem.Errorf(problem.SourceUnavailable, "the directory is empty")
	}
	return "", problem.Errorf(problem.TitleNotFound, "no title %q", name)
}

func TestUnmountedManifestsMakeTheSourceUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		var catalog overlayCatalog
		go monitor.WatchSource(t.Context(), &catalog, nil)
		for _, step := range []struct{ hasManifests, isReadable bool }{{false, true}, {true, true}, {false, false}} {
			catalog.hasManifests.Store(step.hasManifests)
			time.Sleep(2 * sourceCheckInterval)
			require.Equal(t, step.isReadable, monitor.IsSourceReadable())
		}
	})
}

func TestHealthCheckOfAnArchiveNamesItsEmptyManifests(t *testing.T) {
	config := archive.Config{Location: t.TempDir(), ManifestLocation: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(config.Location, "film.mp4"), nil, 0o600))
	catalog, err := archive.Open(config)
	require.NoError(t, err)
	require.NoError(t, source.CheckReachability(t.Context(), catalog, ""))
	require.ErrorContains(t, source.CheckReachability(t.Context(), catalog, sealed.ManifestExtension), "--manifests")
}
