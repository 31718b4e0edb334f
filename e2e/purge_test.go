package e2e

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// rewindCommitIndex leaves a stopped node as if it had synced all its log entries, but had only learned
// of the commit of the first five: the creation, an election and three starts.
func rewindCommitIndex(t *testing.T, directory string) {
	t.Helper()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "index")))
	config := database.Config{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler)}
	log, err := raftlog.Open(config.Join("log"))
	require.NoError(t, err)
	hardState := log.GetMetadata().HardState
	hardState.Commit = 5
	require.NoError(t, log.Save(raftlog.Update{HardState: hardState}))
	require.NoError(t, log.Close())
}

func createLinkedSource(t *testing.T, names ...string) string {
	t.Helper()
	source := createFilmSource(t, 2*time.Second)
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o700))
		require.NoError(t, os.Link(filepath.Join(source, "film.mp4"), filepath.Join(source, name)))
	}
	return source
}

func TestPurgeAfterTheLossOfTwoDisksLetsTitlesPlayAgain(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		selection           string
		hasUnappliedEntries bool
	}{{"--unreadable", false}, {"synthetic-1", false}, {"--unreadable", true}, {"synthetic-1", true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, buildFakeArguments()...)
			directory := cluster.DataDirectory
			oldPath, _ := fetchCurrentSegment(t, cluster, "synthetic-1", 3)
			runProgram(t, playheadPath, "store", "wait", "--data-dir", directory)
			require.NoError(t, cluster.Stop())
			// Without the shards of the third node, the key record is destroyed wherever its copies were.
			for _, name := range []string{"store-0", "store-1", "store-2/shards"} {
				require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
			}
			if test.hasUnappliedEntries {
				rewindCommitIndex(t, filepath.Join(directory, "store-2", "consensus"))
			}
			cluster = startClusterIn(t, directory, buildFakeArguments()...)
			require.Contains(t, runProgram(t, playheadPath, "status", "--data-dir", directory), "playhead purge --unreadable")
			if !test.hasUnappliedEntries {
				require.Regexp(t, `Unreadable +[1-9]`, runFailingProgram(t, "verify", "--data-dir", directory))
			}
			require.Contains(t, runFailingProgram(t, "purge", "--data-dir", directory, "typo"), "mount their disks")

			require.Contains(t, runProgram(t, playheadPath, "purge", "--data-dir", directory, test.selection), "Purged 1 title version")
			newPath, _ := fetchCurrentSegment(t, cluster, "synthetic-1", 3)
			require.NotEqual(t, oldPath, newPath)
			require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, cluster.Gateways[0]+oldPath, nil).Status)
			runProgram(t, playheadPath, "store", "wait", "--data-dir", directory)
		})
	}
}

// requireNewURL checks that oldPath, a segment of synthetic-1 that the store lacks, answers 410 while the title plays.
func requireNewURL(t *testing.T, cluster *localcluster.Cluster, oldPath string) {
	t.Helper()
	fetchCurrentSegment(t, cluster, "synthetic-1", 0)
	require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, cluster.Gateways[0]+oldPath, nil).Status)
}

func TestLossOfMostDisksGivesNoURLASecondVersion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--restart=false")...)
	require.NoError(t, cluster.StopNode(t.Context(), "store-2", syscall.SIGKILL))
	path, body := fetchCurrentSegment(t, cluster, "synthetic-1", 0)
	restartStore(t, cluster, func() {
		for _, name := range storeNames[:2] {
			require.NoError(t, os.RemoveAll(filepath.Join(cluster.DataDirectory, name)))
		}
	})
	waitForStatusText(t, cluster, "purge --unreadable")
	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "--unreadable")
	// Until the gateway has reconnected to the store, it can serve the segment from its cache.
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(serverPollInterval) {
		currentPath, currentBody := fetchCurrentSegment(t, cluster, "synthetic-1", 0)
		if currentPath != path {
			break
		}
		require.Equal(t, body, currentBody)
		require.True(t, time.Now().Before(deadline), "the title still has the URL %s", path)
	}
	requireNewURL(t, cluster, path)
}

