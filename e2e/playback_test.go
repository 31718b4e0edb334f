package e2e

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
)

const encodesStartedMetric = "playhead_encodes_started_total"

// sampleArchive is a source directory with clear.mp4 and its encrypted copy, sealed.mp4.age.
type sampleArchive struct {
	directory, identityFile string
}

func writeSampleArchive(t *testing.T) sampleArchive {
	archive := sampleArchive{directory: t.TempDir(), identityFile: filepath.Join(t.TempDir(), "source.key")}
	writeSampleVideo(t, archive.getPath("clear.mp4"), 15*time.Second)
	runProgram(t, playheadPath, "keygen", archive.identityFile)
	archive.sealCopy(t, archive.identityFile, "sealed.mp4.age")
	return archive
}

func (a sampleArchive) getPath(name string) string { return filepath.Join(a.directory, name) }

func (a sampleArchive) sealCopy(t *testing.T, identityFile, name string) {
	runProgram(t, playheadPath, "seal", "--identity", identityFile, a.getPath("clear.mp4"), a.getPath(name))
}

func (a sampleArchive) getUpArguments() []string {
	return []string{a.directory, "--identity", a.identityFile, "--worker-slots", "2"}
}

// fetchTitle returns the body of every video and audio segment of a title, by URL.
func fetchTitle(t *testing.T, gateway *client.Client, id string) (map[string][]byte, error) {
	title, err := gateway.GetTitle(t.Context(), id)
	if err != nil {
		return nil, err
	}
	bodies := map[string][]byte{}
	for _, track := range slices.Concat(title.Renditions, title.AudioTracks) {
		for offset := range track.SegmentCount {
			url := track.FormatSegmentURL((offset + track.SegmentCount/2) % track.SegmentCount)
			segment, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: url})
			if err != nil {
				return nil, err
			}
			bodies[url] = segment.Data
		}
	}
	return bodies, nil
}

func isStoredInClear(t *testing.T, dataDirectory string, body []byte) (isFound bool) {
	excerpt := body[len(body)/4:][:32]
	require.NoError(t, filepath.WalkDir(dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(content, excerpt)
		return err
	}))
	return isFound
}

func TestRestartKeepsSegmentsAndOnlyClearTitlesReachDiskInClear(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	for id, isClear := range map[string]bool{"clear.mp4": true, "sealed.mp4.age": false} {
		t.Run(id, func(t *testing.T) {
			cluster := startCluster(t, archive.getUpArguments()...)
			before, err := fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, id)
			require.NoError(t, err)
			require.Len(t, before, 16)
			require.NoError(t, cluster.Stop())
			for url, body := range before {
				if strings.HasSuffix(url, "/3.m4s") {
					require.Equal(t, isClear, isStoredInClear(t, cluster.DataDirectory, body), url)
				}
			}

			cluster = startClusterIn(t, cluster.DataDirectory, archive.getUpArguments()...)
			after, err := fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, id)
			require.NoError(t, err)
			for url, body := range before {
				require.True(t, bytes.Equal(body, after[url]), "%s changed", url)
			}
			encodeCount, err := cluster.SumMetric(t.Context(), launcher.RoleWorker, encodesStartedMetric)
			require.NoError(t, err)
			require.Zero(t, encodeCount)
		})
	}
}

func requireProblemCode(t *testing.T, expected string, err error) {
	t.Helper()
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, expected, problem.Code, problem.Detail)
	require.NotEmpty(t, problem.Detail)
}

func TestBadInputGetsItsOwnErrorAndOtherTitlesPlay(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	foreignIdentityFile := filepath.Join(t.TempDir(), "foreign.key")
	runProgram(t, playheadPath, "keygen", foreignIdentityFile)
	archive.sealCopy(t, foreignIdentityFile, "foreign.mp4.age")
	damaged, err := os.ReadFile(archive.getPath("sealed.mp4.age"))
	require.NoError(t, err)
	damaged[len(damaged)*3/5] ^= 1
	require.NoError(t, os.WriteFile(archive.getPath("damaged.mp4.age"), damaged, 0o600))
	require.NoError(t, os.WriteFile(archive.getPath("text.mp4"), bytes.Repeat([]byte("minutes\n"), 1000), 0o600))
	playlist := "#EXTM3U\n#EXT-X-TARGETDURATION:15\n#EXTINF:15,\nfile://" + archive.getPath("clear.mp4") + "\n#EXT-X-ENDLIST\n"
	require.NoError(t, os.WriteFile(archive.getPath("playlist.mp4"), []byte(playlist), 0o600))
	gateway := &client.Client{BaseURL: startCluster(t, archive.getUpArguments()...).Gateways[0]}

	for id, expected := range map[string]string{
		"foreign.mp4.age": "wrong_key", "damaged.mp4.age": "source_damaged", "absent.mp4": "title_not_found",
		"text.mp4": "unsupported_media", "playlist.mp4": "unsupported_media",
	} {
		_, err := fetchTitle(t, gateway, id)
		requireProblemCode(t, expected, err)
		require.NotContains(t, err.Error(), archive.directory)
	}
	title, err := gateway.GetTitle(t.Context(), "sealed.mp4.age")
	require.NoError(t, err)
	pastEnd := title.Renditions[0].FormatSegmentURL(title.Renditions[0].SegmentCount)
	require.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, gateway.BaseURL+pastEnd, nil).Status)
	for _, body := range []string{"", "{", `{"title": "clear.mp4", "rendition": "360p", "position_s": -1}`} {
		result := sendRequest(t, http.MethodPut, gateway.BaseURL+"/v1/sessions/a/demand", strings.NewReader(body))
		require.Equal(t, http.StatusBadRequest, result.Status, "%s", result.Body)
		require.Equal(t, "application/problem+json", result.Header.Get("Content-Type"))
	}

	_, err = fetchTitle(t, gateway, "sealed.mp4.age")
	require.NoError(t, err)
}
