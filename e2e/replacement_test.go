package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
)

// One core needs over 4 s for an open GOP of 8 s of 1080p. The test is not parallel, because it needs four idle cores.
func TestLongReplacementIsReadyInTime(t *testing.T) {
	source := t.TempDir()
	runProgram(t, "ffmpeg", append(strings.Fields("-v error -f lavfi -i testsrc2=size=1920x1080:rate=25:duration=70 "+
		"-c:v libx264 -preset ultrafast -b:v 4M -maxrate 4M -bufsize 4M -forced-idr 1 -force_key_frames 0,2,4,6,68.5 "+
		"-x264-params keyint=202:scenecut=0:bframes=3:b-adapt=0:open-gop=1"), filepath.Join(source, "film.mkv"))...)
	cluster := startCluster(t, source, "--workers", "4", "--worker-slots", "1", "--encode-threads", "1")
	title, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetTitle(t.Context(), "film.mkv")
	require.NoError(t, err)
	require.NotNil(t, title.Original)

	startedAt := time.Now()
	path := strings.Replace(title.Original.SegmentURLTemplate, "{index}", "4", 1)
	response := sendRequest(t, http.MethodGet, cluster.Gateways[0]+path, nil)
	wait := time.Since(startedAt)
	t.Log("the replacement took", wait)
	require.Equal(t, http.StatusOK, response.Status)
	require.Less(t, wait, demand.MustDeadline)
	file := filepath.Join(t.TempDir(), "segment.mp4")
	initSegment := sendRequest(t, http.MethodGet, cluster.Gateways[0]+title.Original.InitURL, nil).Body
	require.NoError(t, os.WriteFile(file, append(initSegment, response.Body...), 0o600))
	require.Equal(t, 202, countDecodedFrames(t, file))
}
