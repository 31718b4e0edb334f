package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestDisplayMatrixIsApplied(t *testing.T) {
	t.Parallel()
	// Each matrix [a b c d] reverses its filter.
	for filter, matrix := range map[string][4]int32{
		"transpose=clock": {0, -1, 1, 0}, "transpose=cclock": {0, 1, -1, 0}, "transpose=clock_flip": {0, -1, -1, 0},
		"hflip": {-1, 0, 0, 1}, "hflip,vflip": {-1, 0, 0, -1},
	} {
		data := signal{extension: "mp4", options: h264Options + "-an -frames:v 4", videoFilter: filter}.generateSource(t)
		const matrixOffset = 44
		_, err := binary.Encode(data[bytes.Index(data, []byte("tkhd"))+matrixOffset:], binary.BigEndian,
			[]int32{matrix[0] << 16, matrix[1] << 16, 0, matrix[2] << 16, matrix[3] << 16})
		require.NoError(t, err)
		title := probeTitle(t, data)
		require.Equal(t, 160, title.Manifest.Tracks[0].Width, filter)
		require.Equal(t, []int{0, 1, 2, 3}, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)), filter)
	}
}

type color [3]float64

func (c color) mapComponents(convert func(float64) float64) color {
	return color{convert(c[0]), convert(c[1]), convert(c[2])}
}

// convertToYCbCr returns limited-range 8-bit values for an R'G'B' signal.
func (c color) convertToYCbCr(redWeight, blueWeight float64) color {
	luma := redWeight*c[0] + (1-redWeight-blueWeight)*c[1] + blueWeight*c[2]
	return color{16 + 219*luma, 128 + 112*(c[2]-luma)/(1-blueWeight), 128 + 112*(c[0]-luma)/(1-redWeight)}
}

// encodePQ and encodeHLG take light relative to the reference white of 203 cd/m².
func encodePQ(light float64) float64 {
	power := math.Pow(light*203/10000, 0.1593017578125)
	return math.Pow((0.8359375+18.8515625*power)/(1+18.6875*power), 78.84375)
}

func encodeHLG(light float64) float64 {
	scene := math.Pow(light*203/1000, 1/1.2)
	if scene <= 1.0/12 {
		return math.Sqrt(3 * scene)
	}
	return 0.17883277*math.Log(12*scene-0.28466892) + 0.55991073
}

// transcodeColor returns the output pixel for a 10-bit source of one colour with the setparams options tags.
func transcodeColor(t *testing.T, pixel color, tags string) color {
	var planes []byte
	for _, value := range pixel {
		planes = append(planes, slices.Repeat(binary.LittleEndian.AppendUint16(nil, uint16(math.Round(4*value))), 64*64)...)
	}
	title := probeTitle(t, generateFile(t, "mkv", "-f rawvideo -pix_fmt yuv444p10le -s 64x64 -i %s -vf setparams=%s -c:v ffv1",
		writeTemporaryFile(t, "frame", planes), tags))
	output := runFFmpeg(t, title.encodeTrack(t, segment.Track360p, 1), "-i - -f rawvideo -")
	return color{float64(output[0]), float64(output[64*64]), float64(output[len(output)-1])}
}

func TestColorIsConvertedToBT709(t *testing.T) {
	t.Parallel()
	light := orange.mapComponents(func(value float64) float64 { return math.Pow(value, 2.4) })
	wideLight := color{ // ITU-R BT.2087
		0.6274*light[0] + 0.3293*light[1] + 0.0433*light[2],
		0.0691*light[0] + 0.9195*light[1] + 0.0114*light[2],
		0.0164*light[0] + 0.0880*light[1] + 0.8956*light[2],
	}
	encodeWide := func(transfer func(float64) float64) color {
		return wideLight.mapComponents(transfer).convertToYCbCr(0.2627, 0.0593)
	}
	const wideTags = "range=tv:colorspace=bt2020nc:color_primaries=bt2020:color_trc="
	expected := orange.convertToYCbCr(0.2126, 0.0722)
	fullRange := expected.mapComponents(func(value float64) float64 { return 128 + (value-128)*255/224 })
	fullRange[0] = (expected[0] - 16) * 255 / 219
	for tags, pixel := range map[string]color{
		"range=tv":                  orange.convertToYCbCr(0.299, 0.114),
		"range=pc:colorspace=bt709": fullRange,
		wideTags + "bt2020-10":      encodeWide(func(value float64) float64 { return math.Pow(value, 1/2.4) }),
		wideTags + "smpte2084":      encodeWide(encodePQ),
		wideTags + "arib-std-b67":   encodeWide(encodeHLG),
	} {
		actual := transcodeColor(t, pixel, tags)
		require.InDeltaSlice(t, expected[:], actual[:], 3, "%s: %v, expected %v", tags, actual, expected)
	}
	computeHighlightLuma := func(light float64) float64 {
		return transcodeColor(t, color{16 + 219*encodePQ(light), 128, 128}, wideTags+"smpte2084")[0]
	}
	require.IsIncreasing(t, []float64{200, computeHighlightLuma(2), computeHighlightLuma(5), 235}, "highlights are clipped")
}

func TestResizingKeepsColorAndRange(t *testing.T) {
	t.Parallel()
	for colorRange, expectedPixel := range map[string][]int{"tv": {200, 64, 160}, "pc": {188, 72, 156}} {
		title := probeTitle(t, generateFile(t, "mkv",
			"-f lavfi -i color=s=1280x720:d=0.1 -vf lutyuv=200:64:160,setparams=range=%s -c:v ffv1", colorRange))
		for _, track := range title.Manifest.Tracks {
			pixels := runFFmpeg(t, title.encodeTrack(t, track.Track, 1), "-i - -vf crop=2:2 -f rawvideo -")
			require.InDeltaSlice(t, expectedPixel, pixels[len(pixels)-3:], 2, "%s range, %s", colorRange, track.Track)
		}
	}
}

func TestVideoWithAnUnusualMatrixPlays(t *testing.T) {
	t.Parallel()
	for _, matrix := range []int{3, 8, 10, 200} {
		options := fmt.Sprint(h264Options, "-an -frames:v 4 -bsf:v h264_metadata=matrix_coefficients=", matrix)
		title := probeTitle(t, signal{extension: "mp4", options: options}.generateSource(t))
		require.Equal(t, []int{0, 1, 2, 3}, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)), matrix)
	}
}
