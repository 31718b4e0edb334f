package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/source/s3test"
)

const solidTitle = "solid.mov"

// createSolidVideo returns 120 s of one colour. It is uncompressed, so bytes of two
// colours decode without error when they are mixed, and too large for a worker's read-ahead.
func createSolidVideo(t *testing.T, colour string) []byte {
	path := filepath.Join(t.TempDir(), solidTitle)
	runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "color=s=160x96:r=25:d=120:c="+colour,
		"-c:v", "rawvideo", "-pix_fmt", "uyvy422", path)
	video, err := os.ReadFile(path)
	require.NoError(t, err)
	return video
}

// solidPlayback fetches the segments of one version of solidTitle.
type solidPlayback struct {
	*testing.T
	gatewayURL string
	title      *client.Title
}

func startSolidPlayback(t *testing.T, gatewayURL string) solidPlayback {
	title, err := (&client.Client{BaseURL: gatewayURL}).GetTitle(t.Context(), solidTitle)
	require.NoError(t, err)
	return solidPlayback{T: t, gatewayURL: gatewayURL, title: title}
}

// fetchSegment retries while the response has one of retriedStatuses or is busy.
func (p solidPlayback) fetchSegment(index int, retriedStatuses ...int) httpResult {
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		result := sendRequest(p, http.MethodGet, p.gatewayURL+p.title.Renditions[0].FormatSegmentURL(index), nil)
		if result.Status != http.StatusServiceUnavailable && !slices.Contains(retriedStatuses, result.Status) {
			p.Logf("segment %d: status %d after %s", index, result.Status, time.Since(start))
			return result
		}
		require.Less(p, time.Since(start), startTimeout, "%s", result.Body)
	}
}

// requireBrightness checks that every pixel of every frame of a segment has the expected luma.
func (p solidPlayback) requireBrightness(expected int, segment httpResult) {
	p.Helper()
	require.Equal(p, http.StatusOK, segment.Status, "%.300s", segment.Body)
	initSegment := sendRequest(p, http.MethodGet, p.gatewayURL+p.title.Renditions[0].InitURL, nil)
	decode := exec.CommandContext(p.Context(), "ffmpeg", "-v", "error", "-i", "-", "-f", "rawvideo", "-pix_fmt", "gray", "-")
	decode.Stdin = bytes.NewReader(slices.Concat(initSegment.Body, segment.Body))
	pixels, err := decode.Output()
	require.NoError(p, err)
	require.InDelta(p, expected, slices.Min(pixels), 20)
	require.InDelta(p, expected, slices.Max(pixels), 20)
}

// checkSourceFaults plays a black title whose source is unreachable for a while, and is then replaced by a white one.
func checkSourceFaults(old solidPlayback, setUnreachable func(bool), replaceVideo func([]byte)) {
	const black, white = 0, 255
	first := old.fetchSegment(0)
	old.requireBrightness(black, first)

	setUnreachable(true)
	require.Equal(old, http.StatusBadGateway, old.fetchSegment(25).Status)
	require.Equal(old, first.Body, old.fetchSegment(0).Body)
	require.Equal(old, old.title.Version, startSolidPlayback(old.T, old.gatewayURL).title.Version)
	setUnreachable(false)
	old.requireBrightness(black, old.fetchSegment(25, http.StatusBadGateway))

	replaceVideo(createSolidVideo(old.T, "white"))
	for _, index := range []int{1, 26, 27, 28, 29, 30, 40} {
		if segment := old.fetchSegment(index); segment.Status != http.StatusGone {
			old.requireBrightness(black, segment)
		}
	}
	require.Equal(old, http.StatusGone, old.fetchSegment(50).Status)
	current := startSolidPlayback(old.T, old.gatewayURL)
	require.NotEqual(old, old.title.Version, current.title.Version)
	current.requireBrightness(white, current.fetchSegment(0))
	current.requireBrightness(white, current.fetchSegment(25))
	require.Equal(old, first.Body, old.fetchSegment(0).Body)
}

