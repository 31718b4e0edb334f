package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

const comparisonFixturePath = "testdata/release-c36299b.tar.xz"

var previousProgram = flag.String("previous-program", "", "playhead of 97a6821, which starts the fixture of c36299b")

const (
	barsInput = "-f lavfi -i smptebars=s=64x48:d=8:r=%s -f lavfi -i sine=r=48000:d=8 -b:a 16k -g 50 "
	// Segment silentIndex of the audio of silent.playhead, and displacedIndex of displaced.mkv, were stored as silence.
	silentIndex, displacedIndex = 100, 195
)

// ordinaryTitles keep their versions. Each is the result of framecode.Video with its index as the number.
var ordinaryTitles = []string{"plain.mp4", "sealed.mp4.age", "plain.mkv", "plain.ts", "chunked.playhead"}

func (w *fixtureWriter) runFFmpeg(path, format string, arguments ...any) {
	runProgram(w, "ffmpeg", append(strings.Fields("-nostdin -v error "+fmt.Sprintf(format, arguments...)), path)...)
}

func (w *fixtureWriter) playSegments(names []string, flags []string, playedIndexes map[string][]int) {
	cluster := w.startCluster(flags...)
	for _, name := range names {
		w.playedIndexes = playedIndexes[name]
		title := w.playTitle(cluster, name, w.Digests)
		w.Titles = append(slices.DeleteFunc(w.Titles, func(other *client.Title) bool { return other.ID == name }), title)
	}
	require.NoError(w, cluster.Stop())
}

// writePreviousTitles writes the sources that 97a6821 plays.
func (w *fixtureWriter) writePreviousTitles() {
	uprightPath, slidesPath := w.getPath("archive", "upgraded.mp4"), filepath.Join(w.TempDir(), "slides.mkv")
	w.runFFmpeg(uprightPath, barsInput, "25")
	w.runFFmpeg(w.getPath("archive", "rotated.mp4"), "-i %s -c copy -metadata:s:v rotate=90", uprightPath)
	w.runFFmpeg(slidesPath, slideInputs+"-bf 0 -c:a mp2 -b:a 8k", 10)
	w.sealFile(slidesPath, "silent.playhead", "--chunk-size=32KiB")
	// The top rows of frame n have the luma 16+n, and frames 75 to 92 are missing.
	w.runFFmpeg(w.getPath("archive", "pause.mpg"), `-f lavfi -i testsrc2=s=192x108:d=5 -fps_mode vfr -c:v mpeg2video -q:v 3 `+
		`-vf geq=lum='if(lt(Y,32),16+N,lum(X,Y))':cb=128:cr=128,select=not(between(n\,75\,92))`)
}

// writeDisplacedAudio writes Matroska without DURATION tags, whose audio from 100 to 400 s precedes the video of that time.
func (w *fixtureWriter) writeDisplacedAudio(path string) {
	var joined []byte
	for number, bounds := range [][]any{{0, 100, 0, 400}, {100, 600, 400, 450}} {
		partPath := filepath.Join(w.TempDir(), "part.mkv")
		w.runFFmpeg(partPath, "-f lavfi -i color=s=480x360:r=1:d=600 -f lavfi -i sine=500:r=8000:d=600 -vf trim=%d:%d "+
			"-af atrim=%d:%d -fps_mode vfr -max_interleave_delta 0 -c:v rawvideo -c:a pcm_s16le -live 1", bounds...)
		part, err := os.ReadFile(partPath)
		require.NoError(w, err)
		joined = append(joined, part[number*bytes.Index(part, []byte("\x1F\x43\xB6\x75")):]...)
	}
	joinedPath := filepath.Join(w.TempDir(), "joined.mkv")
	require.NoError(w, os.WriteFile(joinedPath, joined, 0o600))
	w.runFFmpeg(path, "-i %s -c copy -max_interleave_delta 1", joinedPath)
	data, err := os.ReadFile(path)
	require.NoError(w, err)
	require.NoError(w, os.WriteFile(path, bytes.ReplaceAll(data, []byte("DURATION"), []byte("OTHERTAG")), 0o600))
}

func writeComparisonFixture(t *testing.T, program string) {
	w := newFixtureWriter(t, *previousProgram)
	w.playsOriginals = true
	w.writePreviousTitles()
	w.playSegments([]string{"upgraded.mp4", "rotated.mp4", "silent.playhead", "pause.mpg"}, []string{"--original-digest-only"},
		map[string][]int{"silent.playhead": {silentIndex}})

	w.program = program
	for number, name := range ordinaryTitles {
		w.writeTitle(name, number)
	}
	for name, text := range map[string]string{"plain.en.srt": fixtureCueText, "codes.en.srt": `two\Nlines`} {
		require.NoError(t, os.WriteFile(w.getPath("archive", name), []byte("1\n00:00:00,500 --> 00:00:07,500\n"+text+"\n"), 0o600))
	}
	w.runFFmpeg(w.getPath("archive", "codes.webm"), barsInput+"-c:v libvpx", "30000/1001")
	w.runFFmpeg(w.getPath("archive", "embedded.mkv"), "-i %s "+barsInput+"-c:a aac -c:s copy",
		w.getPath("archive", "codes.en.srt"), "24")
	w.runFFmpeg(w.getPath("archive", "master.mkv"), "-f lavfi -i aevalsrc=0.5:c=7.1:d=4 -c:a pcm_s16le")
	w.writeDisplacedAudio(w.getPath("archive", "displaced.mkv"))
	// The upgraded cluster has the default settings. This one stops before it audits displaced.mkv.
	names := slices.Concat([]string{"upgraded.mp4", "codes.webm", "embedded.mkv", "master.mkv"},
		ordinaryTitles, []string{"displaced.mkv"})
	w.playSegments(names, []string{"--original-digest-only", "--b-frames", "--audio-copy-max-bitrate=0"},
		map[string][]int{"upgraded.mp4": {2}, "displaced.mkv": {displacedIndex}})
	w.writeArchive(comparisonFixturePath)
}

