package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/s3test"
)

// headServer is an S3 server that counts the reads of keyframe heads, and delays them while barrier is locked.
type headServer struct {
	http.Handler
	barrier   sync.RWMutex
	headCount atomic.Int64
}

func (s *headServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	const maxHeadBytes = 32 << 10
	var first, last int
	_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	if err == nil && first > 0 && last-first < maxHeadBytes {
		s.headCount.Add(1)
		s.barrier.RLock()
		defer s.barrier.RUnlock()
	}
	s.Handler.ServeHTTP(writer, request)
}

// startHeadServer serves a title of five minutes as "1/film.mp4". Its size is above the read budget.
func startHeadServer(t *testing.T) *headServer {
	directory := t.TempDir()
	path := filepath.Join(directory, "film.mp4")
	runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=160x96:r=12:d=300",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "48", "-movflags", "+faststart", path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(content, "\x00\x00\x00\x00free"...), 0o600))
	require.NoError(t, os.Truncate(path, 2*container.ReadBudgetBytes))
	handler := &headServer{Handler: objectserver.NewHandler(
		objectserver.Config{Directory: directory, RequestBytesPerSecond: 1e10, TotalBytesPerSecond: 1e10})}
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	return handler
}

func TestSeeksWaitForOneScanAndLinearPlayNeedsNoOther(t *testing.T) {
	server := startHeadServer(t)
	cluster := startCluster(t, "s3://archive", "--workers", "3", "--worker-slots", "1")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), segment.EncodeTitleID("1/film.mp4"))
	require.NoError(t, err)
	fetchSegment := func(track client.Track, index int) error {
		_, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: track.FormatSegmentURL(index)})
		return err
	}
	const seekSeconds, gopSeconds = 100, 4
	server.headCount.Store(0)
	server.barrier.Lock()
	var seeks errgroup.Group
	seeks.Go(func() error { return fetchSegment(title.Original.Track, seekSeconds/gopSeconds) })
	seeks.Go(func() error { return fetchSegment(title.Renditions[0], seekSeconds/2) })
	assert.EventuallyWithT(t, func(collector *assert.CollectT) {
		explanation, err := gateway.ExplainPosition(t.Context(), title.ID, seekSeconds)
		require.NoError(collector, err)
		require.Equal(collector, client.StateScanning, explanation.Segments[0].State)
		require.Equal(collector, client.StateScanning, explanation.Original[0].State)
		status, err := gateway.GetStatus(t.Context())
		require.NoError(collector, err)
		require.Zero(collector, status.BusySlots)
	}, 5*time.Second, 10*time.Millisecond)
	server.barrier.Unlock()
	require.NoError(t, seeks.Wait())

	var scannedCount int64
	for index := seekSeconds / gopSeconds; index < title.Original.SegmentCount; index++ {
		require.NoError(t, fetchSegment(title.Original.Track, index))
		if time.Sleep(20 * time.Millisecond); index*gopSeconds <= seekSeconds+60 { // The scan continues for that minute.
			scannedCount = server.headCount.Load()
		}
	}
	require.NoError(t, fetchSegment(title.Renditions[0], title.Renditions[0].SegmentCount-1))
	require.Positive(t, scannedCount)
	require.Equal(t, scannedCount, server.headCount.Load())
}

func TestOriginalsAreScannedWhileNoSchedulerRuns(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	startHeadServer(t)
	cluster := startCluster(t, "s3://archive", "--workers", "2", "--schedulers", "1", "--restart=false")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), segment.EncodeTitleID("1/film.mp4"))
	require.NoError(t, err)
	require.NoError(t, cluster.StopNode(t.Context(), "scheduler-0", syscall.SIGKILL))
	for _, index := range []int{30, 60, 45} {
		_, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Original.FormatSegmentURL(index)})
		require.NoError(t, err)
	}
}

func TestAnIndexedTitleNeedsNoProbeOrScanAfterARestartUntilItIsPurged(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	server, dataDirectory, id := startHeadServer(t), t.TempDir(), segment.EncodeTitleID("1/film.mp4")
	cluster := startClusterIn(t, dataDirectory, "s3://archive", "--workers", "1")
	runProgram(t, playheadPath, "index", "--gateway", cluster.Gateways[0], "--ids", id)
	require.NoError(t, cluster.Stop())
	cluster = startClusterIn(t, dataDirectory, "s3://archive", "--workers", "1")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	server.headCount.Store(0)
	title, err := gateway.GetTitle(t.Context(), id)
	require.NoError(t, err)
	require.True(t, title.IsIndexed)
	_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Original.FormatSegmentURL(60)})
	require.NoError(t, err)
	require.Zero(t, server.headCount.Load())
	claimCount, err := cluster.SumMetric(t.Context(), launcher.RoleScheduler, "playhead_scheduler_claims_total")
	require.NoError(t, err)
	require.Zero(t, claimCount)

	runProgram(t, playheadPath, "purge", "--data-dir", dataDirectory, "1/film.mp4")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		title, err := gateway.GetTitle(t.Context(), id)
		require.NoError(collector, err)
		require.False(collector, title.IsIndexed)
	}, 10*time.Second, serverPollInterval)
}

func TestStatusNamesATitleWhoseOriginalIsDamaged(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile, "--chunk-size=256KiB",
		archive.getPath("clear.mp4"), archive.getPath("film.playhead"))
	cluster := startCluster(t, append(archive.getUpArguments(), "--workers", "2", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "film.playhead")
	require.NoError(t, err)
	chunks, err := filepath.Glob(archive.getPath("film*/*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(chunks[len(chunks)/2]))
	for _, name := range []string{"worker-0", "worker-1"} { // That empties their caches.
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGTERM))
		node, err := cluster.StartNode(name)
		require.NoError(t, err)
		waitUntilNodeIsReady(t, node)
	}
	waitForCheck(t, cluster, healthyOutput)
	for index := 0; err == nil; index++ {
		_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Original.FormatSegmentURL(index)})
	}
	requireProblemCode(t, "source_damaged", err)
	status, err := gateway.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Faults, 1)
	require.Contains(t, status.Faults[0].Detail, "source_damaged in title film.playhead")
	require.Equal(t, "film.playhead", status.DamagedTitles[0].Name)
}
