package ffmpeg

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// BenchmarkPacketIndex encodes single segments of each of -clips on one thread, before and after its index pass.
func BenchmarkPacketIndex(b *testing.B) {
	const firstSegment, segmentCount = 7, 8
	paths, err := filepath.Glob(*clipPattern)
	require.NoError(b, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(b, err)
		sampled, indexed := probeTitle(b, data), newTestTitle(b, data)
		indexed.Probe = indexed.runIndexPass(b.Context(), b, indexed.file).Probe
		for _, track := range []segment.Track{segment.Track720p, firstAudioTrack} {
			for _, title := range []*testTitle{sampled, indexed} {
				b.Run(fmt.Sprintf("%s/%s/indexed=%t", filepath.Base(path), track, title == indexed), func(b *testing.B) {
					title.openEncoder(b, Config{ResidentEncoderPath: residentEncoderPath})
					title.threadCount = 1
					title.file.readBytes.Store(0)
					startCPUTime := readCPUTime(b)
					for b.Loop() {
						for index := range uint32(segmentCount) {
							_, err := title.encodeRun(b, track, firstSegment+index, firstSegment+index+1)
							require.NoError(b, err)
						}
					}
					title.encoder.Close() // The time of a child counts once it has exited.
					b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()/float64(b.N*segmentCount), "cpu-s/segment")
					b.ReportMetric(float64(title.file.readBytes.Load())/1e6/float64(b.N*segmentCount), "read-MB/segment")
				})
			}
		}
	}
}