func (f *releaseFixture) getTitle(name string) *client.Title {
	return f.Titles[slices.IndexFunc(f.Titles, func(title *client.Title) bool { return title.ID == name })]
}

// decodeSegment returns the output of ffmpeg with options for one segment of track.
func decodeSegment(t *testing.T, gateway *client.Client, track client.Track, index int, options string) []byte {
	var data []byte
	for _, url := range []string{track.InitURL, track.FormatSegmentURL(index)} {
		received, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: url})
		require.NoError(t, err, url)
		data = append(data, received.Data...)
	}
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -i - "+options+" -")...)
	command.Stdin = bytes.NewReader(data)
	output, err := command.Output()
	require.NoError(t, err)
	return output
}

func isAudible(t *testing.T, gateway *client.Client, title *client.Title, index int) bool {
	const minPeak = 0x80 + 4
	return slices.Max(decodeSegment(t, gateway, title.AudioTracks[0], index, "-f u8")) >= minPeak
}

func TestUpgradeKeepsOnlyVersionsWithTheSameOutput(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeComparisonFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, comparisonFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	fixture.requireSameResponses(t, cluster)

	t.Run("ordinary titles keep their URLs", func(t *testing.T) {
		for number, name := range ordinaryTitles {
			stored := fixture.getTitle(name)
			played := releaseFixture{Titles: slices.Repeat([]*client.Title{stored}, number+1), Digests: map[string]string{}}
			played.encodeMissingSegments(t, gateway, number)
			title, err := gateway.GetTitle(t.Context(), name)
			require.NoError(t, err)
			if stored.Original != nil {
				stored.Original.Codecs = stored.Original.Codec // That release had no such member.
			}
			require.Equal(t, []any{stored.Version, stored.Original, stored.SubtitleTracks},
				[]any{title.Version, title.Original, title.SubtitleTracks})
		}
	})
	t.Run("other cues change only the URLs of subtitles", func(t *testing.T) {
		for _, name := range []string{"codes.webm", "embedded.mkv"} {
			title, err := gateway.GetTitle(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, fixture.getTitle(name).Renditions, title.Renditions)
			result := sendRequest(t, http.MethodGet, gateway.BaseURL+title.SubtitleTracks[0].FormatSegmentURL(0), nil)
			require.Contains(t, string(result.Body), "two\nlines", name)
		}
	})
	t.Run("other output and earlier releases give new versions", func(t *testing.T) {
		for _, name := range []string{"master.mkv", "upgraded.mp4", "rotated.mp4"} {
			requireNewVersion(t, gateway, fixture.getTitle(name))
		}
	})
	t.Run("a short pause of a program stream shows the frame before it", func(t *testing.T) {
		stored := fixture.getTitle("pause.mpg")
		for expectedNumber, title := range map[int]*client.Title{93: stored, 74: requireNewVersion(t, gateway, stored)} {
			lumas := decodeSegment(t, gateway, title.Renditions[0], 1, "-vf crop=16:16:0:0,extractplanes=y,scale=1:1 -f rawvideo")
			require.InDelta(t, expectedNumber, int(lumas[35])*219/255, 3)
		}
	})
	t.Run("silence whose audio is in a missing chunk is refused", func(t *testing.T) {
		stored := fixture.getTitle("silent.playhead")
		require.False(t, isAudible(t, gateway, stored, silentIndex))
		chunkPaths, err := filepath.Glob(fixture.getPath("archive", "silent*", "*"))
		require.NoError(t, err)
		for _, path := range chunkPaths[len(chunkPaths)/2 : 3*len(chunkPaths)/4] {
			require.NoError(t, os.Remove(path))
		}
		url := requireNewVersion(t, gateway, stored).AudioTracks[0].FormatSegmentURL(silentIndex)
		require.Contains(t, string(sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil).Body), "source_damaged")
	})
	t.Run("an unfinished audit is finished", func(t *testing.T) {
		stored := fixture.getTitle("displaced.mkv")
		require.False(t, isAudible(t, gateway, stored, displacedIndex))
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			title, err := gateway.GetTitle(t.Context(), stored.ID)
			require.NoError(attempt, err)
			require.NotEqual(attempt, stored.Version, title.Version)
		}, changeTimeout, serverPollInterval)
		require.True(t, isAudible(t, gateway, requireNewVersion(t, gateway, stored), displacedIndex))
	})

	// A new gateway has no rebuilt segment in its cache.
	require.NoError(t, cluster.Stop())
	cluster = startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	fixture.requireSameResponses(t, cluster)
}

func TestTitlesOfEarlierReleasesPlayWithoutAWorker(t *testing.T) {
	t.Parallel()
	fixture := extractFixture(t, comparisonFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	require.NoError(t, cluster.StopNode(t.Context(), "worker-0", syscall.SIGTERM))
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	for _, name := range []string{"plain.ts", "pause.mpg"} {
		title, err := gateway.GetTitle(t.Context(), name)
		require.NoError(t, err)
		url := title.Renditions[0].FormatSegmentURL(0)
		require.Equal(t, fixture.Digests[url], formatDigest(sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil).Body), url)
	}
}
