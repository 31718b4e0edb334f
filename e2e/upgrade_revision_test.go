package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/media/mediatest"
)

const revisionFixturePath = "testdata/release-97a6821.tar.xz"

// revisionTitle is a source that release 97a6821 has played under two names. It has
// moved the segments of the first to the cold tier, and stored the second in digest-only mode.
type revisionTitle struct {
	name string
	// options are those of ffmpeg, unless writeSource is set.
	options       string
	writeSource   func(t *testing.T, path string)
	playedIndexes []int
}

var revisionPrefixes = []string{"cold-", "digests-"}

const (
	slideInputs = "-f lavfi -i testsrc2=s=64x48:r=1/%d:d=300 -f lavfi -i sine=500:r=16000:d=300 -c:v libx264 "
	// fullyProbedName has a change of its PPS in segment fullProbeIndex, which only a job finds.
	fullyProbedName, fullProbeIndex = "fully-probed.mkv", 8
)

var revisionTitles = []revisionTitle{
	{name: "right.mp4", options: "-f lavfi -i smptebars=s=64x48:d=6 -f lavfi -i sine=r=48000:d=3,apad=whole_dur=6 " +
		"-f lavfi -i sine=r=48000:d=6 -map 0 -map 1 -map 2 -g 50 -b:a:0 16k -b:a:1 64k", playedIndexes: []int{0, 1, 2}},
	{name: "right-slides.mkv", playedIndexes: []int{0, 1, 40, 100},
		options: fmt.Sprintf(slideInputs, 4) + "-bf 0 -c:a pcm_u8 -c:s srt -max_interleave_delta 0"},
	{name: "replaced-gop.mkv", playedIndexes: []int{4, 5, firstChangedGOP}, writeSource: func(t *testing.T, path string) {
		(&formatTitle{change: mediatest.UncopyableChanges["open_gop"]}).writeSource(t, path)
	}},
	{name: "repaired-audio.mkv", playedIndexes: []int{0, 1, 2}, writeSource: writeChannelChange},
	{name: fullyProbedName, playedIndexes: []int{1, fullProbeIndex + 2}, writeSource: func(t *testing.T, path string) {
		indexedPath := filepath.Join(t.TempDir(), "indexed.mkv")
		require.NoError(t, os.WriteFile(indexedPath, newFullyProbedSplice().Generate(t, "indexed.mkv"), 0o600))
		runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", indexedPath, "-c", "copy", "-live", "1", path) // It has no cues.
	}},
	{name: "silent.mkv", options: fmt.Sprintf(slideInputs, 10) + "-bf 0 -c:a pcm_u8", playedIndexes: []int{100}},
	{name: "silent.ts", options: fmt.Sprintf(slideInputs, 5) + "-c:a mp2 -b:a 8k", playedIndexes: []int{120}},
	{name: "shortened.ts", options: fmt.Sprintf(slideInputs, 20) + "-rc-lookahead 3 -c:a mp2 -b:a 8k"},
	{name: "held-frame.mkv", playedIndexes: []int{10}, options: "-f lavfi -i testsrc2=s=64x48:r=1:d=200 " +
		`-vf select=not(between(n\,6\,190)) -fps_mode vfr -c:v libx264 -x264-params b-adapt=0:scenecut=0`},
	{name: "lost-cues.mkv", playedIndexes: []int{1, 20},
		options: "-f lavfi -i testsrc2=s=64x48:r=1/4:d=60 -c:v libx264 -x264-params b-adapt=0:scenecut=0 -c:s srt"},
}

func newFullyProbedSplice() *mediatest.Splice {
	return &mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 12, Start: fullProbeIndex, End: 12, FillerBytes: 66 << 20,
	}
}

