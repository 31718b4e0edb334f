package ffmpeg

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// zscale resizes subsampled formats, and the scale filter 4:4:4, whose colours TestColorIsConvertedToBT709 checks.
func TestSubsampledFormatsHaveTheColorOf444(t *testing.T) {
	t.Parallel()
	const sdr, hdr = " -colorspace bt709", " -colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084"
	for tags, formats := range map[string][]string{
		"tv" + sdr: {"yuv444p", "yuv422p", "yuv420p10le", "yuv422p10le"},
		"pc" + sdr: {"yuvj444p", "yuvj420p", "yuvj422p", "yuv420p10le"},
		"tv" + hdr: {"yuv444p10le", "yuv420p10le"},
		"pc" + hdr: {"yuv444p10le", "yuv420p10le"},
	} {
		t.Run(tags, func(t *testing.T) {
			t.Parallel()
			var expected []byte
			for _, format := range formats {
				lumaSample, chromaSample := 70, 110
				if strings.HasSuffix(format, "10le") {
					lumaSample, chromaSample = 4*lumaSample, 4*chromaSample
				}
				title := probeTitle(t, generateFile(t, "mp4",
					"-f lavfi -i color=s=768x432:d=0.04,format=%s,geq=lum=%d:cb=%d:cr=%[3]d -color_range %s -c:v libx264 -preset ultrafast",
					format, lumaSample, chromaSample, tags))
				output := runFFmpeg(t, title.encodeTrack(t, segment.Track360p, 1), "-i - -f rawvideo -")
				actual := []byte{output[0], output[640*360], output[len(output)-1]}
				if expected == nil {
					expected = actual
				}
				require.InDeltaSlice(t, expected, actual, 1, "%s: %v, expected %v", format, actual, expected)
			}
		})
	}
}
