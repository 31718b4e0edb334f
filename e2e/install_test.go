package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstallFromReleaseArchive(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "make", "npm")
	directory := t.TempDir()
	runProgram(t, "make", "-C", "..", "dist", "VERSION=test",
		"DIST_DIRECTORY="+directory, "PLATFORMS="+runtime.GOOS+"/"+runtime.GOARCH)
	release := filepath.Join(directory, "playhead-test-"+runtime.GOOS+"-"+runtime.GOARCH)
	runProgram(t, "tar", "-C", directory, "-xzf", release+".tar.gz")
	requireInstallationPlays(t, filepath.Join(release, "playhead"))
	require.Equal(t, "playhead version test\n", runProgram(t, filepath.Join(release, "playhead"), "--version"))

	pages, err := filepath.Glob(filepath.Join(release, "docs", "*.md"))
	require.NoError(t, err)
	for _, page := range append(pages, filepath.Join(release, "README.md")) {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, link := range regexp.MustCompile(`\]\(([^):#]+)[)#]`).FindAllSubmatch(text, -1) {
			_, err := os.Stat(filepath.Join(filepath.Dir(page), string(link[1])))
			require.NoError(t, err, "%s links to a file that the archive lacks", page)
		}
	}
}

func TestInstallFromGitClone(t *testing.T) {
	t.Parallel()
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
	dataDirectory := t.TempDir()
	command := newChildCommand(t, executable, "up", ".", "--listen", "127.0.0.1:0", "--data-dir", dataDirectory)
	command.Dir = createFilmSource(t, 6*time.Second)
	startServer(t, command)
	gatewayURL := waitForGatewayURL(t, dataDirectory)
	for _, path := range []string{"/", "/cluster", "/assets/player.js", "/assets/vendor/hls.js"} {
		require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, gatewayURL+path, nil).Status, path)
	}
	require.Equal(t, 6*25, countDecodedFrames(t, gatewayURL+"/v1/titles/film.mp4/playlist.m3u8"))
}

func countDecodedFrames(t *testing.T, playlistURL string) int {
	t.Helper()
	checksums := runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", playlistURL,
		"-map", "0:v:0", "-fps_mode", "passthrough", "-f", "framecrc", "-")
	return strings.Count(checksums, "\n0,")
}
