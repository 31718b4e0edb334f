package e2e

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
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

// sampleResidentMemory updates peakBytes, by role, for nodes. "worker+ffmpeg" adds the children of the workers.
func sampleResidentMemory(b *testing.B, nodes []launcher.Node, peakBytes map[string]int) {
	processes, err := procfs.AllProcs()
	assert.NoError(b, err)
	treeBytes := map[int]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil { // The process can have exited.
			treeBytes[stat.PID] += stat.ResidentMemory()
			treeBytes[stat.PPID] += stat.ResidentMemory()
		}
	}
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		assert.NoError(b, err)
		status, err := process.NewStatus()
		assert.NoError(b, err)
		peakBytes[node.Role] = max(peakBytes[node.Role], int(status.VmHWM))
		if node.Role == launcher.RoleWorker {
			peakBytes["worker+ffmpeg"] = max(peakBytes["worker+ffmpeg"], treeBytes[node.PID])
		}
	}
}

// watchResidentMemory samples the memory of nodes until reportPeaks is called.
func watchResidentMemory(b *testing.B, nodes []launcher.Node) (reportPeaks func()) {
	var sampler sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	peakBytes := map[string]int{}
	sampler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			sampleResidentMemory(b, nodes, peakBytes)
		}
	})
	return func() {
		cancel()
		sampler.Wait()
		for role, byteCount := range peakBytes {
			b.ReportMetric(float64(byteCount)/1e6, role+"-peak-MB")
		}
	}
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
	nodes, err := cluster.ListNodes("")
	require.NoError(b, err)
	defer watchResidentMemory(b, nodes)()
	results, viewers := measurements{}, map[string]viewer{}
	for _, size := range []string{"small", "large"} {
		file := openForWriting(b, filepath.Join(directory, names[size]))
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		info, err := file.Stat()
		require.NoError(b, err)
		readBefore, start := countReadMegabytes(), time.Now()
		viewers[size] = newViewer(b, cluster.Gateways[0], names[size], "viewer-"+size)
		probeMilliseconds := measureMilliseconds(start)
		milliseconds, _ := viewers[size].measureSeek(b, 0)
		results.addValue(size+"-GB", float64(info.Size())/1e9)
		results.addValue(size+"-first-play-ms", probeMilliseconds+milliseconds)
		results.addValue(size+"-first-play-MB", countReadMegabytes()-readBefore)
	}
	const seekCount = 11
	for seek := range seekCount {
		for size, v := range viewers {
			readBefore := countReadMegabytes()
			milliseconds, _ := v.measureSeek(b, v.listColdIndexes(seekCount)[seek])
			results.addValue(size+"-seek-ms", milliseconds)
			results.addValue(size+"-seek-MB", countReadMegabytes()-readBefore)
		}
	}
	results.reportMedians(b, "large-seek-ms", "small-seek-ms")
}
