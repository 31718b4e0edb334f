package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

const (
	vp9Options  = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 "
	av1Options  = "-c:v libaom-av1 -cpu-used 8 "
	hevcOptions = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:scenecut=0:open-gop=0 "
)

// writeNoise writes 768x432 video whose bit rate options determine, and a tone.
func writeNoise(t *testing.T, path, options string) {
	runProgram(t, "ffmpeg", append(strings.Fields("-v error -f lavfi -i color=gray:s=192x108:r=10,noise=c0s=40:allf=t,scale=768:432 "+
		"-f lavfi -i sine -threads 2 "+options), path)...)
}

// This test is not parallel, because it requires real-time playback.
func TestBrowsersFallBackFromOriginalsOfOtherCodecs(t *testing.T) {
	requireBrowser(t)
	source := t.TempDir()
	writeNoise(t, filepath.Join(source, "vp9.webm"), vp9Options+"-t 90 -g 40 -b:v 3M -c:a libopus")
	writeNoise(t, filepath.Join(source, "hevc.mp4"), hevcOptions+"-t 8 -g 40 -b:v 100k -ac 6")
	gateway := &client.Client{BaseURL: startCluster(t, source, "--worker-slots", "2").Gateways[0]}
	for id, expected := range map[string]string{"vp9.webm": "vp09.00.30.08", "hevc.mp4": "hvc1.1.6.L90.90"} {
		title, err := gateway.GetTitle(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, expected, title.Original.Codecs)
	}
	runProgram(t, playheadPath, "warm", "--gateway", gateway.BaseURL, "vp9.webm")
	require.NoError(t, newBrowserTest(t, "codecs", gateway.BaseURL).Run())
}
