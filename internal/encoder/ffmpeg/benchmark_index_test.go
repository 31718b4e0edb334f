package ffmpeg

import (
	"context"
	"flag"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/sealed"
)

var (
	archiveLocation = flag.String("archive", "", "--source of BenchmarkIndexSource")
	identityPath    = flag.String("identity", "", "--identity of BenchmarkIndexSource")
	indexedName     = flag.String("title", "", "name of the title that BenchmarkIndexSource reads")
)

// memoryDigests implements sealed.DigestStore.
type memoryDigests struct{ sync.Map }

func (d *memoryDigests) LoadRecord(_ context.Context, number uint32) []byte {
	record, _ := d.Load(number)
	data, _ := record.([]byte)
	return data
}

func (d *memoryDigests) SaveRecord(_ context.Context, number uint32, record []byte) error {
	d.Store(number, record)
	return nil
}

func (*memoryDigests) OfferRecord(uint32, []byte) bool { return false }

// BenchmarkIndexSource measures the index pass over one title of an archive, with empty caches and its child processes.
func BenchmarkIndexSource(b *testing.B) {
	if *indexedName == "" {
		b.Skip("it needs -archive and -title")
	}
	title := &testTitle{}
	title.openEncoder(b, Config{CopyLimits: remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond}})
	var sourceBytes, readBytes float64
	startCPUTime := readCPUTime(b)
	for b.Loop() {
		registry := prometheus.NewRegistry()
		catalog, err := archive.Open(archive.Config{
			Location: *archiveLocation, IdentityFiles: strings.Fields(*identityPath), Metrics: registry,
		})
		require.NoError(b, err)
		revision, err := catalog.GetRevision(b.Context(), *indexedName)
		require.NoError(b, err)
		file, err := catalog.Open(b.Context(), *indexedName, revision)
		require.NoError(b, err)
		result, err := title.encoder.IndexSource(sealed.WithDigestStore(b.Context(), &memoryDigests{}), segment.TitleRef{}, file, func(int64) error { return nil })
		require.NoError(b, err)
		require.Equal(b, encoder.IndexOK, result.Status, result.Detail)
		families, err := registry.Gather()
		require.NoError(b, err)
		for _, family := range families {
			if family.GetName() == "playhead_source_read_bytes_total" {
				readBytes += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
		sourceBytes += float64(file.Size())
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(sourceBytes/1e9/(readCPUTime(b)-startCPUTime).Seconds(), "GB/cpu-s")
	b.ReportMetric(readBytes/sourceBytes, "read-ratio")
	b.ReportMetric(float64(usage.Maxrss)*1024/1e6, "peak-MB")
}
