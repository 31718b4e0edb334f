package archive

import (
	"fmt"
	"io"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/s3test"
	"github.com/dimora/playhead/internal/source/sequential"
)

// BenchmarkWholeRead reads 256 MiB of GCM chunks from a model of S3: 30 ms, 80 MB/s for each request and 300 MB/s in all.
func BenchmarkWholeRead(b *testing.B) {
	const titleBytes = 256 << 20
	for _, chunkBytes := range []int{1 << 20, 16 << 20, 64 << 20} {
		f := newFixture(b, b.TempDir())
		f.writeGCMTitle(generateBytes(1, titleBytes), chunkBytes)
		server := httptest.NewServer(objectserver.NewHandler(objectserver.Config{
			Directory: f.config.Location, Latency: 30 * time.Millisecond, RequestBytesPerSecond: 80e6, TotalBytesPerSecond: 300e6,
		}))
		b.Cleanup(server.Close)
		s3test.SetEnvironment(b, server.URL)
		f.config.Location = "s3://archive"
		for _, mode := range []string{"cached", "single-use", "pass"} {
			b.Run(fmt.Sprintf("chunk=%dMiB/%s", chunkBytes>>20, mode), func(b *testing.B) {
				b.SetBytes(titleBytes)
				var readBytes int
				for b.Loop() {
					opened, err := f.openTitle("1/film.playhead")
					require.NoError(b, err)
					ctx, pass := sequential.Start(b.Context())
					switch mode {
					case "cached":
						ctx = b.Context()
					case "single-use":
						ctx = source.MarkSingleUse(b.Context())
					}
					_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, source.NewReader(ctx, opened), make([]byte, 256<<10))
					require.NoError(b, err)
					pass.Close()
					readBytes += getReadBytes(opened)
				}
				b.ReportMetric(float64(readBytes)/float64(b.N)/titleBytes, "read-ratio")
			})
		}
	}
}
