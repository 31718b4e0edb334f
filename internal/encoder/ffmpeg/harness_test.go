package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident/residenttest"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

var residentEncoderPath string

func TestMain(m *testing.M) { os.Exit(residenttest.RunTests(m, &residentEncoderPath)) }

// runFFmpeg runs ffmpeg with space-separated arguments and returns its standard output.
func runFFmpeg(t testing.TB, stdin []byte, format string, values ...any) []byte {
	t.Helper()
	arguments := strings.Fields("-y -v error -filter_threads 1 -threads 1 " + fmt.Sprintf(format, values...))
	var log strings.Builder
	command := exec.Command("ffmpeg", arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(stdin), &log
	output, err := command.Output()
	if strings.Contains(log.String(), "Unknown encoder") {
		t.Skip(log.String())
	}
	require.NoError(t, err, "ffmpeg %s: %s", arguments, &log)
	return output
}

// generateFile returns the file that ffmpeg writes under a name with extension.
func generateFile(t testing.TB, extension, format string, values ...any) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "source."+extension)
	runFFmpeg(t, nil, "%s -threads 1 %s", fmt.Sprintf(format, values...), path)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func writeTemporaryFile(t testing.TB, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// memoryFile implements source.File.
type memoryFile struct {
	data        []byte
	sidecars    []source.Sidecar
	isEncrypted bool
	readBytes   atomic.Int64
	// sparseReader is nil for a file that behaves like sealed chunks.
	sparseReader *io.SectionReader
	// fault, if set, fails the reads that include the middle byte, or one within faultMargin of it.
	fault       atomic.Pointer[error]
	faultMargin int64
}

func (f *memoryFile) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	if fault, middle := f.fault.Load(), f.Size()/2; fault != nil &&
		offset <= middle+f.faultMargin && middle-f.faultMargin < offset+int64(len(buffer)) {
		return 0, *fault
	}
	f.readBytes.Add(int64(len(buffer)))
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *memoryFile) Size() int64       { return int64(len(f.data)) }
func (f *memoryFile) IsEncrypted() bool { return f.isEncrypted }
func (f *memoryFile) Close() error      { return nil }

func (f *memoryFile) ReadSidecars(context.Context) ([]source.Sidecar, error) { return f.sidecars, nil }

func (f *memoryFile) NewSparseReader(context.Context) *io.SectionReader { return f.sparseReader }

// testTitle is a probed source.
type testTitle struct {
	encoder.Probe
	encoder *Encoder
	file    *memoryFile
	// threadCount is 0 for a count that varies by segment.
	threadCount int
	// warnings holds the encoder's log.
	warnings bytes.Buffer
}

func newTestTitle(t testing.TB, data []byte, sidecars ...source.Sidecar) *testTitle {
	title := &testTitle{file: &memoryFile{data: data, sidecars: sidecars}}
	title.openEncoder(t, Config{ResidentEncoderPath: residentEncoderPath})
	return title
}

// openEncoder replaces title.encoder.
func (title *testTitle) openEncoder(t testing.TB, config Config) {
	config.Logger = slog.New(slog.NewTextHandler(&title.warnings, nil))
	opened, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		opened.Close()
		opened = nil // t keeps this function, and the logger of opened refers to the source.
	})
	title.encoder = opened
}

func probeTitle(t testing.TB, data []byte, sidecars ...source.Sidecar) *testTitle {
	title := newTestTitle(t, data, sidecars...)
	var err error
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	return title
}

func (title *testTitle) newJob(track segment.Track, start, end uint32) encoder.Job {
	return encoder.Job{
		Manifest: title.Manifest, File: title.file, Track: track, Segments: segment.Range{Start: start, End: end},
		Threads:       cmp.Or(title.threadCount, 1+int(start%2)),
		LoadIndexPage: title.LoadIndexPage, Scans: &inlineScans{title: title},
	}
}

// encodeRun returns the segments that one job emits.
func (title *testTitle) encodeRun(t testing.TB, track segment.Track, start, end uint32) (segments [][]byte, err error) {
	err = title.encoder.Encode(t.Context(), title.newJob(track, start, end), func(index uint32, data []byte) error {
		require.Equal(t, start+uint32(len(segments)), index)
		segments = append(segments, data)
		return nil
	})
	return segments, err
}

// encodeTrack encodes runs of runLength segments in random order, and joins them to the init segment.
func (title *testTitle) encodeTrack(t *testing.T, track segment.Track, runLength uint32) []byte {
	count := title.Manifest.SegmentCount()
	runs := make([][]byte, (count+runLength-1)/runLength)
	for _, run := range rand.New(rand.NewPCG(1, uint64(track))).Perm(len(runs)) {
		segments, err := title.encodeRun(t, track, uint32(run)*runLength, min(uint32(run+1)*runLength, count))
		require.NoError(t, err)
		runs[run] = slices.Concat(segments...)
	}
	return slices.Concat(title.Manifest.FindTrack(track).InitSegment, slices.Concat(runs...))
}

var firstAudioTrack = segment.NewTrack(segment.KindAudio, 0)
