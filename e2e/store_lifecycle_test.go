package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/segment"
)

var storeNames = []string{"store-0", "store-1", "store-2"}

// replaceStoreDirectories makes the directories of all store nodes in destination copies of those in source.
func replaceStoreDirectories(t *testing.T, destination, source string) {
	t.Helper()
	for _, name := range storeNames {
		require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
		require.NoError(t, os.MkdirAll(filepath.Join(source, name), 0o700))
		require.NoError(t, os.CopyFS(filepath.Join(destination, name), os.DirFS(filepath.Join(source, name))))
	}
}

// restartStore calls whileStopped while no store node runs.
func restartStore(t *testing.T, cluster *localcluster.Cluster, whileStopped func()) {
	t.Helper()
	for _, name := range storeNames {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	whileStopped()
	for _, name := range storeNames {
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
}

// fetchCurrentSegment waits for a segment of the lowest rendition of the title's current version.
func fetchCurrentSegment(t *testing.T, cluster *localcluster.Cluster, name string, index int) (path string, body []byte) {
	t.Helper()
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	require.Eventually(t, func() bool {
		title, err := gateway.GetTitle(t.Context(), segment.EncodeTitleID(name))
		if err != nil {
			return false
		}
		path = strings.Replace(title.Renditions[0].SegmentURLTemplate, "{index}", fmt.Sprint(index), 1)
		result := sendRequest(t, http.MethodGet, gateway.BaseURL+path, nil)
		body = result.Body
		return result.Status == http.StatusOK
	}, 30*time.Second, serverPollInterval, "segment %d of %s", index, name)
	return path, body
}

func waitForStatusText(t *testing.T, cluster *localcluster.Cluster, text string) {
	t.Helper()
	require.Eventually(t, func() bool {
		return strings.Contains(string(sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/status", nil).Body), text)
	}, startTimeout, serverPollInterval, "the status contains %q", text)
}

func TestUnmountedDisksCreateNoSecondStore(t *testing.T) {
	t.Parallel()
	arguments, backup := buildFakeArguments("--restart=false"), t.TempDir()
	cluster := startCluster(t, arguments...)
	directory := cluster.DataDirectory
	_, expected := fetchCurrentSegment(t, cluster, "synthetic-1", 3)
	require.Contains(t, runFailingProgram(t, "store", "init", "--data-dir", directory), "already hold a store")
	restartStore(t, cluster, func() {
		replaceStoreDirectories(t, backup, directory)
		replaceStoreDirectories(t, directory, t.TempDir())
	})
	waitForStatusText(t, cluster, "mount their disks")
	require.NoError(t, cluster.Stop())
	requireStartFailure(t, "mount their disks", directory, arguments...)
	replaceStoreDirectories(t, directory, t.TempDir())
	requireStartFailure(t, "mount their disks", directory, arguments...)

	replaceStoreDirectories(t, directory, backup)
	_, actual := fetchCurrentSegment(t, startClusterIn(t, directory, arguments...), "synthetic-1", 3)
	require.Equal(t, expected, actual)
}

func TestRunningGatewayServesARestoredStore(t *testing.T) {
	t.Parallel()
	source, backup := createFilmSource(t, 4*time.Second), t.TempDir()
	require.NoError(t, os.Link(filepath.Join(source, "film.mp4"), filepath.Join(source, "later.mp4")))
	cluster := startCluster(t, source, "--restart=false", "--worker-slots=2")
	savedPath, expected := fetchCurrentSegment(t, cluster, "film.mp4", 0)
	restartStore(t, cluster, func() { replaceStoreDirectories(t, backup, cluster.DataDirectory) })
	fetchCurrentSegment(t, cluster, "later.mp4", 0)
	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "film.mp4")
	require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, cluster.Gateways[0]+savedPath, nil).Status)
	undonePath, _ := fetchCurrentSegment(t, cluster, "film.mp4", 0)

	restartStore(t, cluster, func() { replaceStoreDirectories(t, cluster.DataDirectory, backup) })
	waitForStatusOK(t, cluster.Gateways[0]+savedPath)
	require.Equal(t, expected, sendRequest(t, http.MethodGet, cluster.Gateways[0]+savedPath, nil).Body)
	for _, file := range []string{"0.m4s", "init.mp4", "playlist.m3u8", "../original/0.m4s"} {
		url := cluster.Gateways[0] + path.Join(path.Dir(undonePath), file)
		require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, url, nil).Status, url)
	}
	fetchCurrentSegment(t, cluster, "film.mp4", 1)
	fetchCurrentSegment(t, cluster, "later.mp4", 0)
	runProgram(t, playheadPath, "store", "wait", "--data-dir", cluster.DataDirectory)
	runProgram(t, playheadPath, "verify", "--data-dir", cluster.DataDirectory, "later.mp4")

	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "film.mp4")
	repeatedPath, _ := fetchCurrentSegment(t, cluster, "film.mp4", 0)
	require.NotEqual(t, undonePath, repeatedPath)
	require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, cluster.Gateways[0]+undonePath, nil).Status)
}

