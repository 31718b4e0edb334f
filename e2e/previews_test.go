package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/framecode"
)

func TestPreviewsOfASealedTitleShowTheirFramesUntilAPurge(t *testing.T) {
	t.Parallel()
	source, plainPath, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "film.mkv"), filepath.Join(t.TempDir(), "archive.key")
	video := framecode.Video{Number: 7, SegmentCount: 20, CellPixels: 48, KeyframeInterval: 1750 * time.Millisecond}
	require.NoError(t, video.WriteFile(t.Context(), plainPath))
	runProgram(t, playheadPath, "keygen", keyPath)
	runProgram(t, playheadPath, "seal", "--identity", keyPath, plainPath, filepath.Join(source, "film.mkv.age"))
	const chapters = "WEBVTT\n\n00:00:01.000 --> 00:00:09.000\nQ&amp;A &lt;i&gt;\n\n"
	require.NoError(t, os.WriteFile(filepath.Join(source, "film.chapters.vtt"), []byte(chapters), 0o600))
	cluster := startCluster(t, source, "--identity", keyPath, "--encrypt-delivery")
	gateway := cluster.Gateways[0]
	title, err := (&client.Client{BaseURL: gateway}).GetTitle(t.Context(), "film.mkv.age")
	require.NoError(t, err)
	require.Empty(t, title.SubtitleTracks)
	require.Equal(t, chapters, string(sendRequest(t, http.MethodGet, gateway+title.ChaptersURL, nil).Body))

	var files, file []byte
	var instants []time.Duration
	var imageURL string
	addImage := func(url string, instant time.Duration) {
		result := sendRequest(t, http.MethodGet, url, nil)
		require.Equal(t, http.StatusOK, result.Status, string(result.Body))
		require.Contains(t, result.Header.Get("Cache-Control"), "private")
		file, files, instants = result.Body, append(files, result.Body...), append(instants, instant)
	}
	storyboard := string(sendRequest(t, http.MethodGet, gateway+title.StoryboardURL, nil).Body)
	for _, cue := range regexp.MustCompile(`00:00:([\d.]+) --> .*\n(.*)#xywh=0,0,320,160\n`).FindAllStringSubmatch(storyboard, -1) {
		seconds, _ := strconv.ParseFloat(cue[1], 64)
		imageURL = fmt.Sprintf("%s/v1/titles/%s/%s", gateway, title.ID, cue[2])
		addImage(imageURL, time.Duration(seconds*float64(time.Second)))
	}
	require.Len(t, instants, 23)
	addImage(gateway+strings.Replace(title.ThumbnailURLTemplate, "{time}", "20", 1), 11*video.KeyframeInterval)
	addImage(gateway+title.PosterURL, 2*video.KeyframeInterval)
	require.NoError(t, video.VerifyImages(t.Context(), files, instants))

	require.NoError(t, filepath.WalkDir(cluster.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		stored, _ := os.ReadFile(path) // A directory has no bytes.
		require.False(t, bytes.Contains(stored, file[:64]) || bytes.Contains(stored, []byte("Q\\u0026A")), path)
		return nil
	}))
	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, title.Name)
	require.Eventually(t, func() bool { return sendRequest(t, http.MethodGet, imageURL, nil).Status == http.StatusGone },
		5*time.Second, serverPollInterval)
}
