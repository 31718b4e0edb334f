package e2e

import (
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/localcluster"
)

func TestInstallFromReleaseArchive(t *testing.T) {
	requirePrograms(t, "make", "npm")
	directory := t.TempDir()
	runProgram(t, "make", "-C", "..", "dist", "VERSION=test",
		"DIST_DIRECTORY="+directory, "PLATFORMS="+runtime.GOOS+"/"+runtime.GOARCH)
	release := filepath.Join(directory, "playhead-test-"+runtime.GOOS+"-"+runtime.GOARCH)
	runProgram(t, "tar", "-C", directory, "-xzf", release+".tar.gz")
	requireInstallationPlays(t, filepath.Join(release, "playhead"))
}

func TestInstallFromGitClone(t *testing.T) {
	requirePrograms(t, "make", "npm", "git")
	checkout, err := filepath.Abs("..")
	require.NoError(t, err)
	prefix := t.TempDir()
	// The clone is deleted when the subtest ends, so the installation cannot depend on it.
	t.Run("install", func(t *testing.T) {
		clone := t.TempDir()
		runProgram(t, "git", "clone", "--quiet", "file://"+checkout, clone)
		runProgram(t, "make", "-C", clone, "install", "PREFIX="+prefix)
	})
	requireInstallationPlays(t, filepath.Join(prefix, "bin", "playhead"))
}

// requireInstallationPlays runs "executable up" outside the checkout, and decodes a whole title.
func requireInstallationPlays(t *testing.T, executable string) {
	t.Helper()
	t.Chdir(createFilmSource(t, 6*time.Second))
	cluster, err := localcluster.Start(t.Context(), executable, t.TempDir(), ".")
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	for _, path := range []string{"/", "/cluster", "/assets/player.js", "/assets/vendor/hls.js"} {
		require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, cluster.Gateways[0]+path, nil).Status, path)
	}
	require.Equal(t, 6*25, countDecodedFrames(t, cluster.Gateways[0]+"/v1/titles/film.mp4/playlist.m3u8"))
}

func countDecodedFrames(t *testing.T, playlistURL string) int {
	t.Helper()
	checksums := runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", playlistURL,
		"-map", "0:v:0", "-fps_mode", "passthrough", "-f", "framecrc", "-")
	return strings.Count(checksums, "\n0,")
}
