package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

const originalsFixturePath = "testdata/release-f3079a9.tar.xz"

// copiedTitle is a source that release f3079a9 has played twice: in the default mode, and in digest-only mode.
type copiedTitle struct {
	name, options, sidecarText string
	// skipsOriginal means that only the encoded tracks were played.
	skipsOriginal bool
}

const taggedColorOptions = " -colorspace bt709 -color_primaries bt709 -color_trc bt709 "

// That release copied the packets of the last two with other times than later ones.
var copiedTitles = []copiedTitle{
	{name: "right.mp4", options: taggedColorOptions + "-g 75", sidecarText: "<i>text</i>"},
	{name: "right.mkv", options: taggedColorOptions + "-ar 44100 -ac 2", sidecarText: "<i.foreign>text</i>"},
	{name: "unplayed-color.mp4", skipsOriginal: true},
	{name: "color.mp4"},
	{name: "video-only.mkv", options: taggedColorOptions + "-an -bf 0"},
	{name: "jitter.mkv", options: taggedColorOptions +
		`-bsf:a setts=ts=if(between(N\,110\,114)\,PREV_OUTPTS+1\,PTS) -attach PADDING -metadata:s:t mimetype=a/b`},
}

// listIDs returns the ID for each mode. Only MP4 is sealed, because sealed padding would not compress.
func (c copiedTitle) listIDs() [2]string {
	return [2]string{"bytes-" + c.name, "digests-" + strings.Replace(c.name, ".mp4", ".mp4.age", 1)}
}

func writeOriginalsFixture(t *testing.T, program string) {
	w, scratchDirectory := newFixtureWriter(t, program), t.TempDir()
	paddingPath := filepath.Join(scratchDirectory, "padding")
	require.NoError(t, os.WriteFile(paddingPath, make([]byte, 9<<20), 0o600))
	for _, title := range copiedTitles {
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
		for _, title := range copiedTitles {
			w.playsOriginals = !title.skipsOriginal
			w.Titles = append(w.Titles, w.playTitle(cluster, title.listIDs()[mode], w.Digests))
		}
		require.NoError(t, cluster.Stop())
	}
	w.writeArchive(originalsFixturePath)
}

func TestUpgradeKeepsTheFirstOriginalsAndGivesNewOnesTheTimescaleOfTheRenditions(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeOriginalsFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, originalsFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	fetchTimescale := func(track client.Track) uint32 {
		file, err := mp4.DecodeFile(bytes.NewReader(sendRequest(t, http.MethodGet, gateway.BaseURL+track.InitURL, nil).Body))
		require.NoError(t, err)
		return file.Moov.Trak.Mdia.Mdhd.Timescale
	}
	var subtitleTracks []client.Track
	for _, stored := range fixture.Titles {
		title := requireNewVersion(t, gateway, stored)
		require.InDelta(t, 6, title.DurationSeconds, 0.05, stored.ID)
		fetchOriginal(t, gateway.BaseURL, stored.ID)
		// After a switch between two timescales, hls.js leaves gaps.
		require.NotEqual(t, fetchTimescale(stored.Renditions[0]), fetchTimescale(stored.Original.Track), stored.ID)
		require.Equal(t, fetchTimescale(title.Renditions[0]), fetchTimescale(title.Original.Track), stored.ID)
		subtitleTracks = append(subtitleTracks, title.SubtitleTracks...)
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
