package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/localcluster"
)

const jobTitleCount = 3000

// runJobCommand returns the results that a command prints with --json, by name, and whether it has exited with 0.
func runJobCommand(t *testing.T, arguments ...string) (results map[string]client.JobResult, isSuccess bool) {
	command := exec.CommandContext(t.Context(), playheadPath, append(arguments, "--json")...)
	command.Stderr = t.Output()
	output, err := command.Output()
	results = map[string]client.JobResult{}
	for line := range strings.Lines(string(output)) {
		var result client.JobResult
		require.NoError(t, json.Unmarshal([]byte(line), &result))
		require.NotContains(t, results, result.Name)
		results[result.Name] = result
	}
	return results, err == nil
}

func listStatuses(results map[string]client.JobResult) map[string]string {
	statuses := map[string]string{}
	for name, result := range results {
		statuses[name] = result.Status
	}
	return statuses
}

func TestJobsContinuePastDamagedTitlesAndListThem(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	require.NoError(t, os.MkdirAll(archive.getPath("term/disk"), 0o700))
	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile, "--chunk-size", "256KiB",
		archive.getPath("clear.mp4"), archive.getPath("term/gap.playhead"))
	chunks, err := filepath.Glob(archive.getPath("term/gap/*"))
	require.NoError(t, err)
	lostChunk, hiddenChunk := chunks[len(chunks)/2], filepath.Join(t.TempDir(), "chunk")
	require.NoError(t, os.Rename(lostChunk, hiddenChunk))
	require.NoError(t, os.WriteFile(archive.getPath("term/notes.mp4"), []byte("not video"), 0o600))
	cluster := startCluster(t, append(archive.getUpArguments(), "--workers=2")...)
	location, gateway := "--data-dir="+cluster.DataDirectory, &client.Client{BaseURL: cluster.Gateways[0]}

	results, isSuccess := runJobCommand(t, "index", location, ".", "missing.mp4")
	require.False(t, isSuccess)
	require.Equal(t, map[string]string{
		"clear.mp4": "ok", "sealed.mp4.age": "ok", "term/gap.playhead": "damaged", "term/notes.mp4": "unsupported",
		"term/disk": "failed", "missing.mp4": "failed",
	}, listStatuses(results))
	require.Contains(t, results["term/disk"].Detail, "not mounted")
	require.Contains(t, results["term/gap.playhead"].Detail, filepath.Base(lostChunk))
	require.True(t, results["sealed.mp4.age"].HasOriginal)
	listDamagedNames := func() (names []string) {
		status, err := gateway.GetStatus(t.Context())
		require.NoError(t, err)
		for _, title := range status.DamagedTitles {
			names = append(names, title.Name)
		}
		return names
	}
	require.Equal(t, []string{"term/gap.playhead"}, listDamagedNames())
	require.Regexp(t, `DAMAGED TITLE +CAUSE\nterm/gap.playhead +chunk`, runProgram(t, playheadPath, "status", location))

	require.NoError(t, os.Rename(hiddenChunk, lostChunk))
	results, isSuccess = runJobCommand(t, "index", location, "term", "--exclude=term/disk", "--exclude=*/notes.*")
	require.Equal(t, map[string]string{"term/gap.playhead": "ok"}, listStatuses(results))
	require.True(t, isSuccess)
	require.Empty(t, listDamagedNames())

	results, isSuccess = runJobCommand(t, "warm", location, ".", "--exclude=term/disk", "--without-original")
	require.True(t, isSuccess)
	require.Equal(t, []string{"skipped", "skipped"}, []string{results["clear.mp4"].Status, results["term/notes.mp4"].Status})
	runProgram(t, playheadPath, "purge", location, "term", "--dry-run")
}

