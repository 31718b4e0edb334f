package ffmpeg

import (
	"context"
	"flag"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/source"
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

func (d *memoryDigests) LoadRecord(_ context.Context, number uint32) ([]byte, error) {
	record, _ := d.Load(number)
	data, _ := record.([]byte)
	return data, nil
}

func (d *memoryDigests) ReadRecord(ctx context.Context, number uint32) ([]byte, error) {
	return d.LoadRecord(ctx, number)
}

func (d *memoryDigests) SaveRecord(_ context.Context, number uint32, record []byte) (bool, error) {
	d.Store(number, record)
	return true, nil
}

func (d *memoryDigests) GetID() any { return d }

func (*memoryDigests) ReadOtherRecords(context.Context, uint32) ([][]byte, error) { return nil, nil }

func (*memoryDigests) StartSave(func(context.Context)) bool { return false }

// BenchmarkIndexSource measures the index pass over one title of an archive, with empty caches and its child processes.
func BenchmarkIndexSource(b *testing.B) {
	if *indexedName == "" {
		b.Skip("it needs -archive and -title")
	}
	title := &testTitle{}
	title.openEncoder(b, Config{CopyLimits: remux.Limits{VideoBitsPerSecond: remux.DefaultMaxBitsPerSecond}})
	var file source.File
	var result encoder.IndexResult
	var readBytes float64
	startCPUTime := readCPUTime(b)
	for b.Loop() {
		var countReadBytes func() float64
		config := archive.Config{Location: *archiveLocation, IdentityFiles: strings.Fields(*identityPath)}
		file, countReadBytes = openArchivedFile(b, config, *indexedName)
		result = title.runIndexPass(sealed.WithDigestStore(b.Context(), &memoryDigests{}), b, file)
		readBytes += countReadBytes()
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	sourceBytes := float64(b.N) * float64(file.Size())
	b.ReportMetric(sourceBytes/1e9/(readCPUTime(b)-startCPUTime).Seconds(), "GB/cpu-s")
	b.ReportMetric(readBytes/sourceBytes, "read-ratio")
	b.ReportMetric(float64(usage.Maxrss)*1024/1e6, "peak-MB")
	require.Equal(b, encoder.IndexOK, result.Status, result.Detail)
	if err := title.compareOutput(b, file, result.Probe); err != nil {
		b.Log(err)
	}
}
