package e2e

import (
	"cmp"
	"encoding/json"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/mediatest"
)

// formatTitle is an element of TITLES in web/test/formats.test.js.
type formatTitle struct {
	Name        string
	FrameRate   int
	SeekFrames  []int
	AspectRatio float64

	clip         mediatest.Clip
	change       mediatest.Change
	muxerOptions string
}

// The probe reads neither of the changed GOPs of a large clip.
const firstChangedGOP, changedGOPCount = 6, 2

func (f *formatTitle) writeSource(t *testing.T, path string) {
	f.FrameRate, f.AspectRatio = cmp.Or(f.FrameRate, 12), cmp.Or(f.AspectRatio, 160.0/96)
	f.clip.FrameRate, f.clip.GOPFrames = strconv.Itoa(f.FrameRate), cmp.Or(f.clip.GOPFrames, 2*f.FrameRate)
	clip := f.clip.Encode(t)
	if clip.IsLarge = f.change != nil; clip.IsLarge {
		f.change(t, clip, firstChangedGOP, firstChangedGOP+changedGOPCount)
	}
	clip.WriteFile(t, path, f.muxerOptions)
	for offset, gop := range []int{firstChangedGOP, 1, firstChangedGOP + 1, 10, firstChangedGOP} {
		f.SeekFrames = append(f.SeekFrames, gop*clip.GOPFrames+offset-1)
	}
}

