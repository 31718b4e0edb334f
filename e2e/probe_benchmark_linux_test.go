package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/launcher"
)

// BenchmarkProbe times the first request for a 3-hour title, clear and encrypted, with one single-core worker.
func BenchmarkProbe(b *testing.B) {
	directory, identityFile := b.TempDir(), filepath.Join(b.TempDir(), "source.key")
	paths := map[string]string{"clear": filepath.Join(directory, "title.mp4"), "sealed": filepath.Join(directory, "title.mp4.age")}
	writeNoisyVideo(b, paths["clear"], "2M", 2, 3*3600)
	runProgram(b, playheadPath, "keygen", identityFile)
	runProgram(b, playheadPath, "seal", "--identity", identityFile, paths["clear"], paths["sealed"])
	runProgram(b, "sync")
	cluster := startCluster(b, directory, "--identity", identityFile, "--workers", "1", "--worker-slots", "1")
	workers, err := cluster.ListNodes(launcher.RoleWorker)
	require.NoError(b, err)
	runProgram(b, "taskset", "--all-tasks", "--pid", "1", fmt.Sprint(workers[0].PID))
	results := measurements{}
	for copyIndex := range 9 {
		for kind, path := range paths {
			name := fmt.Sprint(copyIndex, filepath.Base(path))
			require.NoError(b, os.Link(path, filepath.Join(directory, name)))
			time.Sleep(time.Second)
			start := time.Now()
			newViewer(b, cluster.Gateways[0], name, "")
			results.addValue(kind+"-ms", measureMilliseconds(start))
		}
	}
	results.reportMedians(b, "sealed-ms", "clear-ms")
}
