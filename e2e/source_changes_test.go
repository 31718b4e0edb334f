package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

// changeTimeout is the promised time within which a change of the source shows.
const changeTimeout = time.Minute

// writeWithFixedTime overwrites the file at path, and gives it the same modification time on each call.
func writeWithFixedTime(t *testing.T, path string, data []byte) {
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
}

func (p solidPlayback) waitForStatus(index, expected int) {
	p.Helper()
	url := p.gatewayURL + p.title.Renditions[0].FormatSegmentURL(index)
	hasStatus := func() bool { return sendRequest(p, http.MethodGet, url, nil).Status == expected }
	require.Eventually(p, hasStatus, changeTimeout, serverPollInterval)
}

func TestEditThatKeepsTheRevisionGivesANewVersion(t *testing.T) {
	t.Parallel()
	const black, white = 0, 255
	directory, copied, dataDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	original := createSolidVideo(t, "black")
	edited := slices.Clone(original)
	start, end := len(original)/10, len(original)*9/10
	copy(edited[start:end], createSolidVideo(t, "white")[start:end])
	writeWithFixedTime(t, filepath.Join(directory, solidTitle), original)
	cluster := startClusterIn(t, dataDirectory, directory, "--worker-slots", "1")
	old := startSolidPlayback(t, cluster.Gateways[0])
	stored := old.fetchSegment(20)
	require.NoError(t, os.Chmod(filepath.Join(directory, solidTitle), 0o640))
	old.requireBrightness(black, old.fetchSegment(21))

	require.NoError(t, cluster.Stop())
	path := filepath.Join(copied, solidTitle)
	writeWithFixedTime(t, path, original)
	old.gatewayURL = startClusterIn(t, dataDirectory, copied, "--worker-slots", "1").Gateways[0]
	old.requireBrightness(black, old.fetchSegment(22))

	writeWithFixedTime(t, path, edited)
	require.Equal(t, http.StatusGone, old.fetchSegment(23).Status)
	require.Equal(t, stored.Body, old.fetchSegment(20).Body)
	current := startSolidPlayback(t, old.gatewayURL)
	current.requireBrightness(white, current.fetchSegment(20))

	// No encode follows this edit of one byte of segment 20, so the gateway must find it.
	edited[len(edited)*41/120]++
	writeWithFixedTime(t, path, edited)
	require.Eventually(t, func() bool { return startSolidPlayback(t, old.gatewayURL).title.Version != current.title.Version },
		changeTimeout, serverPollInterval)
}

func TestDeletedTitleIsWithdrawnAndUnmountedTitlePlays(t *testing.T) {
	t.Parallel()
	mountPoint, disk, dataDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	path, video := filepath.Join(mountPoint, solidTitle), createSolidVideo(t, "black")
	writeWithFixedTime(t, path, video)
	cluster := startClusterIn(t, dataDirectory, mountPoint, "--worker-slots", "1")
	playback := startSolidPlayback(t, cluster.Gateways[0])
	first := playback.fetchSegment(0)
	restartUnmounted := func() {
		require.NoError(t, cluster.Stop())
		require.NoError(t, os.RemoveAll(disk))
		require.NoError(t, os.Rename(mountPoint, disk))
		require.NoError(t, os.Mkdir(mountPoint, 0o700))
		cluster = startClusterIn(t, dataDirectory, mountPoint, "--worker-slots", "1")
		playback.gatewayURL = cluster.Gateways[0]
	}
	mountDisk := func() {
		require.NoError(t, os.Remove(mountPoint))
		require.NoError(t, os.Rename(disk, mountPoint))
	}

	restartUnmounted()
	require.Equal(t, playback.title, startSolidPlayback(t, playback.gatewayURL).title)
	require.Equal(t, first.Body, playback.fetchSegment(0).Body)
	require.Equal(t, http.StatusBadGateway, playback.fetchSegment(1).Status)
	mountDisk()
	playback.requireBrightness(0, playback.fetchSegment(1, http.StatusBadGateway))

	require.NoError(t, os.Remove(path))
	playback.waitForStatus(0, http.StatusNotFound)
	restartUnmounted()
	rendition := playback.title.Renditions[0]
	for _, url := range []string{playback.title.PlaylistURL, rendition.InitURL, rendition.FormatSegmentURL(0)} {
		require.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, playback.gatewayURL+url, nil).Status, url)
	}
	mountDisk()
	writeWithFixedTime(t, path, video)
	playback.waitForStatus(0, http.StatusOK)
	returned := playback.fetchSegment(0)
	require.Equal(t, first.Body, returned.Body)
	require.Empty(t, returned.Header.Get("Server-Timing"))
}