func TestRemovalAndRetentionPolicySurviveARestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments()...)
	location := "--data-dir=" + cluster.DataDirectory
	_, expected := fetchCurrentSegment(t, cluster, "synthetic-1", 3)
	require.Contains(t, runProgram(t, playheadPath, "store", "retention", location), "Retention is off")
	runProgram(t, playheadPath, "store", "retention", location, "--min-free-percent=1", "--pin=a, b/", "--pin=c")
	require.Contains(t, runFailingProgram(t, "store", "retention", location, "--unpin=d"), "d is not pinned")
	require.Contains(t, runFailingProgram(t, "store", "remove", location, "9"), "not members")
	require.Contains(t, runFailingProgram(t, "store", "add", location, "1=127.0.0.1:1"), "already a member")
	require.Contains(t, runProgram(t, playheadPath, "store", "remove", location, "1"), "Store node 1 is removed")
	require.NoError(t, cluster.Stop())

	cluster = startClusterIn(t, cluster.DataDirectory, buildFakeArguments()...)
	_, actual := fetchCurrentSegment(t, cluster, "synthetic-1", 3)
	require.Equal(t, expected, actual)
	require.Regexp(t, `keeps 1% .*\nPinned: "a, b"\n$`, runProgram(t, playheadPath, "store", "retention", location, "--unpin=c"))
}

func TestMajorityServesItsNewestCommitsAfterAQuorumLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--restart=false")...)
	segmentPath, expected := fetchCurrentSegment(t, cluster, "synthetic-1", 0)
	for _, name := range append([]string{"gateway-0"}, storeNames...) {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	for _, name := range append([]string{"gateway-0"}, storeNames[:2]...) {
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
	waitForStatusOK(t, cluster.Gateways[0]+"/v1/status")
	waitForStatusText(t, cluster, "declare-lost 3")
	require.Equal(t, expected, sendRequest(t, http.MethodGet, cluster.Gateways[0]+segmentPath, nil).Body)
}

// startColdFetches requests consecutive segments of titleCount titles. stopFetches returns the bodies that were served, by path.
func startColdFetches(t *testing.T, cluster *localcluster.Cluster, titleCount int) (stopFetches func() map[string][]byte) {
	t.Helper()
	var (
		fetches sync.WaitGroup
		mutex   sync.Mutex
	)
	gateway, bodies := &client.Client{BaseURL: cluster.Gateways[0]}, map[string][]byte{}
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(fetches.Wait)
	for number := range titleCount {
		firstPath, firstBody := fetchCurrentSegment(t, cluster, fmt.Sprint("synthetic-", number), 0)
		formatPath := func(index int) string { return fmt.Sprintf("%s/%d.m4s", path.Dir(firstPath), index) }
		fetches.Go(func() {
			for index, body := 0, firstBody; ; index++ {
				mutex.Lock()
				bodies[formatPath(index)] = body
				mutex.Unlock()
				next, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: formatPath(index + 1)})
				if err != nil {
					return
				}
				body = next.Data
			}
		})
	}
	return func() map[string][]byte {
		cancel()
		fetches.Wait()
		return bodies
	}
}