func TestLossOfMostDisksKeepsTheOriginalsWhoseDigestsSurvived(t *testing.T) {
	t.Parallel()
	source := createFilmSource(t, 6*time.Second)
	cluster := startCluster(t, source, "--restart=false", "--workers=1", "--original-digest-only")
	// The two remaining nodes then hold a copy of every object.
	require.NoError(t, cluster.StopNode(t.Context(), "store-0", syscall.SIGKILL))
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	fetchCurrentSegment(t, cluster, "film.mp4", 0)
	title, err := gateway.GetTitle(t.Context(), "film.mp4")
	require.NoError(t, err)
	path := strings.Replace(title.Original.SegmentURLTemplate, "{index}", "0", 1)
	expected := sendRequest(t, http.MethodGet, gateway.BaseURL+path, nil)
	require.Equal(t, http.StatusOK, expected.Status)
	restartStore(t, cluster, func() {
		for _, name := range storeNames[:2] {
			require.NoError(t, os.RemoveAll(filepath.Join(cluster.DataDirectory, name)))
		}
	})
	waitForStatusText(t, cluster, "purge --unreadable")
	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "--unreadable")
	require.NoError(t, cluster.Stop())

	// The new gateway has no cached segments.
	cluster = startClusterIn(t, cluster.DataDirectory, source, "--workers=1", "--original-digest-only")
	currentPath, _ := fetchCurrentSegment(t, cluster, "film.mp4", 0)
	require.NotContains(t, currentPath, title.Version)
	rebuilt := sendRequest(t, http.MethodGet, cluster.Gateways[0]+path, nil)
	require.Equal(t, http.StatusOK, rebuilt.Status, "%.200s", rebuilt.Body)
	require.Equal(t, expected.Body, rebuilt.Body)
	unbuiltPath := strings.Replace(title.Original.SegmentURLTemplate, "{index}", "1", 1)
	require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, cluster.Gateways[0]+unbuiltPath, nil).Status)
}

func TestSecondStoreGivesNoURLASecondVersion(t *testing.T) {
	t.Parallel()
	path, _ := fetchCurrentSegment(t, startCluster(t, buildFakeArguments()...), "synthetic-1", 0)
	requireNewURL(t, startCluster(t, buildFakeArguments()...), path)
}

func TestPurgeTakesADirectoryAndRejectsAMistypedName(t *testing.T) {
	t.Parallel()
	names := []string{"Physics 201/1.mp4", "Physics 201/week 2/2.mp4", "Physics 2010/1.mp4"}
	cluster := startCluster(t, createLinkedSource(t, names...), "--worker-slots=2")
	for _, name := range names {
		fetchCurrentSegment(t, cluster, name, 0)
	}
	// As in deploy/playhead.yaml, the store section sets a data-dir that is not that of a local cluster.
	file, err := launcher.ReadClusterFile(cluster.DataDirectory)
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "playhead.yaml")
	config := fmt.Sprintf("stores: [%q]\nstore: {data-dir: %q}", file.ListAddresses(launcher.RoleStore)[0], t.TempDir())
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	location := "--config=" + configPath
	runProgram(t, playheadPath, "store", "wait", location)

	require.Contains(t, runFailingProgram(t, "purge", location, "Physics 20"), `title or directory "Physics 20"`)
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--dry-run", "./Physics 201/"), "would purge 2 title")
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--unwatched-for=1h", "Physics 201"), "Purged 0 title")
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "Physics 201"), "Purged 2 title versions")
	require.Contains(t, runProgram(t, playheadPath, "purge", location, names[0]), "Purged 0 title", "a repetition is no error")
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "Physics 201"), "Purged 0 title", "nor for a directory")
}

func TestCommandsDoNotTakeAPathForTheIDOfAnotherTitle(t *testing.T) {
	t.Parallel()
	const ambiguous, decoded = "clip~2024.mp4", "clip 24.mp4"
	cluster := startCluster(t, createLinkedSource(t, ambiguous, decoded, "a b.mp4", "c~2024/1.mp4"), "--worker-slots=2")
	location := "--data-dir=" + cluster.DataDirectory
	decodedPath, _ := fetchCurrentSegment(t, cluster, decoded, 0)
	for _, command := range []string{"purge %s", "verify %s", "warm %s", "explain %s 0", "store retention --pin %s"} {
		arguments := append(strings.Fields(fmt.Sprintf(command, ambiguous)), location)
		require.Contains(t, runFailingProgram(t, arguments...), `also the ID of "clip 24.mp4"`)
	}
	file, err := launcher.ReadClusterFile(cluster.DataDirectory)
	require.NoError(t, err)
	require.Contains(t, runFailingProgram(t, "purge", "--stores", file.ListAddresses(launcher.RoleStore)[0], ambiguous), "add --ids")

	require.Contains(t, runProgram(t, playheadPath, "store", "retention", location, "--pin=c~2024"), `Pinned: "c~2024"`)
	runProgram(t, playheadPath, "warm", location, "./"+ambiguous, "a~20b.mp4")
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "./"+ambiguous, "a~20b.mp4"), "Purged 2 title versions")
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, cluster.Gateways[0]+decodedPath, nil).Status)
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--ids", ambiguous), "Purged 1 title version")
}