func TestSidecarChangesShowWithoutANewVersion(t *testing.T) {
	t.Parallel()
	directory := createFilmSource(t, 4*time.Second)
	writeSidecar := func(language, text string) {
		path := filepath.Join(directory, "film."+language+".srt")
		writeWithFixedTime(t, path, fmt.Appendf(nil, "1\n00:00:00,500 --> 00:00:01,500\n%s\n", text))
	}
	writeSidecar("it", "prima")
	gateway := &client.Client{BaseURL: startCluster(t, directory, "--worker-slots", "2").Gateways[0]}
	// waitForCues returns the title once it has exactly the expected text for each language.
	waitForCues := func(expected map[string]string) (title *client.Title) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			var err error
			title, err = gateway.GetTitle(t.Context(), "film.mp4")
			require.NoError(attempt, err)
			require.Len(attempt, title.SubtitleTracks, len(expected))
			playlist := sendRequest(t, http.MethodGet, gateway.BaseURL+title.PlaylistURL, nil).Body
			for _, track := range title.SubtitleTracks {
				url := track.FormatSegmentURL(0)
				require.Contains(attempt, string(sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil).Body), expected[track.Language])
				require.Contains(attempt, string(playlist), filepath.Dir(url)[len("/v1/titles/film.mp4/"):])
				_, err = gateway.PutDemand(t.Context(), "viewer", client.Demand{Title: title.ID, Rendition: "360p", Subtitles: track.Name})
				require.NoError(attempt, err)
			}
		}, changeTimeout, serverPollInterval)
		return title
	}
	first := waitForCues(map[string]string{"it": "prima"})
	writeSidecar("it", "dopo!")
	writeSidecar("de", "neu")
	require.Equal(t, first.Renditions, waitForCues(map[string]string{"it": "dopo!", "de": "neu"}).Renditions)
	require.NoError(t, os.Remove(filepath.Join(directory, "film.it.srt")))
	require.NoError(t, os.Remove(filepath.Join(directory, "film.de.srt")))
	require.Equal(t, first.Renditions, waitForCues(nil).Renditions)
	old := sendRequest(t, http.MethodGet, gateway.BaseURL+first.SubtitleTracks[0].FormatSegmentURL(0), nil)
	require.True(t, bytes.Contains(old.Body, []byte("prima")), "the bytes of a URL changed")
}

func TestPlainVersionOfAnEncryptedTitleIsGoneOrCurrent(t *testing.T) {
	t.Parallel()
	directory, identityFile := t.TempDir(), filepath.Join(t.TempDir(), "key")
	path, video := filepath.Join(directory, solidTitle), createSolidVideo(t, "black")
	writeWithFixedTime(t, path, video)
	runProgram(t, playheadPath, "keygen", identityFile)
	cluster := startCluster(t, directory, "--identity", identityFile, "--worker-slots", "1")
	plain := startSolidPlayback(t, cluster.Gateways[0])
	first := plain.fetchSegment(0)
	runProgram(t, playheadPath, "seal", "--force", "--identity", identityFile, path, path)
	plain.waitForStatus(0, http.StatusGone)
	writeWithFixedTime(t, path, video)
	require.Equal(t, first.Body, plain.fetchSegment(0).Body)
}
