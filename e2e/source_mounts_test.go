package e2e

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// statusRefreshTime is the time after which a request makes a gateway ask the source again.
const statusRefreshTime = 10500 * time.Millisecond

// mountNamespace runs shell commands and a cluster in a private user, mount and UTS namespace.
type mountNamespace struct {
	*testing.T
	directory, enterCommand string
	cluster                 *localcluster.Cluster
}

func newMountNamespace(t *testing.T) *mountNamespace {
	holder := exec.CommandContext(t.Context(), "unshare", "-rmu", "sh", "-c", "echo; exec sleep 3600")
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() })
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		skipOutsideCI(t, "the test needs user and mount namespaces: %v", err)
	}
	n := &mountNamespace{T: t, directory: t.TempDir()}
	n.enterCommand = fmt.Sprintf("nsenter -t %d -U -m -u --preserve-credentials", holder.Process.Pid)
	wrapper := fmt.Sprintf("#!/bin/sh\nexec %s %q \"$@\"\n", n.enterCommand, playheadPath)
	// A child process writes the file, so that no concurrent fork inherits a descriptor that would cause ETXTBSY.
	runProgram(t, "sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, filepath.Join(n.directory, "playhead"), wrapper)
	runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "color=s=160x96:r=25:d=4",
		filepath.Join(n.directory, "film.mp4"))
	return n
}

func (n *mountNamespace) runScript(script string) {
	n.Helper()
	runProgram(n.T, "sh", "-c", n.enterCommand+` sh -ec 'cd "$0"; eval "$1"' "$0" "$1"`, n.directory, script)
}

// startScript is runScript, but keeps the descriptors of the script open until the test ends.
func (n *mountNamespace) startScript(script string) {
	command := exec.CommandContext(n.Context(), "sh", "-c",
		"exec "+n.enterCommand+` sh -ec 'cd "$0"; eval "$1"; echo; exec sleep 3600' "$0" "$1"`, n.directory, script)
	output, err := command.StdoutPipe()
	require.NoError(n, err)
	require.NoError(n, command.Start())
	n.Cleanup(func() { _ = command.Wait() })
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(n, err, script)
}

func (n *mountNamespace) restartCluster(upArguments ...string) {
	if n.cluster != nil {
		require.NoError(n, n.cluster.Stop())
	}
	ctx, cancel := context.WithTimeout(n.Context(), startTimeout)
	defer cancel()
	arguments := []string{filepath.Join(n.directory, "archive"), "--workers=1", "--worker-slots=1", "--restart=false"}
	cluster, err := localcluster.Start(ctx, filepath.Join(n.directory, "playhead"), filepath.Join(n.directory, "data"),
		append(arguments, upArguments...)...)
	require.NoError(n, err)
	cluster.StartPrefix = strings.Fields(n.enterCommand)
	n.cluster = cluster
	n.Cleanup(func() { _ = cluster.Stop() })
}

// requireStatuses requests each path until the gateway is not busy.
func (n *mountNamespace) requireStatuses(paths []string, expected int, state string) {
	n.Helper()
	for _, path := range paths {
		var result httpResult
		require.Eventually(n, func() bool {
			result = sendRequest(n, http.MethodGet, n.cluster.Gateways[0]+path, nil)
			return result.Status != http.StatusServiceUnavailable
		}, startTimeout, serverPollInterval)
		require.Equal(n, expected, result.Status, "%s: %s: %.200s", state, path, result.Body)
	}
}