func TestFileIsMissingAndOverwrittenDuringPlayback(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	replaceVideo := func(video []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, solidTitle), video, 0o600))
	}
	replaceVideo(createSolidVideo(t, "black"))
	paths := map[bool]string{false: directory, true: directory + ".moved"}
	setUnreachable := func(isUnreachable bool) { require.NoError(t, os.Rename(paths[!isUnreachable], paths[isUnreachable])) }
	playback := startSolidPlayback(t, startCluster(t, directory, "--worker-slots", "1").Gateways[0])
	checkSourceFaults(playback, setUnreachable, replaceVideo)
}

func TestObjectIsSlowMissingAndReplacedDuringPlayback(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	var object atomic.Pointer[[]byte]
	var isUnreachable, isSlow atomic.Bool
	object.Store(new(createSolidVideo(t, "black")))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for isSlow.Load() && request.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		switch video := object.Load(); {
		case request.URL.Query().Has("list-type"):
			_, _ = fmt.Fprint(writer, "<ListBucketResult/>")
		case isUnreachable.Load():
			writer.WriteHeader(http.StatusForbidden)
		case !strings.HasSuffix(request.URL.Path, solidTitle):
			writer.WriteHeader(http.StatusNotFound)
		default:
			writer.Header().Set("ETag", fmt.Sprintf(`"%p"`, video))
			http.ServeContent(writer, request, solidTitle, time.Unix(1e9, 0), bytes.NewReader(*video))
		}
	}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	playback := startSolidPlayback(t, startCluster(t, s3test.Location, "--worker-slots", "1").Gateways[0])
	first := playback.fetchSegment(0)

	isSlow.Store(true)
	held := sendRequest(t, http.MethodGet, playback.gatewayURL+playback.title.Renditions[0].FormatSegmentURL(12), nil)
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusBadGateway}, held.Status)
	require.NotEmpty(t, held.Header.Get("Retry-After"))
	require.Equal(t, first.Body, playback.fetchSegment(0).Body)
	isSlow.Store(false)
	playback.requireBrightness(0, playback.fetchSegment(12, http.StatusBadGateway))

	checkSourceFaults(playback, isUnreachable.Store, func(video []byte) { object.Store(&video) })
}

// waitForFault waits until status has a fault that contains text or, unless isExpected, until it has none.
func waitForFault(t *testing.T, cluster *localcluster.Cluster, text string, isExpected bool) {
	t.Helper()
	containsText := func(fault client.Fault) bool { return strings.Contains(fault.Detail, text) }
	require.Eventually(t, func() bool {
		status, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetStatus(t.Context())
		return err == nil && slices.ContainsFunc(status.Faults, containsText) == isExpected
	}, startTimeout, serverPollInterval, "status has a fault with %q: expected %t", text, isExpected)
}

func TestStatusNamesAnObjectWhoseReadsStallOnAWorker(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	var isStalled atomic.Bool
	video := createSolidVideo(t, "black")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Query().Has("list-type"):
			_, _ = fmt.Fprint(writer, "<ListBucketResult/>")
		case !strings.HasSuffix(request.URL.Path, solidTitle):
			writer.WriteHeader(http.StatusNotFound)
		case isStalled.Load() && request.Method == http.MethodGet:
			<-request.Context().Done()
		default:
			writer.Header().Set("ETag", `"1"`)
			http.ServeContent(writer, request, solidTitle, time.Unix(1e9, 0), bytes.NewReader(video))
		}
	}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	cluster := startCluster(t, s3test.Location, "--workers", "1", "--worker-slots", "1")
	playback := startSolidPlayback(t, cluster.Gateways[0])
	isStalled.Store(true)
	sendRequest(t, http.MethodGet, playback.gatewayURL+playback.title.Renditions[0].FormatSegmentURL(25), nil)
	waitForFault(t, cluster, `worker-0: the source does not answer reads of "solid.mov"`, true)
}
