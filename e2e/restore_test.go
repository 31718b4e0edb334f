package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

// restoredCluster remembers what each URL has served.
type restoredCluster struct {
	*localcluster.Cluster
	t          *testing.T
	titleID    string
	bodyByPath map[string][]byte
}

func startRestoredCluster(t *testing.T, titleID string, arguments ...string) *restoredCluster {
	cluster := startCluster(t, append(arguments, "--restart=false", "--gateways=2")...)
	return &restoredCluster{Cluster: cluster, t: t, titleID: titleID, bodyByPath: map[string][]byte{}}
}

// restartNodes passes extraArguments to the store nodes, and returns once those can commit.
func (c *restoredCluster) restartNodes(names []string, whileStopped func(), extraArguments ...string) {
	for _, name := range names {
		require.NoError(c.t, c.StopNode(c.t.Context(), name, syscall.SIGKILL))
	}
	whileStopped()
	var started []launcher.Node
	for _, name := range names {
		arguments := extraArguments
		if !strings.HasPrefix(name, launcher.RoleStore) {
			arguments = nil
		}
		node, err := c.StartNode(name, arguments...)
		require.NoError(c.t, err)
		started = append(started, node)
	}
	for _, node := range started {
		waitUntilNodeIsReady(c.t, node)
	}
}

func (c *restoredCluster) takeBackup() (directory string) {
	directory = c.t.TempDir()
	c.restartNodes(storeNames, func() { replaceStoreDirectories(c.t, directory, c.DataDirectory) })
	return directory
}

func (c *restoredCluster) restoreBackup(directory string) {
	c.restartNodes(storeNames, func() { replaceStoreDirectories(c.t, c.DataDirectory, directory) })
}

// waitForVersion returns the version that all gateways report, once that is not previous.
func (c *restoredCluster) waitForVersion(previous string) (version string) {
	require.Eventually(c.t, func() bool {
		versions := map[string]bool{}
		for _, gateway := range c.Gateways {
			title, err := (&client.Client{BaseURL: gateway}).GetTitle(c.t.Context(), c.titleID)
			if err != nil {
				return false
			}
			version, versions[title.Version] = title.Version, true
		}
		return len(versions) == 1 && version != previous
	}, startTimeout, serverPollInterval, "a version other than %q", previous)
	return version
}

// requireStatus requests files of version from all gateways. No URL may ever have a second body.
func (c *restoredCluster) requireStatus(expectedStatus int, version string, files ...string) {
	c.t.Helper()
	for _, file := range files {
		for _, gateway := range c.Gateways {
			urlPath, result := path.Join("/v1/titles", c.titleID, version, file), httpResult{Status: http.StatusServiceUnavailable}
			for deadline := time.Now().Add(startTimeout); result.Status == http.StatusServiceUnavailable && time.Now().Before(deadline); {
				result = sendRequest(c.t, http.MethodGet, gateway+urlPath, nil)
			}
			require.Equal(c.t, expectedStatus, result.Status, "%s: %.200q", urlPath, result.Body)
			if first, isKnown := c.bodyByPath[urlPath]; result.Status == http.StatusOK && isKnown {
				require.Equal(c.t, first, result.Body, urlPath)
			} else if result.Status == http.StatusOK {
				c.bodyByPath[urlPath] = result.Body
			}
		}
	}
}

// requireReuse requires that both versions serve files, with the same bytes.
func (c *restoredCluster) requireReuse(earlier, later string, files ...string) {
	c.t.Helper()
	for _, file := range files {
		c.requireStatus(http.StatusOK, later, file)
		c.requireStatus(http.StatusOK, earlier, file)
		directory := path.Join("/v1/titles", c.titleID)
		require.Equal(c.t, c.bodyByPath[path.Join(directory, earlier, file)], c.bodyByPath[path.Join(directory, later, file)], file)
	}
}

// formatFakeSegment keeps the segments so far apart that no look-ahead reaches the next one.
func formatFakeSegment(number int) string { return fmt.Sprintf("360p/%d.m4s", 100*number) }

