package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/framecode"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

// fetchOriginal returns the copied video and audio segments of a title, last first.
func fetchOriginal(t *testing.T, gatewayURL, id string) (bodies [][]byte) {
	gateway := &client.Client{BaseURL: gatewayURL}
	title, err := gateway.GetTitle(t.Context(), id)
	require.NoError(t, err)
	require.NotNil(t, title.Original, id)
	for _, track := range append([]client.Track{title.Original.Track}, title.Original.AudioTracks...) {
		for index := track.SegmentCount - 1; index >= 0; index-- {
			fetched, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: track.FormatSegmentURL(index)})
			require.NoError(t, err)
			bodies = append(bodies, fetched.Data)
		}
	}
	return bodies
}

func requireSameBodies(t *testing.T, expected, actual [][]byte) {
	t.Helper()
	require.True(t, slices.EqualFunc(expected, actual, bytes.Equal), "the segments differ")
}

// listPlaylistTracks returns the names of the tracks in a multivariant playlist.
func listPlaylistTracks(t *testing.T, url string) (names []string) {
	body := sendRequest(t, http.MethodGet, url, nil).Body
	for _, match := range regexp.MustCompile(`/([^/]+)/playlist`).FindAllSubmatch(body, -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func sumWorkerMetric(t *testing.T, cluster *localcluster.Cluster, name string) float64 {
	sum, err := cluster.SumMetric(t.Context(), launcher.RoleWorker, name)
	require.NoError(t, err)
	return sum
}

func TestOriginalsNeedNoEncodeAndKeepTheirBytes(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	archive.sealCopy(t, archive.identityFile, "chunked.playhead")
	for _, isDigestOnly := range []bool{false, true} {
		cluster := startCluster(t, append(archive.getUpArguments(), "--original-digest-only="+strconv.FormatBool(isDigestOnly))...)
		expected := fetchOriginal(t, cluster.Gateways[0], "sealed.mp4.age")
		require.Len(t, expected, 16)
		requireSameBodies(t, expected, fetchOriginal(t, cluster.Gateways[0], "chunked.playhead"))
		require.False(t, isStoredInClear(t, cluster.DataDirectory, expected[3]))
		requireSameBodies(t, expected, fetchOriginal(t, cluster.Gateways[0], "clear.mp4"))
		require.Equal(t, !isDigestOnly, isStoredInClear(t, cluster.DataDirectory, expected[3]))
		require.Equal(t, 15*25, countDecodedFrames(t, cluster.Gateways[0]+"/v1/titles/clear.mp4/original.m3u8"))
		require.Zero(t, sumWorkerMetric(t, cluster, encodesStartedMetric))
		require.NoError(t, cluster.Stop())

		// Entries of either mode are read in the default mode.
		cluster = startClusterIn(t, cluster.DataDirectory, archive.getUpArguments()...)
		requireSameBodies(t, expected, fetchOriginal(t, cluster.Gateways[0], "sealed.mp4.age"))
		require.Equal(t, isDigestOnly, sumWorkerMetric(t, cluster, "playhead_remuxes_total") > 0)
		require.NoError(t, cluster.Stop())
	}
}

func TestOriginalsPlayWithoutSchedulersAndPastAPausedWorker(t *testing.T) {
	t.Parallel()
	source := createFilmSource(t, 30*time.Second)
	runProgram(t, "ffmpeg", "-v", "error", "-i", source+"/film.mp4", "-t", "2", "-c:v", "mpeg4", source+"/old.mp4")
	require.NoError(t, os.Link(source+"/film.mp4", source+"/other.mp4"))
	cluster := startCluster(t, source, "--workers", "2", "--schedulers", "1", "--restart=false")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	require.Regexp(t, "original +ineligible +the codec is mpeg4",
		runProgram(t, playheadPath, "explain", "--gateway", gateway.BaseURL, "old.mp4", "0"))
	require.Equal(t, http.StatusNotFound,
		sendRequest(t, http.MethodGet, gateway.BaseURL+"/v1/titles/old.mp4/original.m3u8", nil).Status)
	for _, id := range []string{"film.mp4", "other.mp4"} {
		require.Equal(t, []string{"original-audio-0", "original", "360p"},
			listPlaylistTracks(t, gateway.BaseURL+"/v1/titles/"+id+"/playlist.m3u8"))
	}

	require.NoError(t, cluster.StopNode(t.Context(), "scheduler-0", syscall.SIGKILL))
	// One of the two workers is the title's first choice.
	for ordinal, name := range []string{"worker-0", "worker-1"} {
		require.NoError(t, cluster.SignalNode(name, syscall.SIGSTOP))
		stated := client.Demand{Title: "film.mp4", Rendition: "original", PositionSeconds: float64(1 + 10*ordinal), Rate: 1}
		require.Eventually(t, func() bool {
			result, err := gateway.PutDemand(t.Context(), "viewer", stated)
			return err == nil && result.Windows[0].Status == client.StatusAccepted && result.ReadyUntilSeconds == stated.PositionSeconds+5
		}, 7*time.Second, serverPollInterval)
		require.NoError(t, cluster.SignalNode(name, syscall.SIGCONT))
	}

	fetchOriginal(t, gateway.BaseURL, "film.mp4")
	for _, name := range []string{"worker-0", "worker-1"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	require.Eventually(t, func() bool {
		return slices.Equal(listPlaylistTracks(t, gateway.BaseURL+"/v1/titles/other.mp4/playlist.m3u8"), []string{"audio-0", "360p"})
	}, startTimeout, serverPollInterval, "without a worker, only a stored original is offered")
	require.Contains(t, listPlaylistTracks(t, gateway.BaseURL+"/v1/titles/film.mp4/playlist.m3u8"), "original")
}

// This test is not parallel, because it requires real-time playback without a stall.
func TestBrowsersPresentTheExactFramesOfOriginals(t *testing.T) {
	requireBrowser(t)
	requirePrograms(t, "firefox-esr")
	source := t.TempDir()
	for name, keyframes := range map[string]string{
		"long-gop.mp4": "eq(mod(n,360),0)+eq(mod(n,360),240)+eq(mod(n,360),275)", "short-gop.mkv": "eq(mod(n,72),0)",
	} {
		runProgram(t, "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=s=12x2:r=30000/1001", "-f", "lavfi", "-i", "sine",
			"-vf", "format=gray,geq='255*mod(floor(N/pow(2,X)),2)',format=yuv420p,scale=768:432:flags=neighbor,setsar=1,"+
				"noise=c0s=20", // Shaka estimates the bandwidth only from segments of 16 kB or more.
			"-t", "70", "-preset", "ultrafast", "-x264-params", "keyint=999:bframes=3:b-pyramid=2", "-threads", "2",
			"-force_key_frames", "expr:"+keyframes, "-c:a", "aac", "-aac_coder", "fast", filepath.Join(source, name))
	}
	gatewayURL := startCluster(t, source, "--worker-slots", "2").Gateways[0]
	// A stock player that switches to a cold rendition stalls for its encode, wherever the segments start.
	runProgram(t, playheadPath, "warm", "--gateway", gatewayURL, "--renditions=all", "long-gop.mp4", "short-gop.mkv")
	runBrowserTestWithKnownBug(t, "original", gatewayURL, "stock-hls.js-seeks-to-the-second-segment")
}

func TestLoadVerifiesOriginalsWithLongGOPs(t *testing.T) {
	t.Parallel()
	source, directory := t.TempDir(), t.TempDir()
	video := framecode.Video{SegmentCount: 20, CellPixels: 8, KeyframeInterval: 5 * time.Second}
	require.NoError(t, video.WriteFile(t.Context(), filepath.Join(source, "film.mkv")))
	require.NoError(t, os.WriteFile(directory+"/trace", []byte(`{"at_s": 0.5, "viewer": 1, "title": "film.mkv", "rendition": "360p"}
		{"at_s": 0.5, "viewer": 2, "title": "film.mkv", "rendition": "original", "position_s": 23}
		{"at_s": 4, "viewer": 2, "end": "close"}`), 0o600))
	cluster := startCluster(t, source, "--workers", "1", "--original-digest-only")
	runProgram(t, benchPath, "load", "--originals", "--gateway", cluster.Gateways[0],
		"--trace", directory+"/trace", "--report", directory+"/report")
	encoded, err := os.ReadFile(directory + "/report")
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(encoded, &result))
	require.Empty(t, result.Violations)
	require.Positive(t, result.ColdMustWait.Count)
	require.Zero(t, sumWorkerMetric(t, cluster, encodesStartedMetric))
}