// writeChannelChange writes stereo AAC with 5.1 in segment 1, in a file that is too large for the probe to read all packets.
func writeChannelChange(t *testing.T, path string) {
	directory := t.TempDir()
	paddingPath, audioPath := filepath.Join(directory, "padding"), filepath.Join(directory, "audio.aac")
	var audio []byte
	for _, options := range []string{"-t 2.5 -ac 2 -b:a 32k", "-t 0.5 -ac 6 -b:a 400k", "-t 3 -ac 2 -b:a 32k"} {
		runProgram(t, "ffmpeg", append(strings.Fields("-nostdin -y -v error -f lavfi -i anoisesrc=seed=1 "+options), audioPath)...)
		part, err := os.ReadFile(audioPath)
		require.NoError(t, err)
		audio = append(audio, part...)
	}
	require.NoError(t, os.WriteFile(audioPath, audio, 0o600))
	require.NoError(t, os.WriteFile(paddingPath, make([]byte, 9<<20), 0o600))
	runProgram(t, "ffmpeg", strings.Fields(fmt.Sprintf("-nostdin -v error -f lavfi -i smptebars=s=64x48:d=6 -i %s -g 50 "+
		"-c:a copy -attach %s -metadata:s:t mimetype=a/b %s", audioPath, paddingPath, path))...)
}

func writeRevisionFixture(t *testing.T, program string) {
	w, cuePath := newFixtureWriter(t, program), filepath.Join(t.TempDir(), "cues.srt")
	var cues []byte
	for start := 0; start < 50; start += 3 {
		cues = fmt.Appendf(cues, "1\n00:00:%02d,300 --> 00:00:%02d,700\n%s\n\n", start, start+2, fixtureCueText)
	}
	require.NoError(t, os.WriteFile(cuePath, cues, 0o600))
	for _, title := range revisionTitles {
		path, arguments := w.getPath("archive", revisionPrefixes[0]+title.name), []string{"-nostdin", "-v", "error"}
		if strings.Contains(title.options, "-c:s") {
			arguments = append(arguments, "-i", cuePath)
		}
		if title.writeSource != nil {
			title.writeSource(t, path)
		} else {
			runProgram(t, "ffmpeg", slices.Concat(arguments, strings.Fields(title.options), []string{path})...)
		}
		require.NoError(t, os.Link(path, w.getPath("archive", revisionPrefixes[1]+title.name)))
	}
	require.NoError(t, os.Mkdir(w.getPath("tier"), 0o700))
	w.playsOriginals = true
	for mode, prefix := range revisionPrefixes {
		cluster := w.startCluster(
			"--cold-tier", w.getPath("tier"), "--audio-copy-max-bitrate=40000", fmt.Sprint("--original-digest-only=", mode == 1))
		gateway := &client.Client{BaseURL: cluster.Gateways[0]}
		sampled, err := gateway.GetTitle(t.Context(), prefix+fullyProbedName)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			sendRequest(t, http.MethodGet, gateway.BaseURL+sampled.Renditions[0].FormatSegmentURL(fullProbeIndex), nil)
			title, err := gateway.GetTitle(t.Context(), sampled.ID)
			return err == nil && title.Version != sampled.Version
		}, changeTimeout, serverPollInterval)
		for _, title := range revisionTitles {
			w.playedIndexes = title.playedIndexes
			w.Titles = append(w.Titles, w.playTitle(cluster, prefix+title.name, w.Digests))
		}
		require.NoError(t, cluster.Stop())
		if mode == 0 {
			cluster = w.startCluster("--cold-tier", w.getPath("tier"), "--capacity=1KB")
			waitUntilAllMoved(t, program, cluster.DataDirectory)
			require.NoError(t, cluster.Stop())
		}
	}
	w.writeArchive(revisionFixturePath)
}

func TestUpgradeFromProbeRevision2KeepsEveryStoredURL(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeRevisionFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, revisionFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--cold-tier", fixture.getPath("tier"))...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	for _, stored := range fixture.Titles {
		requireNewVersion(t, gateway, stored)
	}
	fixture.requireSameResponses(t, cluster)

	// The new version has the parameter sets of the full probe.
	title, err := gateway.GetTitle(t.Context(), revisionPrefixes[0]+fullyProbedName)
	require.NoError(t, err)
	splice, track, index := newFullyProbedSplice(), title.Renditions[0], fullProbeIndex+1
	splice.FillerBytes = 0
	splice.Generate(t, fullyProbedName)
	fetchBody := func(url string) []byte { return sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil).Body }
	require.True(t, splice.MatchesGOP(t, index, slices.Concat(fetchBody(track.InitURL), fetchBody(track.FormatSegmentURL(index)))))
}