func TestUnmountedDiskIsNoDeletion(t *testing.T) {
	t.Parallel()
	const mountDisks = `for name in readme used nested removed .linked swapped; do
		mkdir -p archive/$name; mount --bind disks/$name archive/$name; done`
	n := newMountNamespace(t)
	n.runScript(`mkdir archive root disks other; touch archive/README; mount --bind root archive
		for name in readme used nested removed .linked swapped; do
			mkdir -p archive/$name disks/$name/week; cp film.mp4 disks/$name/week; done
		touch archive/readme/README archive/used/file other/file; rm archive/used/file; mkdir -p archive/nested/week/old
		ln -s .linked/week/film.mp4 archive/link.mp4; cp film.mp4 archive; ` + mountDisks)
	n.restartCluster()
	var paths []string
	for _, name := range []string{
		"film.mp4", "link.mp4", "readme/week/film.mp4", "used/week/film.mp4", "nested/week/film.mp4", "removed/week/film.mp4",
		"swapped/week/film.mp4",
	} {
		title, err := (&client.Client{BaseURL: n.cluster.Gateways[0]}).GetTitle(t.Context(), segment.EncodeTitleID(name))
		require.NoError(t, err)
		paths = append(paths, title.Renditions[0].FormatSegmentURL(0), "/v1/titles/"+title.ID)
	}
	n.requireStatuses(paths, http.StatusOK, "mounted")

	n.runScript(`for name in readme used nested removed .linked swapped; do umount archive/$name; done
		rmdir archive/removed; mount --bind other archive/swapped`)
	for _, delay := range []time.Duration{statusRefreshTime, time.Second} {
		time.Sleep(delay)
		n.requireStatuses(paths, http.StatusOK, "unmounted")
	}
	n.restartCluster()
	n.requireStatuses(paths, http.StatusOK, "unmounted at the start")
	n.requireStatuses([]string{"/v1/titles/readme~2Funknown.mp4"}, http.StatusNotFound, "never stored")
	n.runScript("umount archive/swapped archive")
	n.restartCluster()
	n.requireStatuses(paths, http.StatusOK, "source directory unmounted")

	n.runScript("mount --bind root archive; " + mountDisks + "; rm -r disks/*/week root/link.mp4 root/film.mp4")
	n.restartCluster()
	n.requireStatuses(paths, http.StatusNotFound, "deleted")
}

func TestDiskOfAFormerHostNameHidesNoDeletion(t *testing.T) {
	t.Parallel()
	n, paths := newMountNamespace(t), []string{"/v1/titles/film.mp4"}
	n.runScript("mkdir archive first second; cp -p film.mp4 first; cp -p film.mp4 second; touch second/README")
	for _, name := range []string{"first", "second"} {
		n.runScript(fmt.Sprintf("hostname %[1]s; mount --bind %[1]s archive", name))
		n.restartCluster()
		n.requireStatuses(paths, http.StatusOK, name)
		time.Sleep(2 * time.Second) // The gateway records the mounts in the background.
	}
	n.runScript("hostname third; rm second/film.mp4")
	n.restartCluster()
	n.requireStatuses(paths, http.StatusNotFound, "deleted")
}

func TestGatewayThatStartsWithoutARecordedMountReportsIt(t *testing.T) {
	t.Parallel()
	n := newMountNamespace(t)
	n.runScript(fmt.Sprintf(`mkdir -p archive/disk archive/new disk manifests manifest-disk; cp film.mp4 disk
		%[1]q keygen key; %[1]q seal -i key film.mp4 archive/film.playhead; mv archive/film.playhead manifest-disk
		mount --bind disk archive/disk; mount --bind manifest-disk manifests`, playheadPath))
	arguments := []string{"--identity", filepath.Join(n.directory, "key"), "--manifests", filepath.Join(n.directory, "manifests")}
	n.restartCluster(arguments...)
	for _, id := range []string{"film.playhead", segment.EncodeTitleID("disk/film.mp4")} {
		n.requireStatuses([]string{"/v1/titles/" + id}, http.StatusOK, "mounted")
		n.waitForMountRecords(n.cluster.Gateways[0], id, 1)
	}
	require.NoError(t, n.cluster.Stop())
	n.cluster = nil
	n.runScript("umount archive/disk manifests")
	n.restartCluster(arguments...)
	waitForStatusText(t, n.cluster, "since its file system was unmounted")
	n.runScript("mount --bind manifest-disk manifests")
	n.requireStatuses([]string{"/v1/titles?listing_id=2&directory=disk/"}, http.StatusBadGateway, "unmounted")
	n.requireStatuses([]string{"/v1/titles?listing_id=2&directory=new/"}, http.StatusOK, "empty")
}