func TestNoURLHasOtherBytesAfterAnySequenceOfRestores(t *testing.T) {
	t.Parallel()
	c := startRestoredCluster(t, "synthetic-1", buildFakeArguments()...)
	inAllBackups, inLaterBackup, inNoBackup := formatFakeSegment(0), formatFakeSegment(1), formatFakeSegment(2)
	original := c.waitForVersion("")
	c.requireStatus(http.StatusOK, original, inAllBackups)
	earlierBackup := c.takeBackup()
	c.requireStatus(http.StatusOK, original, inLaterBackup)
	laterBackup := c.takeBackup()
	c.requireStatus(http.StatusOK, original, inNoBackup)
	require.Equal(t, original, c.waitForVersion(""), "a restart must keep the URLs")

	c.restoreBackup(earlierBackup)
	first := c.waitForVersion(original)
	c.requireReuse(original, first, inAllBackups)
	c.requireStatus(http.StatusGone, original, inLaterBackup)
	c.requireStatus(http.StatusOK, first, inLaterBackup)
	backupOfRestore := c.takeBackup()
	c.requireStatus(http.StatusOK, first, inNoBackup)
	c.requireStatus(http.StatusGone, original, inLaterBackup, inNoBackup)

	previous := first
	for _, backup := range []string{earlierBackup, laterBackup} {
		c.restoreBackup(backup)
		previous = c.waitForVersion(previous)
		c.requireReuse(original, previous, inAllBackups)
		c.requireStatus(http.StatusOK, previous, inLaterBackup, inNoBackup)
		c.requireStatus(http.StatusGone, first, inAllBackups, inLaterBackup, inNoBackup)
		c.requireStatus(http.StatusGone, original, inNoBackup)
	}
	c.requireReuse(original, previous, inLaterBackup)

	c.restoreBackup(backupOfRestore)
	last := c.waitForVersion(previous)
	c.requireReuse(original, last, inAllBackups)
	c.requireReuse(first, last, inLaterBackup)
	c.requireStatus(http.StatusOK, last, inNoBackup)
	c.requireStatus(http.StatusGone, original, inLaterBackup, inNoBackup)
	c.requireStatus(http.StatusGone, first, inNoBackup)
	c.requireStatus(http.StatusGone, previous, inLaterBackup, inNoBackup)
}

// removeOriginMarkers removes the evidence of a copy, which a rollback of the file system does not leave.
func removeOriginMarkers(t *testing.T, dataDirectory string) {
	markers, _ := filepath.Glob(filepath.Join(dataDirectory, "store-*/consensus/origin-*"))
	require.Len(t, markers, len(storeNames))
	for _, marker := range markers {
		require.NoError(t, os.Remove(marker))
	}
}

func TestRunningClientReportsARollbackToAnAbandonedEpoch(t *testing.T) {
	t.Parallel()
	c := startRestoredCluster(t, "synthetic-1", buildFakeArguments()...)
	undone, original, firstBackup := formatFakeSegment(0), c.waitForVersion(""), c.takeBackup()
	c.restoreBackup(firstBackup)
	abandoned, snapshot := c.waitForVersion(original), c.takeBackup()
	removeOriginMarkers(t, snapshot)
	c.requireStatus(http.StatusOK, abandoned, undone)
	c.restoreBackup(firstBackup)
	previous := c.waitForVersion(abandoned)
	c.restoreBackup(snapshot)
	c.requireStatus(http.StatusOK, c.waitForVersion(previous), undone)
	c.requireStatus(http.StatusGone, abandoned, undone)
}

func TestEachEvidenceOfARestoreEndsTheEpoch(t *testing.T) {
	t.Parallel()
	allNodes := append([]string{"gateway-0", "gateway-1", "scheduler-0", "scheduler-1", "worker-0", "worker-1"}, storeNames...)
	for name, test := range map[string]struct {
		restartedNodes, storeArguments []string
		isSnapshot                     bool
	}{
		"copied files":   {restartedNodes: allNodes},
		"flag":           {restartedNodes: allNodes, isSnapshot: true, storeArguments: []string{"--restored"}},
		"running client": {restartedNodes: storeNames, isSnapshot: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRestoredCluster(t, "synthetic-1", buildFakeArguments()...)
			saved, undone, original := formatFakeSegment(0), formatFakeSegment(1), c.waitForVersion("")
			c.requireStatus(http.StatusOK, original, saved)
			backup := c.takeBackup()
			c.requireStatus(http.StatusOK, original, undone)
			c.restartNodes(test.restartedNodes, func() {
				if replaceStoreDirectories(t, c.DataDirectory, backup); test.isSnapshot {
					removeOriginMarkers(t, c.DataDirectory)
				}
			}, test.storeArguments...)
			restored := c.waitForVersion(original)
			c.requireReuse(original, restored, saved)
			c.requireStatus(http.StatusOK, restored, undone)
			c.requireStatus(http.StatusGone, original, undone)
			c.restartNodes(storeNames, func() {})
			c.requireStatus(http.StatusOK, restored, formatFakeSegment(2))
		})
	}
}