// The followers crash while commits are in progress, so that the leader knows of commits that they do not.
func TestFollowersServeTheNewestCommitsOfALeaderThatOutlivedThem(t *testing.T) {
	t.Parallel()
	arguments := buildFakeArguments("--restart=false", "--fake-segment-bytes=4000", "--fake-cost=1ms", "--worker-slots=4")
	cluster := startCluster(t, arguments...)
	stopFetches := startColdFetches(t, cluster, 24)
	time.Sleep(time.Second) // All fetches reach their steady rate.
	status, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetStatus(t.Context())
	require.NoError(t, err)
	// Without a leader in the status, any majority must serve the segments too.
	leaderIndex := max(slices.IndexFunc(status.Store.Members, func(member client.StoreMember) bool { return member.IsLeader }), 0)
	followers := slices.Delete(slices.Clone(storeNames), leaderIndex, leaderIndex+1)
	for _, name := range followers {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	time.Sleep(3 * time.Second) // The leader steps down.
	bodies := stopFetches()
	for _, name := range []string{storeNames[leaderIndex], "gateway-0"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	for _, name := range append(followers, "gateway-0") {
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
	waitForStatusOK(t, cluster.Gateways[0]+"/v1/status")
	waitForStatusText(t, cluster, fmt.Sprint("declare-lost ", leaderIndex+1))
	for segmentPath, expected := range bodies {
		actual := sendRequest(t, http.MethodGet, cluster.Gateways[0]+segmentPath, nil)
		require.Equal(t, http.StatusOK, actual.Status, "%s: %.200s", segmentPath, actual.Body)
		require.Equal(t, expected, actual.Body, segmentPath)
	}
}

func TestWorkerAndGatewayStartWhileTheStoreServesOnlyReads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--restart=false", createFilmSource(t, 2*time.Second))
	for _, name := range append([]string{"gateway-0", "worker-0"}, storeNames...) {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGTERM))
	}
	for _, name := range append(storeNames[:2:2], "worker-0", "gateway-0") {
		node, err := cluster.StartNode(name)
		require.NoError(t, err)
		if node.Role != "store" {
			waitUntilNodeIsReady(t, node)
		}
	}
}

func TestWarmWaitsForARestoredStoreThatCannotCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--restart=false")...)
	backup := t.TempDir()
	copyStores := func(source, destination string, startedNames []string) {
		for _, name := range storeNames {
			require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGTERM))
		}
		for _, name := range storeNames {
			require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
			runProgram(t, "cp", "-a", filepath.Join(source, name), destination)
		}
		for _, name := range startedNames {
			_, err := cluster.StartNode(name)
			require.NoError(t, err)
		}
	}
	copyStores(cluster.DataDirectory, backup, storeNames)
	runProgram(t, playheadPath, "warm", "synthetic-1", "--to=8s", "--renditions=720p", "--data-dir", cluster.DataDirectory)
	copyStores(backup, cluster.DataDirectory, storeNames[:2])
	waitForStatusText(t, cluster, "declare-lost 3")
	windows := []client.Window{{Tier: client.TierBackground, EndSeconds: 8}}
	demand := client.Demand{Title: "synthetic-1", Rendition: "720p", Windows: windows}
	// warm repeats a request that fails.
	if result, err := (&client.Client{BaseURL: cluster.Gateways[0]}).PutDemand(t.Context(), "warm", demand); err == nil {
		require.Zero(t, result.ReadyUntilSeconds)
	}
}
