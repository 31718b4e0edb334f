package e2e

import (
	"bytes"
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

// writeOpenGOPsWithOneHalfTurn writes 16 s of MPEG-TS above the read budget. Its top left is white until an orientation
// message in frame 40, which no later keyframe repeats.
func writeOpenGOPsWithOneHalfTurn(t *testing.T, path string) {
	requirePrograms(t, "mkvmerge")
	stream := runProgram(t, "ffmpeg", strings.Fields("-v error -f lavfi -i color=s=160x96:r=25,drawbox=0:0:100:30:white:fill "+
		"-frames 400 -c:v libx264 -x264-params aud=1:scenecut=0:keyint=30:open-gop=1:bframes=2 -f h264 -")...)
	const delimiter, startCode, message = "\x00\x00\x00\x01\x09", "\x00\x00\x01", "\x06\x2F\x03\x10\x00\x09\x80"
	frames := strings.Split(stream, delimiter)
	frames[1+40] = strings.Replace(frames[1+40], startCode, startCode+message+startCode, 1)
	raw, merged := filepath.Join(t.TempDir(), "stream.h264"), filepath.Join(t.TempDir(), "merged.mkv")
	require.NoError(t, os.WriteFile(raw, []byte(strings.Join(frames, delimiter)), 0o600))
	runProgram(t, "mkvmerge", "-o", merged, "--default-duration", "0:25fps", raw)
	runProgram(t, "ffmpeg", "-v", "error", "-i", merged, "-c", "copy", "-muxrate", "70M", path)
}

func isTopLeftWhite(t *testing.T, file []byte) bool {
	path := filepath.Join(t.TempDir(), "segment.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	return runProgram(t, "ffmpeg", "-v", "error", "-i", path, "-frames", "1", "-pix_fmt", "gray", "-f", "rawvideo", "-")[0] > 127
}

// Without an index, each of these seeks shows wrong frames, because it depends on bytes that nothing has read.
func TestSeeksInIndexedTitlesDependOnNoUnreadBytes(t *testing.T) {
	t.Parallel()
	archive := sampleArchive{directory: t.TempDir(), identityFile: filepath.Join(t.TempDir(), "source.key")}
	runProgram(t, playheadPath, "keygen", archive.identityFile)
	writeOpenGOPsWithOneHalfTurn(t, archive.getPath("turned.ts"))
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 80, End: 120, FillerBytes: 70 << 20, HasEarlySets: true,
	}
	spliced := splice.Generate(t, "spliced.mp4")
	require.NoError(t, os.WriteFile(archive.getPath("spliced.mp4"), spliced, 0o600))
	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile, "--chunk-size", "4MiB",
		archive.getPath("spliced.mp4"), archive.getPath("gap.playhead"))
	chunks, err := filepath.Glob(archive.getPath("gap/*"))
	require.NoError(t, err)
	// The only SPS outside the container's header has a length before it, and the High profile after it.
	changeOffset := bytes.Index(spliced[len(spliced)/4:], []byte{0x67, 100, 0}) + len(spliced)/4
	require.NoError(t, os.Remove(chunks[changeOffset>>22]))

	for _, requiresIndex := range []bool{true, false} {
		t.Run(fmt.Sprint("require-index=", requiresIndex), func(t *testing.T) {
			arguments := append(archive.getUpArguments(), fmt.Sprint("--require-index=", requiresIndex))
			gateway := &client.Client{BaseURL: startCluster(t, arguments...).Gateways[0]}
			if !requiresIndex {
				require.Contains(t, runFailingProgram(t, "index", "--gateway", gateway.BaseURL, "."), "Titles: 2 ok, 1 damaged.")
			}
			seekTitle := func(id string, index int) (status int, file []byte) {
				var title *client.Title
				require.Eventually(t, func() bool {
					title, err = gateway.GetTitle(t.Context(), id)
					return err == nil
				}, changeTimeout, serverPollInterval)
				track := title.Renditions[0]
				response := sendRequest(t, http.MethodGet, gateway.BaseURL+track.FormatSegmentURL(index), nil)
				return response.Status, slices.Concat(sendRequest(t, http.MethodGet, gateway.BaseURL+track.InitURL, nil).Body, response.Body)
			}
			_, file := seekTitle("spliced.mp4", splice.End-1)
			require.True(t, splice.MatchesGOP(t, splice.End-1, file))
			_, file = seekTitle("turned.ts", 6)
			require.False(t, isTopLeftWhite(t, file))
			_, file = seekTitle("turned.ts", 0)
			require.True(t, isTopLeftWhite(t, file))
			status, _ := seekTitle("gap.playhead", splice.End-1)
			require.Equal(t, http.StatusUnprocessableEntity, status)
			_, file = seekTitle("gap.playhead", 2)
			require.True(t, splice.MatchesGOP(t, 2, file))
			for id, expected := range map[string]bool{"spliced.mp4": true, "gap.playhead": false} {
				require.Eventually(t, func() bool {
					title, err := gateway.GetTitle(t.Context(), id)
					return err == nil && title.IsIndexed == expected
				}, changeTimeout, serverPollInterval)
			}
		})
	}
}
