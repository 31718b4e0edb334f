package health

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source/archive"
)

func TestUnmountedManifestsMakeTheSourceUnreadable(t *testing.T) {
	config := archive.Config{Location: t.TempDir(), ManifestLocation: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(config.Location, "film.mp4"), nil, 0o600))
	catalog, err := archive.Open(config)
	require.NoError(t, err)
	var monitor Monitor
	go monitor.WatchSource(t.Context(), catalog)
	require.Eventually(t, func() bool { return !monitor.IsSourceReadable() }, 10*time.Second, time.Millisecond)
	require.Contains(t, monitor.DescribeFault(), "--manifests")
}
