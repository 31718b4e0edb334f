package ffmpeg

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

var sourceDirectory = flag.String("source-dir", "", "directory that keeps the sources of BenchmarkWorstSegment between runs")

// BenchmarkWorstSegment encodes the 720p segment that starts 8 s into each
// kind of source, with a thread for each core that taskset allows.
func BenchmarkWorstSegment(b *testing.B) {
	const h264, hevc = "libx264 -preset veryfast -sc_threshold 0", "libx265 -preset ultrafast -x265-params log-level=none"
	const hdr = " -pix_fmt yuv420p10le -color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc"
	for _, kind := range []struct{ name, extension, size, codec string }{
		{"720p_gop2", "mp4", "1280x720", h264 + " -b:v 3M -g 60"},
		{"1080p_gop2", "mp4", "1920x1080", h264 + " -b:v 8M -g 60"},
		{"1080p_gop10", "mp4", "1920x1080", h264 + " -b:v 8M -g 300"},
		{"1080p_gop10_ts", "ts", "1920x1080", h264 + " -b:v 8M -g 300"},
		{"1080i_mpeg2_ts", "ts", "1920x1080", "mpeg2video -flags +ilme+ildct -b:v 15M -g 15 -bf 2"},
		{"2160p_hevc_hdr_gop2", "mkv", "3840x2160", hevc + hdr + " -b:v 25M -g 60"},
	} {
		b.Run(kind.name, func(b *testing.B) {
			path := filepath.Join(cmp.Or(*sourceDirectory, b.TempDir()), kind.name+"."+kind.extension)
			if _, err := os.Stat(path); err != nil {
				runFFmpeg(b, nil, "-f lavfi -i testsrc2=s=%s:r=30:d=10,noise=alls=12:allf=t -c:v %s %s", kind.size, kind.codec, path)
			}
			data, err := os.ReadFile(path)
			require.NoError(b, err)
			title := probeTitle(b, data)
			title.threadCount = runtime.NumCPU()
			for b.Loop() {
				_, err := title.encodeRun(b, segment.Track720p, 4, 5)
				require.NoError(b, err)
			}
		})
	}
}