func TestAllKindsOfURLKeepTheirEpochInTheColdTier(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	// Keyframes every 3 s give the title aligned renditions.
	runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=640x360:r=10:d=9",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "30", filepath.Join(source, "film.mp4"))
	require.NoError(t, os.WriteFile(filepath.Join(source, "film.srt"), []byte("1\n00:00:00,000 --> 00:00:09,000\nText\n"), 0o600))
	require.NoError(t, os.Link(filepath.Join(source, "film.mp4"), filepath.Join(source, "later.mp4")))
	arguments := []string{source, "--worker-slots=2", "--original-digest-only", "--cold-tier", filepath.Join(t.TempDir(), "tier")}
	c := startRestoredCluster(t, "film.mp4", arguments...)
	later := &restoredCluster{Cluster: c.Cluster, t: t, titleID: "later.mp4", bodyByPath: c.bodyByPath}
	descriptions := []string{"360p/init.mp4", "original/init.mp4", "360p/playlist.m3u8"}
	saved := append([]string{"360p/0.m4s", "360p-aligned/0.m4s", "original/0.m4s", "subtitles-0/0.vtt"}, descriptions...)
	undone := []string{"360p/3.m4s", "360p-aligned/2.m4s", "original/2.m4s", "subtitles-0/2.vtt"}
	original := c.waitForVersion("")
	c.requireStatus(http.StatusOK, original, saved...)
	backup := c.takeBackup()
	c.requireStatus(http.StatusOK, original, undone...)
	laterOriginal := later.waitForVersion("")
	later.requireStatus(http.StatusOK, laterOriginal, descriptions...)

	c.restoreBackup(backup)
	restored := c.waitForVersion(original)
	c.requireStatus(http.StatusGone, original, undone...)
	later.requireStatus(http.StatusGone, laterOriginal, descriptions...)
	playlist := sendRequest(t, http.MethodGet, c.Gateways[0]+"/v1/titles/film.mp4/playlist.m3u8", nil).Body
	require.Equal(t, strings.Count(string(playlist), original), strings.Count(string(playlist), restored+"/"))
	laterRestored := later.waitForVersion(laterOriginal)
	checkURLs := func() {
		c.requireReuse(original, restored, saved...)
		c.requireStatus(http.StatusOK, restored, undone...)
		c.requireStatus(http.StatusGone, original, undone...)
		later.requireStatus(http.StatusOK, laterRestored, descriptions...)
		later.requireStatus(http.StatusGone, laterOriginal, descriptions...)
	}
	checkURLs()

	require.NoError(t, c.Stop())
	moveAllSegments(t, c.DataDirectory, arguments...)
	c.Cluster = startClusterIn(t, c.DataDirectory, append(arguments, "--gateways=2")...)
	later.Cluster = c.Cluster
	checkURLs()
	requireNoEncodes(t, c.Cluster)
}

func TestOnlyADeclaredRestoreOfRemovedNodesStopsTheLiveStore(t *testing.T) {
	t.Parallel()
	for _, isDeclared := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeclared=", isDeclared), func(t *testing.T) {
			t.Parallel()
			arguments, backup := buildFakeArguments("--restart=false"), t.TempDir()
			cluster := startCluster(t, append(arguments, "--stores=1")...)
			directory := filepath.Join(cluster.DataDirectory, "store-0")
			require.NoError(t, cluster.Stop())
			require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
			cluster = startClusterIn(t, cluster.DataDirectory, append(arguments, "--stores=2")...)
			runProgram(t, playheadPath, "store", "remove", "--data-dir", cluster.DataDirectory, "1")
			removed, err := cluster.FindNode("store-0")
			require.NoError(t, err)
			live, err := cluster.FindNode("store-1")
			require.NoError(t, err)
			require.NoError(t, cluster.StopNode(t.Context(), removed.Name, syscall.SIGKILL))
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))

			require.NoError(t, cluster.SignalNode(live.Name, syscall.SIGSTOP))
			argv := append(slices.Clone(removed.Argv), fmt.Sprint("--restored=", isDeclared))
			argv[slices.Index(argv, "--peers")+1] = "1=" + removed.Address
			startServer(t, newChildCommand(t, argv[0], argv[1:]...))
			waitUntilNodeIsReady(t, removed)
			require.NoError(t, cluster.SignalNode(live.Name, syscall.SIGCONT))

			winner, loser := live, removed
			if isDeclared {
				winner, loser = removed, live
			}
			require.Eventually(t, func() bool {
				_, err := localcluster.ScrapeMetrics(t.Context(), loser)
				return err != nil
			}, startTimeout, serverPollInterval, "the exit of %s", loser.Name)
			require.FileExists(t, filepath.Join(loser.DataDir, "consensus/abandoned"))
			require.NoFileExists(t, filepath.Join(winner.DataDir, "consensus/abandoned"))
			waitUntilNodeIsReady(t, winner)
		})
	}
}