func TestWarmEncodesOnlyTheRenditionsOfTheDefaultPlaylist(t *testing.T) {
	t.Parallel()
	gateway := &client.Client{BaseURL: startOperatorCluster(t, "--fake-originals").Gateways[0]}
	runProgram(t, playheadPath, "warm", "--gateway", gateway.BaseURL, "--to=4", "synthetic-1")
	playlist := string(sendRequest(t, "GET", gateway.BaseURL+"/v1/titles/synthetic-1/playlist.m3u8", nil).Body)
	require.NotContains(t, playlist, "1080p")
	timeline, err := gateway.GetTimeline(t.Context(), "synthetic-1")
	require.NoError(t, err)
	for _, track := range timeline.Tracks {
		require.Equal(t, strings.Contains(playlist, track.Name), len(track.Ready) > 0, track.Name)
	}
}

func TestInterruptCancelsTheJobOfWarmButNotThatOfJobsWait(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t)
	location, gateway := "--data-dir="+cluster.DataDirectory, &client.Client{BaseURL: cluster.Gateways[0]}
	id := strings.TrimSpace(runProgram(t, playheadPath, "warm", location, "synthetic-1", "--detach"))
	for _, arguments := range [][]string{{"jobs", "wait", id}, {"warm", "synthetic-2"}} {
		command := exec.CommandContext(t.Context(), playheadPath, append(arguments, location)...)
		output, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, command.Process.Signal(syscall.SIGINT))
		require.Error(t, command.Wait())
	}
	require.Regexp(t, `warm +cancelled .* synthetic-2\n`+id+` +warm +running .* synthetic-1\n`,
		runProgram(t, playheadPath, "jobs", location))
	require.Contains(t, runProgram(t, playheadPath, "jobs", "cancel", id, location), "is cancelled")
	require.Contains(t, runFailingProgram(t, "jobs", "wait", id, location), "is cancelled")
	require.Eventually(t, func() bool {
		status, err := gateway.GetStatus(t.Context())
		return err == nil && status.BusySlots == 0
	}, startTimeout, serverPollInterval)
	runProgram(t, playheadPath, "jobs", "cancel", id, location, "--erase")
	require.Contains(t, runFailingProgram(t, "jobs", "wait", id, location), "job_not_found")
}

func restartNodes(t *testing.T, cluster *localcluster.Cluster, whileDown func(), names ...string) {
	for _, name := range names {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	whileDown()
	for _, name := range names {
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
}

func TestIndexJobReportsEachTitleOnceThroughFailuresOfEveryRole(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--gateways=2", "--restart=false", "--fake-cost=2s", "--fake-slow-ratio=0.1")
	gateway := &client.Client{BaseURL: cluster.Gateways[0], FallbackURLs: cluster.Gateways[1:]}
	request := client.JobRequest{Kind: client.JobIndex}
	for number := range jobTitleCount {
		request.Titles = append(request.Titles, fake.FormatTitleID(number))
	}
	job, err := gateway.CreateJob(t.Context(), request)
	require.NoError(t, err)
	resultCount := 0
	waitForProgress := func() {
		require.Eventually(t, func() bool {
			page, err := gateway.GetJob(t.Context(), job.ID, fmt.Sprint(resultCount))
			if err != nil || page.ResultCount == resultCount {
				return false
			}
			resultCount = page.ResultCount
			return true
		}, time.Minute, serverPollInterval)
	}
	waitForProgress()
	restartNodes(t, cluster, waitForProgress, "worker-0", "scheduler-0", "store-1", "gateway-0")
	require.Less(t, resultCount, jobTitleCount)
	restartNodes(t, cluster, func() {},
		"gateway-0", "gateway-1", "worker-0", "worker-1", "scheduler-0", "scheduler-1", "store-0", "store-1", "store-2")
	waitForProgress()

	results, isSuccess := runJobCommand(t, "jobs", "wait", job.ID, "--gateway", cluster.Gateways[1])
	require.True(t, isSuccess)
	require.Len(t, results, jobTitleCount)
	slowCount := 0
	for _, id := range request.Titles {
		require.Equal(t, client.ResultOK, results[id].Status)
		if results[id].IsSlow {
			slowCount++
		}
	}
	require.Positive(t, slowCount)
	require.Less(t, slowCount, jobTitleCount)
}
