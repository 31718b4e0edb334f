package e2e

import (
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

func TestUnrepeatedParameterSetsOfALargeTitle(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 60, Start: 40, End: 60, FillerBytes: 70 << 20}
	require.NoError(t, os.WriteFile(archive.getPath("clear.mp4"), splice.Generate(t, "clear.mp4"), 0o600))
	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile,
		archive.getPath("clear.mp4"), archive.getPath("age.playhead"))
	runProgram(t, playheadPath, "manifest", "--identity", archive.identityFile,
		"--aes-keys", writeGCMChunks(t, archive, "gcm"), archive.getPath("gcm.playhead"))
	gateway := &client.Client{BaseURL: startCluster(t, archive.getUpArguments()...).Gateways[0]}
	getTitle := func(id string) *client.Title {
		title, err := gateway.GetTitle(t.Context(), id)
		require.NoError(t, err)
		return title
	}
	fetchURL := func(url string) httpResult { return sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil) }

	for _, id := range []string{"clear.mp4", "age.playhead", "gcm.playhead"} {
		title := getTitle(id)
		for _, index := range []int{splice.End - 1, splice.Start} {
			track := title.Renditions[0]
			file := slices.Concat(fetchURL(track.InitURL).Body, fetchURL(track.FormatSegmentURL(index)).Body)
			require.True(t, splice.MatchesGOP(t, index, file), id)
		}
	}
}

func TestRemuxOfASupersededVersionIsGone(t *testing.T) {
	t.Parallel()
	const start, gopCount = 40, 60
	for name, testCase := range map[string]struct{ repeatCount, index int }{
		"the scan finds the change":  {1, gopCount - 1},
		"the remux finds the change": {0, start - 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive := writeSampleArchive(t)
			splice := mediatest.Splice{
				Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: gopCount, Start: start, End: gopCount, FillerBytes: 70 << 20,
				RepeatCount: testCase.repeatCount, HasEarlySets: true,
			}
			require.NoError(t, os.WriteFile(archive.getPath("clear.mp4"), splice.Generate(t, "clear.mp4"), 0o600))
			runProgram(t, playheadPath, "manifest", "--identity", archive.identityFile,
				"--aes-keys", writeGCMChunks(t, archive, "gcm"), archive.getPath("gcm.playhead"))
			gateway := &client.Client{BaseURL: startCluster(t, archive.getUpArguments()...).Gateways[0]}
			fetchURL := func(url string) httpResult { return sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil) }
			sampled, err := gateway.GetTitle(t.Context(), "gcm.playhead")
			require.NoError(t, err)
			require.NotNil(t, sampled.Original)
			var status int
			require.Eventually(t, func() bool {
				status = fetchURL(sampled.Original.FormatSegmentURL(testCase.index)).Status
				return status != http.StatusServiceUnavailable
			}, changeTimeout, serverPollInterval)
			require.Equal(t, http.StatusGone, status)

			var title *client.Title
			require.Eventually(t, func() bool {
				title, err = gateway.GetTitle(t.Context(), sampled.ID)
				return err == nil && title.Version != sampled.Version
			}, changeTimeout, serverPollInterval)
			require.Nil(t, title.Original)
			track := title.Renditions[0]
			file := slices.Concat(fetchURL(track.InitURL).Body, fetchURL(track.FormatSegmentURL(gopCount-1)).Body)
			require.True(t, splice.MatchesGOP(t, gopCount-1, file))
		})
	}
}

func TestSeekIntoALongSubtitleWithoutCuePoints(t *testing.T) {
	t.Parallel()
	source, cues := t.TempDir(), filepath.Join(t.TempDir(), "cues.srt")
	const text = "1\n00:00:01,000 --> 00:00:11,000\nlong\n\n2\n00:00:07,000 --> 00:00:08,000\nshort\n"
	require.NoError(t, os.WriteFile(cues, []byte(text), 0o600))
	requirePrograms(t, "mkvmerge")
	video := filepath.Join(t.TempDir(), "video.mkv") // It has 11.5 MB for each second.
	runProgram(t, "ffmpeg",
		append(strings.Fields("-nostdin -v error -f lavfi -i color=s=640x480:r=25:d=14 -c:v rawvideo"), video)...)
	runProgram(t, "mkvmerge", "-o", filepath.Join(source, "film.mkv"), video, "--cues", "0:none", cues)
	gateway := &client.Client{BaseURL: startCluster(t, source).Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "film.mkv")
	require.NoError(t, err)
	segment, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.SubtitleTracks[0].FormatSegmentURL(5)})
	require.NoError(t, err)
	require.Contains(t, string(segment.Data), "long")
}
