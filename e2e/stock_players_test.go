package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeLoopedTitles repeats 8 s of a test pattern for 40 minutes, and gives the result each of names.
func writeLoopedTitles(t *testing.T, directory, pattern string, names ...string) {
	t.Helper()
	clipPath, titlePath := filepath.Join(t.TempDir(), "clip.mp4"), filepath.Join(t.TempDir(), "title.mp4")
	runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", pattern, "-f", "lavfi", "-i", "sine=r=48000", "-t", "8",
		"-c:v", "libx264", "-preset", "veryfast", "-crf", "30", "-g", "10", "-threads", "2", "-b:a", "16k", clipPath)
	runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-stream_loop", "299", "-i", clipPath, "-c", "copy", titlePath)
	for _, name := range names {
		require.NoError(t, os.Link(titlePath, filepath.Join(directory, name)))
	}
}

// This test is not parallel, because the players count the duration of an encode as transfer time.
func TestStockPlayersReachTheTopRendition(t *testing.T) {
	requireBrowser(t)
	source := t.TempDir()
	// Shaka makes no choice until it has received 128 kB in responses of at least 16 kB.
	writeLoopedTitles(t, source, "testsrc2=s=1280x720:r=5,pad=1920:1080", "lecture-0.mp4", "lecture-1.mp4")
	cluster := startCluster(t, source, "--workers", "1", "--worker-slots", "3", "--original-max-bitrate", "0")
	runBrowserTestWithKnownBug(t, "top-rendition", cluster.Gateways[0], "Shaka-within-20-s")
}

func TestBrowserWithStockPlayers(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	source := t.TempDir()
	writeLoopedTitles(t, source, "testsrc2=s=160x90:r=5", "film-0.mp4", "film-1.mp4", "film-2.mp4", "film-3.mp4", "other.mp4")
	cluster := startCluster(t, source, "--workers", "1", "--worker-slots", "3", "--original-max-bitrate", "0")
	worker, err := cluster.FindNode("worker-0")
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.SignalNode(worker.Name, syscall.SIGCONT)) }()
	require.NoError(t, newBrowserTest(t, "stock", cluster.Gateways[0], fmt.Sprint("WORKER_PID=", worker.PID)).Run())
}
