package ffmpeg

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A spare process serves only jobs with its arguments.
func TestJobsOfIndexedSourcesShareTheirArguments(t *testing.T) {
	titles := []*testTitle{
		probeTitle(t, commonTimingCases["mkv_irregular_runs"].generateSource(t)),
		probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=s=1280x720:d=0.2")),
	}
	logPath := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(wrapFFmpeg(t), fmt.Appendf(nil, `[ "$1" = -version ] || echo "$*" >>%q`, logPath), 0o600))
	for _, title := range titles {
		title.threadCount = 1
		title.encodeParts(t, 0, 2)
		for _, track := range title.Manifest.Tracks {
			title.encodeTrack(t, track.Track, 3)
		}
	}
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	if !strings.Contains(string(log), "-fpre") {
		t.Skip("ffmpeg 8 and later get their encoder options as arguments")
	}
	require.Len(t, slices.Compact(slices.Collect(strings.Lines(string(log)))), 1)
}
