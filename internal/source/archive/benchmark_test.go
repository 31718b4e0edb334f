package archive

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/s3test"
)

const (
	benchmarkTitleBytes = 64 << 20
	// seekOffset is aligned with no block or chunk.
	seekOffset = 20_300_000
)

// readSequentially reads length bytes in pieces of 32 KiB, as an HTTP response to ffmpeg does.
func readSequentially(b *testing.B, reader io.ReaderAt, length int64) {
	buffer := make([]byte, 32<<10)
	for offset := int64(0); offset < length; offset += int64(len(buffer)) {
		if _, err := reader.ReadAt(buffer, seekOffset+offset); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkRemoteSeek reads 2 s and 10 s of an 8 Mbit/s age file with an empty
// cache, through a proxy that models S3: 30 ms and 80 MB/s for each request.
func BenchmarkRemoteSeek(b *testing.B) {
	serverURL := s3test.Start(b)
	f := newFixture(b, s3test.Location)
	f.writeTitle("film.age", generateBytes(1, benchmarkTitleBytes))
	startProxy(b, serverURL, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		var first, last int64
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		time.Sleep(30*time.Millisecond + time.Duration(last-first)*time.Second/80e6)
		server.ServeHTTP(writer, request)
	})
	for _, length := range []int64{2e6, 10e6} {
		for _, sizes := range [][2]int64{{64, 0}, {1024, 0}, {4096, 0}, {1024, 2048}, {1024, 6144}, {1024, 12288}, {256, 6144}} {
			b.Run(fmt.Sprintf("read=%dMB/block=%dKiB/ahead=%dKiB", length/1e6, sizes[0], sizes[1]), func(b *testing.B) {
				catalog := f.openCatalog()
				catalog.blockBytes = sizes[0] << 10
				opened, err := catalog.OpenObject(b.Context(), "film.age")
				require.NoError(b, err)
				for b.Loop() {
					catalog.blocks = blockcache.New(DefaultCacheBytes, sizes[1]<<10)
					readSequentially(b, source.NewReader(b.Context(), opened), length)
				}
				b.ReportMetric(float64(getReadBytes(opened))/float64(b.N)/1e6, "MB-read/op")
			})
		}
	}
}

// BenchmarkLocalSeek opens a title and reads 2 MB with empty caches, from the page cache.
func BenchmarkLocalSeek(b *testing.B) {
	f := newFixture(b, b.TempDir())
	catalog := f.openCatalog()
	for _, name := range nameOfEachFormat {
		f.writeTitle(name, generateBytes(1, benchmarkTitleBytes))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				catalog.blocks = blockcache.New(DefaultCacheBytes, 0)
				opened, err := catalog.OpenObject(b.Context(), name)
				require.NoError(b, err)
				readSequentially(b, source.NewReader(b.Context(), opened), 2e6)
			}
		})
	}
}

func BenchmarkListFlatDirectory(b *testing.B) {
	for _, titleCount := range []int{10_000, 300_000} {
		b.Run(fmt.Sprint(titleCount), func(b *testing.B) {
			f := newFixture(b, b.TempDir())
			createLinks(b, f.config.Location, titleCount)
			catalog, cursor := f.openCatalog(), ""
			for b.Loop() {
				var err error
				_, cursor, err = catalog.List(b.Context(), cursor, 100)
				require.NoError(b, err)
			}
		})
	}
}
