package e2e

import (
	"net/http"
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
	const inputs = "-v error -f lavfi -i color=gray:s=192x108:r=10,noise=c0s=40:allf=t,scale=768:432 -f lavfi -i sine -threads 2 "
	runProgram(t, "ffmpeg", append(strings.Fields(inputs+options), path)...)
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
	for userAgent, expected := range map[string]bool{"Lavf/59.27.100": false, "AndroidXMedia3/1.4": false, "curl/8": true} {
		response := sendRequest(t, http.MethodGet, gateway.BaseURL+"/v1/titles/vp9.webm/playlist.m3u8", nil, "User-Agent", userAgent)
		require.Equal(t, expected, strings.Contains(string(response.Body), "/original"), userAgent)
	}
	runProgram(t, playheadPath, "warm", "--gateway", gateway.BaseURL, "vp9.webm")
	require.NoError(t, newBrowserTest(t, "codecs", gateway.BaseURL).Run())
}

func TestTransportStreamGainsAnOriginalAndKeepsItsSegments(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	writeNoise(t, filepath.Join(source, "film.ts"), "-t 6 -c:v libx264 -preset ultrafast -g 20 -c:a aac")
	gateway := &client.Client{BaseURL: startCluster(t, source, "--original-digest-only").Gateways[0]}
	stored, err := gateway.GetTitle(t.Context(), "film.ts")
	require.NoError(t, err)
	require.Nil(t, stored.Original)
	request := client.SegmentRequest{URL: stored.Renditions[0].FormatSegmentURL(1)}
	expected, err := gateway.GetSegment(t.Context(), request)
	require.NoError(t, err)

	runProgram(t, playheadPath, "index", "--gateway", gateway.BaseURL, "film.ts")
	require.Equal(t, 60, countDecodedFrames(t, gateway.BaseURL+"/v1/titles/film.ts/original.m3u8"))
	indexed, err := gateway.GetTitle(t.Context(), "film.ts")
	require.NoError(t, err)
	require.Equal(t, stored.Renditions, indexed.Renditions)
	actual, err := gateway.GetSegment(t.Context(), request)
	require.NoError(t, err)
	require.False(t, actual.WasCold)
	require.Equal(t, expected.Data, actual.Data)
}

func TestUncopyableHEVCSegmentGivesAVersionWithoutAnOriginal(t *testing.T) {
	t.Parallel()
	source, parts := t.TempDir(), t.TempDir()
	// The probe reads only the first GOPs of more than 8 MiB.
	for name, options := range map[string]string{"a.hevc": "qp=10 -t 14", "b.hevc": "cbqpoffs=6 -t 2"} {
		writeNoise(t, filepath.Join(parts, name), strings.TrimSpace(hevcOptions)+":keyint=20:bframes=0:repeat-headers=1:"+options)
	}
	runProgram(t, "ffmpeg", "-v", "error", "-i", "concat:"+filepath.Join(parts, "a.hevc")+"|"+filepath.Join(parts, "b.hevc"),
		"-c", "copy", filepath.Join(source, "film.mp4"))
	gateway := &client.Client{BaseURL: startCluster(t, source).Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "film.mp4")
	require.NoError(t, err)
	require.NotNil(t, title.Original)
	_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Original.FormatSegmentURL(7)})
	requireProblemCode(t, "version_gone", err)

	runProgram(t, playheadPath, "index", "--gateway", gateway.BaseURL, "film.mp4")
	title, err = gateway.GetTitle(t.Context(), "film.mp4")
	require.NoError(t, err)
	require.Nil(t, title.Original)
	require.Equal(t, 160, countDecodedFrames(t, gateway.BaseURL+title.PlaylistURL))
}
