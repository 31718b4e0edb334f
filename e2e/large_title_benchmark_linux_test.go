package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/launcher"
)

var largeTitleBitrate = flag.String("large-title-bitrate", "30M", "video bitrate of BenchmarkLargeTitle; 30M needs 42 GB of disk")

// consumingReader frees the disk blocks of a file as it reads them, so that sealing needs no room for a second copy.
type consumingReader struct {
	file   *os.File
	offset int64
}

func (r *consumingReader) Read(buffer []byte) (int, error) {
	const holeBytes = 256 << 20
	count, err := r.file.Read(buffer)
	if r.offset += int64(count); err == nil && r.offset%holeBytes < int64(count) {
		err = unix.Fallocate(int(r.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, r.offset)
	}
	return count, err
}

func openForWriting(b *testing.B, path string) *os.File {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(b, err)
	b.Cleanup(func() { file.Close() })
	return file
}

// BenchmarkLargeTitle alternates cold seeks in an encrypted 3-hour title and a
// clear 270 s title of the same bitrate. Neither starts in the page cache.
func BenchmarkLargeTitle(b *testing.B) {
	directory, identityFile := b.TempDir(), filepath.Join(b.TempDir(), "source.key")
	names, plaintext := map[string]string{"small": "small.mp4", "large": "large.mp4.age"}, filepath.Join(b.TempDir(), "large.mp4")
	writeNoisyVideo(b, filepath.Join(directory, names["small"]), *largeTitleBitrate, 2, 270)
	writeNoisyVideo(b, plaintext, *largeTitleBitrate, 2, 3*3600)
	runProgram(b, playheadPath, "keygen", identityFile)
	seal := exec.Command(playheadPath, "seal", "--identity", identityFile, "-", filepath.Join(directory, names["large"]))
	seal.Stdin, seal.Stderr = &consumingReader{file: openForWriting(b, plaintext)}, b.Output()
	require.NoError(b, seal.Run())

	cluster := startCluster(b, directory, "--identity", identityFile)
	countReadMegabytes := func() float64 {
		byteCount, err := cluster.SumMetric(b.Context(), launcher.RoleWorker, "playhead_source_read_bytes_total")
		require.NoError(b, err)
		return byteCount / 1e6
	}
	unix.Sync()
	results, viewers := measurements{}, map[string]viewer{}
	for _, size := range []string{"small", "large"} {
		file := openForWriting(b, filepath.Join(directory, names[size]))
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		info, err := file.Stat()
		require.NoError(b, err)
		readBefore, start := countReadMegabytes(), time.Now()
		viewers[size] = newViewer(b, cluster.Gateways[0], names[size], "")
		probeMilliseconds := measureMilliseconds(start)
		milliseconds, _ := viewers[size].measureSeek(b, 0)
		results.addValue(size+"-GB", float64(info.Size())/1e9)
		results.addValue(size+"-first-play-ms", probeMilliseconds+milliseconds)
		results.addValue(size+"-first-play-MB", countReadMegabytes()-readBefore)
	}
	const seekCount = 11
	for seek := range seekCount {
		for size, v := range viewers {
			milliseconds, _ := v.measureSeek(b, v.listColdIndexes(seekCount)[seek])
			results.addValue(size+"-seek-ms", milliseconds)
		}
	}
	results.reportMedians(b, "large-seek-ms", "small-seek-ms")
}