func TestPurgeOfUnwatchedTitlesKeepsPinnedOnes(t *testing.T) {
	t.Parallel()
	names := []string{"kept.mp4", "cafe\u0301/week 1/1.mp4", "cafe\u0301s/1.mp4"}
	cluster := startCluster(t, createLinkedSource(t, names...), "--restart=false", "--schedulers=1", "--worker-slots=2")
	location := "--data-dir=" + cluster.DataDirectory
	for _, name := range names {
		fetchCurrentSegment(t, cluster, name, 0)
	}
	runProgram(t, playheadPath, "store", "retention", location, "--pin=kept.mp4", "--pin=caf\u00e9")
	output, err := exec.CommandContext(t.Context(), playheadPath,
		"store", "retention", location, "--pin=film.mp4", "--pin=Film.mp4").CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), `the pin "Film.mp4" is no path`)
	require.NotRegexp(t, `the pin "(film|kept).mp4"`, string(output))
	for _, name := range []string{"gateway-0", "scheduler-0"} { // This ends their subscriptions.
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	runProgram(t, playheadPath, "purge", location, "--unwatched-for=1h")
	time.Sleep(1500 * time.Millisecond) // Watch times have a resolution of 1 s.
	require.Regexp(t, `s~2F1.mp4 .*s/1.mp4\nPurged 1 title`, runProgram(t, playheadPath, "purge", location, "--unwatched-for=1ms"))
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--unwatched-for=1ms", "kept.mp4"), "Purged 0 title")
	for _, condition := range []string{"--unwatched-for=0h", "--unwatched-for=1ns", "--segment-key="} {
		flag, _, _ := strings.Cut(condition, "=")
		require.Contains(t, runFailingProgram(t, "purge", location, condition, "kept.mp4"), flag+" is ")
	}
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "kept.mp4"), "Purged 1 title")
}

func TestPurgeCombinesASegmentKeyWithUnwatchedFor(t *testing.T) {
	t.Parallel()
	archive, keyFile := writeSampleArchive(t), filepath.Join(t.TempDir(), "segment.keys")
	keyID := strings.TrimSpace(runProgram(t, playheadPath, "keygen", "--kind", "segment", keyFile))
	cluster := startCluster(t, append(archive.getUpArguments(), "--segment-keys", keyFile, "--restart=false", "--schedulers=1")...)
	fetchCurrentSegment(t, cluster, "sealed.mp4.age", 0)
	arguments := []string{"purge", "--data-dir", cluster.DataDirectory, "--segment-key", keyID, "--dry-run", "--unwatched-for=1ms"}
	require.Contains(t, runProgram(t, playheadPath, arguments...), "would purge 0 title")
	for _, name := range []string{"gateway-0", "scheduler-0"} { // This ends their subscriptions.
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	require.Eventually(t, func() bool { return strings.Contains(runProgram(t, playheadPath, arguments...), "sealed.mp4.age") },
		startTimeout, serverPollInterval)
}

func TestPurgeOfADirectoryFailsWhileATitleHasNoRecordedName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, createLinkedSource(t, "course/1.mp4"), "--worker-slots=2")
	fetchCurrentSegment(t, cluster, "course/1.mp4", 0)
	file, err := launcher.ReadClusterFile(cluster.DataDirectory)
	require.NoError(t, err)
	store, err := storeclient.New(storeclient.Config{Addresses: file.ListAddresses(launcher.RoleStore)})
	require.NoError(t, err)
	defer store.Close()
	// Only a subscription tells the store the ID.
	unnamed := segment.NewTitleRef(segment.EncodeTitleID("course/2.mp4"), "revision", "profile", 0)
	_, _, err = store.Publish(t.Context(), unnamed.Key(segment.Track720p, 0), []byte("segment"), false)
	require.NoError(t, err)
	location := "--data-dir=" + cluster.DataDirectory
	require.Regexp(t, fmt.Sprintf(`Purged 1 title(?s:.*)hash %016x`, unnamed.TitleHash),
		runFailingProgram(t, "purge", location, "course"))
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "course/2.mp4"), "Purged 1 title")
	runProgram(t, playheadPath, "purge", location, "course")
}
