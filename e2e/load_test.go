package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/report"
)

func TestDistributedLoadVerifiesClusterAndAccountsForReadySegments(t *testing.T) {
	t.Parallel()
	clusterFlags := []string{"--workers", "2", "--worker-slots", "1", "--fake-cost", "20ms"}
	cluster := startCluster(t, append(clusterFlags, "--encoder", "fake", "--fake-segment-bytes", "4096", "--gateways", "2")...)
	gatewayURLs, directory := strings.Join(cluster.Gateways, ","), t.TempDir()
	tracePath := filepath.Join(directory, "trace.jsonl")
	lines := runProgram(t, benchPath, "trace", "storm", "--viewers", "20", "--seconds", "6")
	require.NoError(t, os.WriteFile(tracePath, []byte(lines), 0o600))
	runBench := func(arguments ...string) (result report.Report) {
		require.NoError(t, json.Unmarshal([]byte(runProgram(t, benchPath, append(arguments, "--trace", tracePath)...)), &result))
		return result
	}

	startAt, mergeArguments := fmt.Sprint(time.Now().Unix()+5), []string{"merge"}
	var generators []*exec.Cmd
	for index := range 2 {
		path := filepath.Join(directory, fmt.Sprint(index))
		generator := exec.CommandContext(t.Context(), benchPath, "load", "--gateway", gatewayURLs, "--trace", tracePath,
			"--shard", fmt.Sprint(index, "/2"), "--start-at", startAt, "--measurements", path)
		generator.Stderr = t.Output()
		require.NoError(t, generator.Start())
		generators, mergeArguments = append(generators, generator), append(mergeArguments, path)
	}
	for _, generator := range generators {
		require.NoError(t, generator.Wait())
	}
	cold := runBench(mergeArguments...)
	require.Empty(t, cold.Violations)
	require.Positive(t, cold.ColdSeekWait.Count)
	require.Equal(t, runBench(append([]string{"simulate"}, clusterFlags...)...).Work, cold.Work)

	warm := runBench("load", "--gateway", gatewayURLs, "--stock", "--cmcd")
	require.Empty(t, warm.Violations)
	require.Less(t, warm.Load, cold.Load)
}

func TestLoadMeasuresCalibratedArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	runBench := func(outputName string, arguments ...string) []byte {
		output := []byte(runProgram(t, benchPath, arguments...))
		require.NoError(t, os.WriteFile(getPath(outputName), output, 0o600))
		return output
	}
	writeSampleVideo(t, getPath("clip.mp4"), 4*time.Second)
	runProgram(t, playheadPath, "keygen", getPath("key"))
	runProgram(t, "env", "SEAL_COMMAND="+playheadPath+" seal --identity "+getPath("key"), "../scripts/create-looped-archive.sh",
		getPath("archive"), "3", getPath("clip.mp4:24"), getPath("clip.mp4:32:sealed"))
	require.NoError(t, os.WriteFile(getPath("archive/notes.mp4"), []byte("not a video"), 0o600))

	var measured calibration.File
	require.NoError(t, json.Unmarshal(
		runBench("costs", "calibrate", getPath("archive"), "--identity", getPath("key"), "--sample", "4s"), &measured))
	require.Len(t, measured.Videos, 2)
	sealed := measured.Videos[1]
	require.Equal(t, []string{"1/clip-32s.mp4.age", "2/clip-32s.mp4.age", "3/clip-32s.mp4.age"}, sealed.Names)
	require.InDeltaSlice(t, []float64{32, 2}, []float64{sealed.DurationSeconds, sealed.LongestGOPSeconds}, 0.1)
	require.Greater(t, sealed.EncodeCPUSeconds[0], sealed.DecodeCPUSeconds)

	cluster := startCluster(t, getPath("archive"), "--identity", getPath("key"), "--workers", "1", "--worker-slots", "2")
	runBench("trace", "trace", "scatter", "--viewers", "3", "--seconds", "10", "--calibration", getPath("costs"))
	traceFlags := []string{"--trace", getPath("trace"), "--calibration", getPath("costs")}
	var expected, result report.Report
	require.NoError(t, json.Unmarshal(runBench("summary", append(traceFlags, "inspect", "--workers", "2")...), &expected))
	require.NoError(t, json.Unmarshal(runBench("report", append(traceFlags, "load", "--gateway", cluster.Gateways[0])...), &result))
	require.Empty(t, result.Violations)
	require.Positive(t, result.Load)
	require.Equal(t, expected.Work, result.Work)
	require.Positive(t, result.EncodedCostSeconds)
}
