package e2e

import (
	"encoding/json"
	"flag"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/framecode"
	"github.com/dimora/playhead/internal/localcluster"
)

const releaseFixturePath = "testdata/release-3212737.tar.xz"

var releasedProgram = flag.String("released-program", "", "released playhead with which the selected test rewrites its fixture")

func TestReleasedDataDirectoryOpensUnchanged(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeReleaseFixture(t, *releasedProgram, releaseFixturePath)
	}
	fixture := extractFixture(t, releaseFixturePath)

	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments()...)
	fixture.requireSameResponses(t, cluster)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	for number, stored := range fixture.Titles {
		missingURL := gateway.BaseURL + stored.Renditions[0].FormatSegmentURL(storedSegmentCount)
		require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, missingURL, nil).Status, missingURL)
		fixture.Titles[number] = requireNewVersion(t, gateway, stored)
		fixture.encodeMissingSegments(t, gateway, number)
	}
	runProgram(t, playheadPath, "store", "wait", "--data-dir", cluster.DataDirectory)
	require.Regexp(t, `any 2 of 5 nodes\nAt risk +0`, runProgram(t, playheadPath, "verify", "--data-dir", cluster.DataDirectory))
	require.NoError(t, cluster.Stop())

	// The second start reads whatever the first has migrated.
	cluster = startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments()...)
	fixture.requireSameVersions(t, cluster)
	fixture.requireSameResponses(t, cluster)
	require.NoError(t, cluster.Stop())

	arguments := fixture.getUpArguments("--cold-tier", t.TempDir())
	moveAllSegments(t, fixture.getPath("data"), arguments...)
	cluster = startClusterIn(t, fixture.getPath("data"), arguments...)
	fixture.requireSameVersions(t, cluster)
	fixture.requireSameResponses(t, cluster)
}

// Release 3212737 recorded nothing about the bytes that it read.
func TestEditBeforeAnUpgradeSupersedesSegmentsWithoutDigests(t *testing.T) {
	t.Parallel()
	fixture := extractFixture(t, releaseFixturePath)
	stored, path := fixture.getTitle("noisy.mp4"), fixture.getPath("archive", "noisy.mp4")
	info, err := os.Stat(path)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)*3/4]++
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))

	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments()...)
	fixture.requireSameResponses(t, cluster)
	missingURL := cluster.Gateways[0] + stored.Renditions[0].FormatSegmentURL(fixtureSegmentCount-1)
	require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, missingURL, nil).Status)
	requireNewVersion(t, &client.Client{BaseURL: cluster.Gateways[0]}, stored)
}

// requireNewVersion returns the title as the first request after an upgrade gets it.
func requireNewVersion(t *testing.T, gateway *client.Client, stored *client.Title) *client.Title {
	title, err := gateway.GetTitle(t.Context(), stored.ID)
	require.NoError(t, err, stored.ID)
	require.NotEqual(t, stored.Version, title.Version, stored.ID)
	return title
}

func extractFixture(t *testing.T, path string) *releaseFixture {
	fixture := &releaseFixture{directory: t.TempDir()}
	runProgram(t, "tar", "-xJf", path, "-C", fixture.directory)
	encoded, err := os.ReadFile(fixture.getPath("expected.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, fixture))
	return fixture
}

func (f *releaseFixture) requireSameVersions(t *testing.T, cluster *localcluster.Cluster) {
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	for _, expected := range f.Titles {
		title, err := gateway.GetTitle(t.Context(), expected.ID)
		require.NoError(t, err, expected.ID)
		require.Equal(t, expected.Version, title.Version, expected.ID)
		require.Len(t, title.SubtitleTracks, len(expected.SubtitleTracks), expected.ID)
	}
}

func (f *releaseFixture) requireSameResponses(t *testing.T, cluster *localcluster.Cluster) {
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	for url, digest := range f.Digests {
		received, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: url})
		require.NoError(t, err, url)
		require.Equal(t, digest, formatDigest(received.Data), url)
	}
	for _, url := range f.PurgedURLs {
		require.Equal(t, http.StatusGone, sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil).Status, url)
	}
	requireNoEncodes(t, cluster)
}

// encodeMissingSegments fetches a whole title through the URLs in f.Titles,
// checks its frames, and adds the new segments to f.Digests.
func (f *releaseFixture) encodeMissingSegments(t *testing.T, gateway *client.Client, number int) {
	title, coldCount := f.Titles[number], 0
	fetchBody := func(url string) []byte {
		received, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: url})
		require.NoError(t, err, url)
		if f.Digests[url] = formatDigest(received.Data); received.WasCold {
			coldCount++
		}
		return received.Data
	}
	for _, track := range slices.Concat(title.Renditions, title.AudioTracks) {
		fetched := framecode.Track{InitSegment: fetchBody(track.InitURL), Segments: map[uint32][]byte{}, IsAudio: track.Width == 0}
		for index := range fixtureSegmentCount {
			fetched.Segments[uint32(index)] = fetchBody(track.FormatSegmentURL(index))
		}
		require.NoError(t, framecode.Video{Number: number}.VerifyTrack(t.Context(), fetched), track.SegmentURLTemplate)
	}
	require.Positive(t, coldCount, "%s had no missing segment", title.ID)
	for _, track := range title.SubtitleTracks {
		require.Contains(t, string(fetchBody(track.FormatSegmentURL(fixtureSegmentCount-1))), fixtureCueText)
	}
}
