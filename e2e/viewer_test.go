package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// createLectureSource returns the source that web/test/viewer.test.js describes.
func createLectureSource(t *testing.T) string {
	source, cues := t.TempDir(), filepath.Join(t.TempDir(), "cues.srt")
	film := filepath.Join(source, "film.mkv")
	require.NoError(t, os.WriteFile(cues, []byte("1\n00:00:00,000 --> 00:02:00,000\ntext\n"), 0o600))
	runProgram(t, "ffmpeg", append(strings.Fields("-nostdin -v error -f lavfi -i testsrc=s=1280x720:r=5 "+
		"-f lavfi -i anullsrc=r=48000 -i "+cues+" -map 0 -map 1 -map 1 -map 2 -t 120 "+
		"-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10 -c:a aac "+
		"-metadata:s:a title=Stereo -metadata:s language=eng -metadata:s:2 language=deu"), film)...)
	names := []string{"Lectures/2024 Autumn/Économie/Café talk.mkv", "Lectures/syllabus.pdf", "index.json", "Uploads/chunk-0001.age"}
	for number := 1; number <= 32; number++ {
		const course = "Physics 201 - Classical Mechanics"
		names = append(names, fmt.Sprintf("Lectures/2024 Autumn/%s/%s - Lecture %d.mkv", course, course, number))
	}
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Join(source, filepath.Dir(name)), 0o700))
		require.NoError(t, os.Link(film, filepath.Join(source, name)))
	}
	return source
}

func TestBrowserFindsResumesAndRecovers(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	cluster := startCluster(t, createLectureSource(t), "--workers", "1", "--worker-slots", "4")
	for _, name := range []string{"viewer", "recovery"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, newBrowserTest(t, name, cluster.Gateways[0]).Run())
		})
	}
}

func TestBrowserSwitchesEncodedTracks(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	cluster := startCluster(t, createLectureSource(t), "--workers", "1", "--worker-slots", "4", "--original-max-bitrate", "0")
	worker, err := cluster.FindNode("worker-0")
	require.NoError(t, err)
	require.NoError(t, newBrowserTest(t, "switch", cluster.Gateways[0], fmt.Sprint("WORKER_PID=", worker.PID)).Run())
}
