package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestPlayersSelectTheMainTracksAndBandwidthIsThePeak(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	source, cues := t.TempDir(), filepath.Join(t.TempDir(), "cues.srt")
	require.NoError(t, os.WriteFile(cues, []byte("1\n00:00:00,000 --> 00:00:04,000\ntext\n"), 0o600))
	runProgram(t, "ffmpeg", append(strings.Fields("-nostdin -v error -f lavfi -i color=gray:s=320x180,noise=alls=90:allf=t "+
		"-f lavfi -i anullsrc -f lavfi -i sine -i "+cues+" -map 0 -map 1 -map 1 -map 2 -map 3 -map 3 -t 5 -c:v mjpeg -q:v 5 "+
		"-c:a flac -metadata:s language=eng -disposition:1 comment -disposition:2 visual_impaired -disposition:3 default "+
		"-disposition:4 default+forced"), filepath.Join(source, "film.mkv"))...)
	gateway := &client.Client{BaseURL: startCluster(t, source, "--worker-slots", "2").Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "film.mkv")
	require.NoError(t, err)

	require.Contains(t, runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", gateway.BaseURL+title.PlaylistURL, "-vn", "-af",
		"astats=metadata=1,ametadata=print:key=lavfi.astats.1.Max_level:value=0.05:function=greater:file=-", "-f", "null", "-"),
		"Max_level", "ffmpeg selected a silent track")
	require.NoError(t, newBrowserTest(t, "tracks", gateway.BaseURL).Run())

	playlist := sendRequest(t, http.MethodGet, gateway.BaseURL+title.PlaylistURL, nil).Body
	bandwidth, err := strconv.Atoi(string(regexp.MustCompile(`:BANDWIDTH=(\d+)`).FindSubmatch(playlist)[1]))
	require.NoError(t, err)
	for index, seconds := range []int{2, 2, 1} {
		bitsPerSecond := 0
		for _, track := range []client.Track{title.Renditions[0], title.AudioTracks[2]} {
			segment, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: track.FormatSegmentURL(index)})
			require.NoError(t, err)
			bitsPerSecond += 8 * len(segment.Data) / seconds
		}
		require.Greater(t, bitsPerSecond, title.Renditions[0].BitsPerSecond, "the source is not noisy enough")
		require.LessOrEqual(t, bitsPerSecond, bandwidth)
	}
}

func TestAWorkerWhoseFFmpegFailsFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, createFilmSource(t, 20*time.Second), "--workers", "2", "--worker-slots", "1", "--restart=false")
	worker, err := cluster.FindNode("worker-1")
	require.NoError(t, err)
	require.NoError(t, cluster.StopNode(t.Context(), worker.Name, syscall.SIGTERM))
	program, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	directory := t.TempDir()
	// The script passes the worker's self-test, and so looks like a damaged source.
	script := fmt.Appendf(nil, "#!/bin/sh\ncase \"$*\" in -version|*lavfi*) exec %s \"$@\";; esac\nexit 1\n", program)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ffmpeg"), script, 0o700))
	// No playhead-encoder lies beside this link.
	require.NoError(t, os.Link(worker.Argv[0], filepath.Join(directory, "playhead")))
	command := newChildCommand(t, filepath.Join(directory, "playhead"), worker.Argv[1:]...)
	command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
	startServer(t, command)
	waitForStatusOK(t, strings.Replace(worker.MetricsURL, "metrics", "readyz", 1))

	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	_, err = gateway.PutDemand(t.Context(), "viewer", client.Demand{Title: "film.mp4", Rendition: "360p"})
	require.NoError(t, err)
	_, err = fetchTitle(t, gateway, "film.mp4")
	require.NoError(t, err)
	failureCount, err := cluster.SumMetric(t.Context(), "scheduler", "playhead_scheduler_failures_total")
	require.NoError(t, err)
	require.Positive(t, failureCount)
}
