package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

const (
	indexedFixturePath = "testdata/indexed-15d1f199.tar.xz"
	// splicedName lasts 166 s, of which samples find 161 s. Its subtitle file was added after its index pass.
	splicedName = "spliced.ts"
)

func (w *fixtureWriter) writeSplicedTitle() {
	var joined []byte
	for _, part := range [][]any{{97, 100, "-muxrate 4M"}, {5, 5000, ""}, {64, 197, "-muxrate 4M"}} {
		path := filepath.Join(w.TempDir(), "part.ts")
		w.runFFmpeg(path, "-f lavfi -i color=s=64x48:r=10:d=%d -c:v libx264 -g 10 -bf 0 -output_ts_offset %d %s", part...)
		data, err := os.ReadFile(path)
		require.NoError(w, err)
		joined = append(joined, data...)
	}
	require.NoError(w, os.WriteFile(w.getPath("archive", splicedName), joined, 0o600))
}

// writeIndexedFixture indexes ordinaryTitles in digest-only mode. Every second one is played before its pass.
func writeIndexedFixture(t *testing.T, program string) {
	w := newFixtureWriter(t, program)
	w.playsOriginals = true
	writeCue := func(name, times string) {
		require.NoError(t, os.WriteFile(w.getPath("archive", name), []byte("1\n"+times+"\n"+fixtureCueText+"\n"), 0o600))
	}
	for number, name := range ordinaryTitles {
		w.writeTitle(name, number)
	}
	w.writeSplicedTitle()
	writeCue("plain.en.srt", "00:00:00,500 --> 00:00:07,500")
	cluster := w.startCluster("--original-digest-only", "--b-frames")
	for number := 1; number < len(ordinaryTitles); number += 2 {
		w.playTitle(cluster, ordinaryTitles[number], w.Digests)
	}
	runProgram(t, program, "index", "--gateway", cluster.Gateways[0], ".")
	for _, name := range ordinaryTitles {
		w.Titles = append(w.Titles, w.playTitle(cluster, name, w.Digests))
	}
	require.NoError(t, cluster.Stop())
	writeCue("spliced.en.srt", "00:02:43,000 --> 00:02:44,000")
	w.playSegments([]string{splicedName}, []string{"--original-digest-only"}, nil)
	w.writeArchive(indexedFixturePath)
}

// formatWithoutEpochs returns values as JSON. Extracted data directories count as restored, which adds an epoch to each version.
func formatWithoutEpochs(t *testing.T, values ...any) string {
	encoded, err := json.Marshal(values)
	require.NoError(t, err)
	return regexp.MustCompile(`([0-9a-f]{16})[0-9a-f]{8}`).ReplaceAllString(string(encoded), "$1")
}

func TestIndexedTitlesOfAnEarlierReleaseKeepTheirVersionsAndIndexes(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeIndexedFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, indexedFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	requireSameTitles := func() (titles []*client.Title) {
		for _, stored := range fixture.Titles {
			title, err := gateway.GetTitle(t.Context(), stored.ID)
			require.NoError(t, err)
			require.True(t, title.IsIndexed, stored.ID)
			require.Equal(t, formatWithoutEpochs(t, stored.Version, stored.Renditions, stored.Original),
				formatWithoutEpochs(t, title.Version, title.Renditions, title.Original))
			if titles = append(titles, title); stored.ID != splicedName {
				require.NotNil(t, title.Original, stored.ID)
				require.Equal(t, formatWithoutEpochs(t, stored.SubtitleTracks), formatWithoutEpochs(t, title.SubtitleTracks))
			}
		}
		return titles
	}
	fixture.requireSameResponses(t, cluster)
	requireSameTitles()

	runProgram(t, playheadPath, "index", "--force", "--gateway", gateway.BaseURL, ".")
	current := releaseFixture{Titles: requireSameTitles(), Digests: fixture.Digests}
	for number, name := range ordinaryTitles {
		current.encodeMissingSegments(t, gateway, number)
		fetchOriginal(t, gateway.BaseURL, name)
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		title, err := gateway.GetTitle(t.Context(), splicedName)
		require.NoError(c, err)
		require.Len(c, title.SubtitleTracks, 1)
		url := gateway.BaseURL + title.SubtitleTracks[0].FormatSegmentURL(81)
		require.Contains(c, string(sendRequest(t, http.MethodGet, url, nil).Body), fixtureCueText)
	}, time.Minute, 100*time.Millisecond, "the sampled subtitle version ends before segment 81")
	requireSameTitles()

	require.NoError(t, cluster.Stop())
	restarted := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	fixture.requireSameResponses(t, restarted)
}
