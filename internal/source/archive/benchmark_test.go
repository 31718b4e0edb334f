package archive

import (
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/objectserver"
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
			b.Error(err)
			return
		}
	}
}

// BenchmarkSharedSeek lets 20 of 40 workers open one cold title and read the same 3 MB of it, as the parts of a split segment
// do. Each worker has its own model of S3: 30 ms, 80 MB/s for each request and 300 MB/s in all.
func BenchmarkSharedSeek(b *testing.B) {
	const workerCount, readerCount = 40, 20
	for _, chunkBytes := range []int{16 << 20, 64 << 20} {
		f := newFixture(b, b.TempDir())
		f.writeGCMTitle(generateBytes(1, benchmarkTitleBytes), chunkBytes)
		directory := f.config.Location
		f.config.Location, f.config.CacheBytes, f.config.ChunkCacheBytes = "s3://archive", 32<<20, 0
		for _, mode := range []string{"unshared", "shared", "paused", "faulty"} {
			b.Run(fmt.Sprintf("chunk=%dMiB/%s", chunkBytes>>20, mode), func(b *testing.B) {
				config := objectserver.Config{
					Directory: directory, Latency: 30 * time.Millisecond, RequestBytesPerSecond: 80e6, TotalBytesPerSecond: 300e6,
					FaultRatio: map[string]float64{"faulty": 0.01}[mode], FaultDelay: 2 * time.Second,
				}
				workers := make([]*testWorker, workerCount)
				for index := range workers {
					server := httptest.NewServer(objectserver.NewHandler(config))
					b.Cleanup(server.Close)
					s3test.SetEnvironment(b, server.URL)
					workers[index] = startWorker(b, f.config)
				}
				if mode == "paused" {
					connectWorkers(workers, listenSilently(b), listenSilently(b), listenSilently(b), listenSilently(b))
				} else if mode != "unshared" {
					connectWorkers(workers)
				}
				var durations []time.Duration
				for b.Loop() {
					name := fmt.Sprint(len(durations), "/film.playhead")
					revision, err := workers[workerCount-1].GetRevision(b.Context(), name)
					require.NoError(b, err)
					durations = append(durations, timeSeek(b, workers[:readerCount], name, revision))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[b.N/2].Milliseconds()), "median-ms")
				b.ReportMetric(float64(durations[b.N-1].Milliseconds()), "max-ms")
				b.ReportMetric(float64(countReadBytes(workers))/float64(b.N)/1e6, "MB-read/op")
			})
		}
	}
}

// timeSeek returns the time until the last of workers has read 3 MB of a title.
func timeSeek(b *testing.B, workers []*testWorker, name, revision string) time.Duration {
	const length = 3e6
	startTime := time.Now()
	var readers sync.WaitGroup
	for _, worker := range workers {
		readers.Go(func() {
			if opened, err := worker.Open(b.Context(), name, revision); assert.NoError(b, err) {
				reader := source.NewReader(b.Context(), opened)
				source.SetReadPlan(reader, source.ReadPlan{{Start: seekOffset, End: seekOffset + length}})
				readSequentially(b, reader, length)
			}
		})
	}
	readers.Wait()
	return time.Since(startTime)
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
