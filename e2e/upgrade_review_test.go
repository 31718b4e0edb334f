package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

const reviewFixturePath = "testdata/release-f3079a9.tar.xz"

// reviewedTitle is a source that release f3079a9 has played twice: in the default mode, and in digest-only mode.
type reviewedTitle struct {
	name, options, sidecarText string
	// skipsOriginal means that only the encoded tracks were played.
	skipsOriginal, wasWrong bool
}

const taggedColorOptions = " -colorspace bt709 -color_primaries bt709 -color_trc bt709 "

var reviewedTitles = []reviewedTitle{
	{name: "right.mp4", options: taggedColorOptions + "-g 75", sidecarText: "<i>text</i>"},
	{name: "right.mkv", options: taggedColorOptions + "-ar 44100 -ac 2", sidecarText: "<i.foreign>text</i>"},
	{name: "unplayed-color.mp4", skipsOriginal: true},
	{name: "color.mp4", wasWrong: true},
	{name: "video-only.mkv", options: taggedColorOptions + "-an -bf 0", wasWrong: true},
	{name: "jitter.mkv", wasWrong: true, options: taggedColorOptions +
		`-bsf:a setts=ts=if(between(N\,110\,114)\,PREV_OUTPTS+1\,PTS) -attach PADDING -metadata:s:t mimetype=a/b`},
}

// listIDs returns the ID for each mode. Only MP4 is sealed, because sealed padding would not compress.
func (r reviewedTitle) listIDs() [2]string {
	return [2]string{"bytes-" + r.name, "digests-" + strings.Replace(r.name, ".mp4", ".mp4.age", 1)}
}

func writeReviewFixture(t *testing.T, program string) {
	w, scratchDirectory := newFixtureWriter(t, program), t.TempDir()
	paddingPath := filepath.Join(scratchDirectory, "padding")
	require.NoError(t, os.WriteFile(paddingPath, make([]byte, 9<<20), 0o600))
	for _, title := range reviewedTitles {
		path := w.getPath("archive", title.listIDs()[0])
		runProgram(t, "ffmpeg", append(strings.Fields("-nostdin -v error -f lavfi -i smptebars=s=64x48:d=6 "+
			"-f lavfi -i sine=r=48000:d=6 -g 50 -c:a aac -b:a 16k "+
			strings.ReplaceAll(title.options, "PADDING", paddingPath)), path)...)
		if title.sidecarText != "" {
			require.NoError(t, os.WriteFile(path+".srt", []byte("1\n00:00:00,500 --> 00:00:05,500\n"+title.sidecarText), 0o600))
		}
		if strings.HasSuffix(title.listIDs()[1], ".age") {
			w.sealFile(path, title.listIDs()[1])
		} else {
			require.NoError(t, os.Link(path, w.getPath("archive", title.listIDs()[1])))
		}
	}
	for mode, isDigestOnly := range []bool{false, true} {
		cluster := w.startCluster(fmt.Sprint("--original-digest-only=", isDigestOnly))
		for _, title := range reviewedTitles {
			w.playsOriginals = !title.skipsOriginal
			w.Titles = append(w.Titles, w.playTitle(cluster, title.listIDs()[mode], w.Digests))
		}
		require.NoError(t, cluster.Stop())
	}
	w.writeArchive(reviewFixturePath)
}

func TestUpgradeReplacesOnlyWrongOutput(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeReviewFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, reviewFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	var subtitleTracks []client.Track
	for index, stored := range fixture.Titles {
		source := reviewedTitles[index%len(reviewedTitles)]
		var title *client.Title
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			var err error
			title, err = gateway.GetTitle(t.Context(), stored.ID)
			require.NoError(attempt, err)
			require.Equal(attempt, source.wasWrong, title.Version != stored.Version, stored.ID)
			if len(stored.SubtitleTracks) > 0 {
				require.Equal(attempt, source.sidecarText == "<i>text</i>", stored.SubtitleTracks[0] == title.SubtitleTracks[0], stored.ID)
			}
		}, changeTimeout, serverPollInterval)
		subtitleTracks = append(subtitleTracks, title.SubtitleTracks...)
		require.InDelta(t, 6, title.DurationSeconds, 0.05, stored.ID)
		fetchOriginal(t, gateway.BaseURL, stored.ID)
		if source.wasWrong {
			fixture.Titles[index] = title
			maps.DeleteFunc(fixture.Digests, func(url, _ string) bool { return strings.Contains(url, stored.Version+"/original") })
		}
	}
	fixture.requireSameResponses(t, cluster)

	runProgram(t, playheadPath, "warm", "--gateway", gateway.BaseURL, "bytes-right.mp4", "bytes-right.mkv")
	require.NoError(t, cluster.StopNode(t.Context(), "worker-0", syscall.SIGTERM))
	require.Len(t, subtitleTracks, 2)
	for _, track := range subtitleTracks {
		result := sendRequest(t, http.MethodGet, gateway.BaseURL+track.FormatSegmentURL(2), nil)
		require.Contains(t, string(result.Body), "\n<i>text</i>")
	}
}