// restartWithoutQuorum restarts the gateway beside a store that serves reads and cannot commit. It calls changeSource meanwhile.
func restartWithoutQuorum(t *testing.T, cluster *localcluster.Cluster, changeSource func()) {
	for _, name := range append([]string{"gateway-0"}, storeNames...) {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	changeSource()
	for _, name := range append([]string{"gateway-0"}, storeNames[:2]...) {
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
}

func waitForNotFound(t *testing.T, url string) {
	t.Helper()
	require.Eventually(t, func() bool {
		response, err := http.Head(url)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusNotFound
	}, changeTimeout, serverPollInterval, "HEAD %s: expected status 404", url)
}

func TestDeletionShowsWhileTheStoreCannotCommit(t *testing.T) {
	t.Parallel()
	source := createFilmSource(t, 4*time.Second)
	require.NoError(t, os.WriteFile(filepath.Join(source, "README"), nil, 0o600))
	cluster := startCluster(t, source, "--restart=false", "--worker-slots=1")
	path, _ := fetchCurrentSegment(t, cluster, "film.mp4", 0)
	restartWithoutQuorum(t, cluster, func() { require.NoError(t, os.Remove(filepath.Join(source, "film.mp4"))) })
	waitForNotFound(t, cluster.Gateways[0]+path)
}

func TestDeletionShowsForAReplacedVersionWhileTheStoreCannotCommit(t *testing.T) {
	t.Parallel()
	const id = "first~2Ffilm.mp4"
	n := newMountNamespace(t)
	paths := n.playTitlesOfTwoDisks()
	n.runScript("ffmpeg -nostdin -y -v error -i film.mp4 -t 2 first/film.mp4")
	n.restartCluster()
	cluster := n.cluster
	waitForTrackEntries(t, cluster, cluster.Gateways[0], id, segment.TrackReplacements, 1)
	// A later commit makes the nodes sync a commit index that covers the marker.
	n.runScript("cp film.mp4 archive")
	n.requireStatuses([]string{"/v1/titles/film.mp4"}, http.StatusOK, "added")
	restartWithoutQuorum(t, cluster, func() { n.runScript("rm first/film.mp4; umount -l archive/second") })

	waitForNotFound(t, cluster.Gateways[0]+paths[0])
	n.runScript("touch archive/second/README")
	n.requireStatuses([]string{paths[1], paths[1]}, http.StatusOK, "unmounted")
}

// playTitlesOfTwoDisks returns the paths of a ready segment of archive/first/film.mp4, and of one of archive/second/film.mp4.
func (n *mountNamespace) playTitlesOfTwoDisks(upArguments ...string) (paths []string) {
	n.runScript(`for name in first second; do
		mkdir -p $name archive/$name; cp -p film.mp4 $name; touch $name/README; mount --bind $name archive/$name; done`)
	n.restartCluster(upArguments...)
	for _, id := range []string{"first~2Ffilm.mp4", "second~2Ffilm.mp4"} {
		n.requireStatuses([]string{"/v1/titles/" + id}, http.StatusOK, "mounted")
		title, err := (&client.Client{BaseURL: n.cluster.Gateways[0]}).GetTitle(n.Context(), id)
		require.NoError(n, err)
		paths = append(paths, title.Renditions[0].FormatSegmentURL(0))
		n.waitForMountRecords(n.cluster.Gateways[0], id, 1)
	}
	n.requireStatuses(paths, http.StatusOK, "mounted")
	return paths
}

// waitForMountRecords requests title id until the store has recordCount records of its mounts.
func (n *mountNamespace) waitForMountRecords(gatewayURL, id string, recordCount int) {
	waitForTrackEntries(n.T, n.cluster, gatewayURL, id, segment.TrackMounts, recordCount)
}

// waitForTrackEntries requests title id until the store has minCount entries in track.
func waitForTrackEntries(t *testing.T, cluster *localcluster.Cluster, gatewayURL, id string, track segment.Track, minCount int) {
	config := storeclient.Config{Logger: slog.New(slog.DiscardHandler)}
	for _, name := range storeNames {
		node, err := cluster.FindNode(name)
		require.NoError(t, err)
		config.Addresses = append(config.Addresses, node.Address)
	}
	store, err := storeclient.New(config)
	require.NoError(t, err)
	defer store.Close()
	require.Eventually(t, func() bool {
		sendRequest(t, http.MethodGet, gatewayURL+"/v1/titles/"+id, nil)
		entries, _ := store.ListEntries(t.Context(), id)
		entries = slices.DeleteFunc(entries, func(entry model.Entry) bool { return entry.Key.Track != track })
		return len(entries) >= minCount
	}, startTimeout, serverPollInterval)
}

func TestHungDiskIsReportedAndHidesNoDeletionOnAnother(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "-r", "sh", "-c", ": <>/dev/fuse").Run(); err != nil {
		skipOutsideCI(t, "the test needs /dev/fuse: %v", err)
	}
	n := newMountNamespace(t)
	paths := n.playTitlesOfTwoDisks()
	// Nothing reads the FUSE device, so every call blocks until this process ends.
	n.startScript(`exec 3<>/dev/fuse; mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung archive/second`)
	n.runScript("rm first/film.mp4")
	waitForNotFound(t, n.cluster.Gateways[0]+paths[0])
	require.Eventually(t, func() bool {
		status, err := (&client.Client{BaseURL: n.cluster.Gateways[0]}).GetStatus(t.Context())
		return sendRequest(t, http.MethodGet, n.cluster.Gateways[0]+paths[1], nil).Status == http.StatusOK && err == nil &&
			strings.Contains(fmt.Sprint(status.Faults), `gateway-0: the source does not answer reads of "second/film.mp4"`)
	}, startTimeout, serverPollInterval)
}

func TestDeletionFromAReplacedDiskShowsWhileTheStoreCannotCommit(t *testing.T) {
	t.Parallel()
	n := newMountNamespace(t)
	paths := n.playTitlesOfTwoDisks()
	n.runScript("cp -a first replacement; umount -l archive/first; mount --bind replacement archive/first")
	n.restartCluster()
	n.waitForMountRecords(n.cluster.Gateways[0], "first~2Ffilm.mp4", 2)
	// A later commit makes the nodes sync a commit index that covers the record.
	n.runScript("cp film.mp4 archive")
	n.requireStatuses([]string{"/v1/titles/film.mp4"}, http.StatusOK, "added")
	restartWithoutQuorum(t, n.cluster, func() { n.runScript("rm replacement/film.mp4; umount -l archive/second") })
	waitForNotFound(t, n.cluster.Gateways[0]+paths[0])
	n.runScript("touch archive/second/README")
	n.requireStatuses([]string{paths[1], paths[1]}, http.StatusOK, "unmounted")
}

func TestDeletionShowsOnAGatewayThatSawOnlyTheReplacedDisk(t *testing.T) {
	t.Parallel()
	n := newMountNamespace(t)
	paths := n.playTitlesOfTwoDisks("--gateways", "2")
	n.runScript("cp -a first replacement; umount -l archive/first; mount --bind replacement archive/first")
	n.waitForMountRecords(n.cluster.Gateways[1], "first~2Ffilm.mp4", 2)
	n.runScript("rm replacement/film.mp4")
	waitForNotFound(t, n.cluster.Gateways[0]+paths[0])
}