func TestBrowsersPlayEveryFormatOfOriginal(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	requirePrograms(t, "firefox-esr")
	const fullRange = "scale=out_range=pc,setparams=range=unknown"
	openGOP := mediatest.UncopyableChanges["open_gop"]
	titles, archive := []*formatTitle{
		{Name: "open-gop.mkv", change: openGOP},
		{Name: "inherited-pps.playhead", change: mediatest.UncopyableChanges["inherited_quantization"]},
		{Name: "baseline-size.mp4", change: mediatest.UncopyableChanges["temporary_size"],
			clip: mediatest.Clip{X264Parameters: "cabac=0:8x8dct=0:bframes=0:weightp=0"}},
		{Name: "unconstrained.mp4", change: mediatest.ClearConstraintFlags,
			clip: mediatest.Clip{X264Parameters: "cabac=0:8x8dct=0:bframes=0:weightp=0"}},
		{Name: "padded.mp4", change: mediatest.CopyableChanges["padded_slices"]},
		{Name: "sei-samples.mp4", FrameRate: 25, change: mediatest.CopyableChanges["sei_samples"]},
		{Name: "one-fps.mp4", FrameRate: 1, clip: mediatest.Clip{GOPFrames: 5, X264Parameters: "bframes=0"}},
		{Name: "one-fps-reordered.mp4", FrameRate: 1, clip: mediatest.Clip{GOPFrames: 9}},
		{Name: "five-fps-replaced.mkv", FrameRate: 5, change: mediatest.UncopyableChanges["temporary_entropy"]},
		{Name: "full-range.mkv", clip: mediatest.Clip{Filter: fullRange}, muxerOptions: "-color_range pc", change: openGOP},
		{Name: "full-range-sps.mp4", clip: mediatest.Clip{Filter: "format=yuvj420p,setparams=colorspace=smpte170m"}},
		{Name: "matrix-only.mp4", clip: mediatest.Clip{Filter: "setparams=colorspace=smpte170m"}},
		{Name: "reserved-matrix.mp4",
			muxerOptions: "-bsf:v h264_metadata=colour_primaries=1:transfer_characteristics=1:matrix_coefficients=200"},
		{Name: "level-5.2.mp4", clip: mediatest.Clip{
			Size: "2560x1536", Filter: "setparams=colorspace=smpte170m", X264Parameters: "level=5.2:crf=36", GOPFrames: 4,
		}},
		{Name: "anamorphic.mkv", clip: mediatest.Clip{Filter: "setsar=4/3"}, AspectRatio: 160.0 / 72, change: openGOP},
		{Name: "container-aspect.mp4", muxerOptions: "-aspect 1", AspectRatio: 1},
		{Name: "container-square.mkv", clip: mediatest.Clip{Filter: "setsar=2"}, muxerOptions: "-aspect 160:96"},
		{Name: "rotated-90.mp4", clip: mediatest.Clip{Filter: "transpose=clock"}, muxerOptions: "-metadata:s:v rotate=90",
			change: mediatest.UncopyableChanges["temporary_entropy"]},
		{Name: "rotated-270.mp4", clip: mediatest.Clip{Filter: "transpose=cclock,setsar=3/4"}, muxerOptions: "-metadata:s:v rotate=270",
			AspectRatio: 160.0 / 72},
		{Name: "rotated-180.mp4", clip: mediatest.Clip{Filter: "hflip,vflip"}, muxerOptions: "-metadata:s:v rotate=180"},
		{Name: "slides.mp4", FrameRate: 2, clip: mediatest.Clip{GOPFrames: 80, X264Parameters: "bframes=0"}},
		{Name: "container-709.mkv", clip: mediatest.Clip{Filter: "colormatrix=bt601:bt709,setparams=colorspace=unknown"},
			muxerOptions: "-colorspace bt709"},
		{Name: "vp9.webm", muxerOptions: vp9Options + "-colorspace smpte170m -g 24 -c:a libopus"},
		{Name: "vp9-anamorphic.mp4", AspectRatio: 1,
			muxerOptions: vp9Options + "-colorspace smpte170m -g 24 -pix_fmt yuv420p10le -aspect 1 -ac 6"},
		{Name: "av1.mkv", muxerOptions: av1Options + "-g 24 -c:a libopus -ac 6"},
		{Name: "av1-709.mp4", clip: mediatest.Clip{Filter: "colormatrix=bt601:bt709"},
			muxerOptions: av1Options + "-g 24 -colorspace bt709 -aspect 1", AspectRatio: 1},
		{Name: "hevc.mp4", muxerOptions: hevcOptions + "-colorspace smpte170m -g 24"},
		{Name: "hevc-anamorphic.mkv", AspectRatio: 1,
			muxerOptions: hevcOptions + "-colorspace smpte170m -g 24 -pix_fmt yuv420p10le -aspect 1"},
		{Name: "indexed.ts"},
	}, writeSampleArchive(t)
	for _, title := range titles {
		title.writeSource(t, archive.getPath(strings.Replace(title.Name, "inherited-pps.playhead", "clear.mp4", 1)))
	}
	runProgram(t, playheadPath, "manifest", "--identity", archive.identityFile,
		"--aes-keys", writeGCMChunks(t, archive, "inherited-pps"), archive.getPath("inherited-pps.playhead"))
	encoded, err := json.Marshal(titles)
	require.NoError(t, err)
	gatewayURL := startCluster(t, archive.getPath(""), "--identity", archive.identityFile).Gateways[0]
	runProgram(t, playheadPath, "index", "--gateway", gatewayURL, "indexed.ts")
	require.NoError(t, newBrowserTest(t, "formats", gatewayURL, "TITLES="+string(encoded)).Run())

	for userAgent, expectedTrack := range map[string]string{
		"AppleWebKit/537.36 Chrome/156.0 Safari/537.36": "original",
		"AppleWebKit/605.1.15 Safari/604.1":             "360p", "AppleCoreMedia/1.0": "360p",
	} {
		for _, id := range []string{"rotated-180.mp4", "one-fps-reordered.mp4"} {
			response := sendRequest(t, http.MethodGet, gatewayURL+"/v1/titles/"+id+"/playlist.m3u8", nil, "User-Agent", userAgent)
			require.Contains(t, string(response.Body), "/"+expectedTrack+"/", userAgent)
			require.Equal(t, expectedTrack == "original", strings.Contains(string(response.Body), "/original/"), userAgent)
		}
	}
}

func TestReplacementsAreStoredInDigestOnlyMode(t *testing.T) {
	t.Parallel()
	title, source := formatTitle{Name: "film.mkv", change: mediatest.UncopyableChanges["open_gop"]}, t.TempDir()
	title.writeSource(t, filepath.Join(source, title.Name))
	cluster := startCluster(t, source, "--original-digest-only")
	require.Equal(t, mediatest.GOPCount*title.clip.GOPFrames,
		countDecodedFrames(t, cluster.Gateways[0]+"/v1/titles/film.mkv/original.m3u8"))
	expected := fetchOriginal(t, cluster.Gateways[0], title.Name)
	require.NoError(t, cluster.Stop())

	cluster = startClusterIn(t, cluster.DataDirectory, source, "--original-digest-only", "--workers", "1")
	requireSameBodies(t, expected, fetchOriginal(t, cluster.Gateways[0], title.Name))
	// The GOP before an open one needs a replacement too.
	require.EqualValues(t, len(expected)-changedGOPCount-1, sumWorkerMetric(t, cluster, "playhead_remuxes_total"))
}
