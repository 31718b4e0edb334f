package ffmpeg

import (
	"slices"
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

func TestZscaleFollowsAChangeOfRangeDepthOrSize(t *testing.T) {
	t.Parallel()
	// Each passage has the luma 76 in limited range.
	const (
		full      = "s=768x432:d=1,format=yuvj420p,geq=lum=70:cb=128:cr=128 -color_range pc"
		limited   = "s=768x432:d=1,format=yuv420p,geq=lum=76:cb=128:cr=128 -color_range tv"
		deep      = "s=768x432:d=1,format=yuv420p10le,geq=lum=304:cb=512:cr=512 -color_range tv"
		deepFull  = "s=768x432:d=1,format=yuv420p10le,geq=lum=280:cb=512:cr=512 -color_range pc"
		smallFull = "s=384x216:d=1,format=yuvj422p,geq=lum=70:cb=128:cr=128 -color_range pc"
	)
	for name, passages := range map[string][]string{"full range": {full, limited, smallFull}, "10 bits": {deep, deepFull, full}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stream []byte
			for _, passage := range passages {
				stream = append(stream, generateFile(t, "h264", "-f lavfi -i color=%s -colorspace bt709 -preset ultrafast", passage)...)
			}
			title := probeTitle(t, generateFile(t, "mp4", "-i %s -c copy", writeTemporaryFile(t, "joined.h264", stream)))
			levels := runFFmpeg(t, title.encodeTrack(t, segment.Track360p, 2), "-i - -vf crop=2:2,extractplanes=y -f rawvideo -")
			require.InDeltaSlice(t, slices.Repeat([]byte{76}, 4*75), levels, 1)
		})
	}
}
