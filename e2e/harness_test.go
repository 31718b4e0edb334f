// Package e2e tests the built programs from the outside, on real clusters.
package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident/residenttest"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

const (
	startTimeout = 2 * time.Minute
	logTailBytes = 1500
	// These set the default of -parallel. Each test runs a whole cluster, and waits for most of its time.
	coresPerTest, maxParallelTestCount = 2, 8
	// programsVariable names the directory of the built programs in a process of delegateToProcess.
	programsVariable = "E2E_PROGRAM_DIRECTORY"
)

// Paths of the programs under test.
var playheadPath, benchPath string

// buildFlags are passed to "go build" for those programs.
var buildFlags []string

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", fmt.Sprint(min(max(runtime.GOMAXPROCS(0)/coresPerTest, 1), maxParallelTestCount)))
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	if directory := os.Getenv(programsVariable); directory != "" {
		return runWithPrograms(m, directory)
	}
	directory, err := os.MkdirTemp("", "playhead-e2e")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	arguments := slices.Concat([]string{"build"}, buildFlags, []string{"-o", directory, "../cmd/..."})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "go build: %v\n%s", err, output)
		return 1
	}
	if _, err := residenttest.Build(directory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return runWithPrograms(m, directory)
}

func runWithPrograms(m *testing.M, directory string) int {
	playheadPath, benchPath = filepath.Join(directory, "playhead"), filepath.Join(directory, "playhead-bench")
	return m.Run()
}

// delegateToProcess replaces t.Parallel in a test that calls t.Setenv. It runs the test in a child process, and returns true.
// In that process it returns false.
func delegateToProcess(t *testing.T) bool {
	t.Helper()
	if os.Getenv(programsVariable) != "" {
		return false
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=10m")
	command.Env = append(os.Environ(), programsVariable+"="+filepath.Dir(playheadPath))
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" ")
	return true
}

// startCluster runs "playhead up" in a new data directory until the test ends.
func startCluster(t testing.TB, arguments ...string) *localcluster.Cluster {
	t.Helper()
	return startClusterIn(t, t.TempDir(), arguments...)
}

func startClusterIn(t testing.TB, dataDirectory string, arguments ...string) *localcluster.Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, playheadPath, dataDirectory, arguments...)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			printLogTails(t, dataDirectory)
		}
		require.NoError(t, cluster.Stop())
	})
	return cluster
}

func requireStartFailure(t *testing.T, expected, dataDirectory string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, playheadPath, dataDirectory, arguments...)
	if err == nil {
		require.NoError(t, cluster.Stop())
	}
	require.ErrorContains(t, err, expected)
	require.ErrorContains(t, err, "playhead up ended with exit status 1")
	require.NoError(t, ctx.Err(), "the launcher must exit by itself")
}

// waitForGatewayURL waits until a cluster serves from dataDirectory.
func waitForGatewayURL(t *testing.T, dataDirectory string) string {
	t.Helper()
	var gatewayURL string
	require.Eventually(t, func() bool {
		file, err := launcher.ReadClusterFile(dataDirectory)
		if err == nil {
			gatewayURL = file.Gateways[0]
		}
		return err == nil
	}, startTimeout, serverPollInterval)
	return gatewayURL
}

func printLogTails(t testing.TB, dataDirectory string) {
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "logs", "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", filepath.Base(path), log[max(len(log)-logTailBytes, 0):])
	}
}

type httpResult struct {
	Status int
	Header http.Header
	Body   []byte
}

// sendRequest takes headers as alternating names and values.
func sendRequest(t testing.TB, method, url string, body io.Reader, headers ...string) httpResult {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResult{Status: response.StatusCode, Header: response.Header, Body: responseBody}
}

// writeSampleVideo writes a 640x360 H.264 and AAC test pattern.
func writeSampleVideo(t *testing.T, path string, duration time.Duration) {
	t.Helper()
	runProgram(t, "ffmpeg", "-nostdin", "-y", "-v", "error",
		"-f", "lavfi", "-i", "testsrc2=s=640x360:r=25", "-f", "lavfi", "-i", "sine=f=440:r=48000",
		"-t", fmt.Sprint(duration.Seconds()), "-c:v", "libx264", "-preset", "ultrafast", "-g", "50", "-threads", "2",
		"-c:a", "aac", path)
}

// createFilmSource returns a source directory that holds the title film.mp4.
func createFilmSource(t *testing.T, duration time.Duration) string {
	t.Helper()
	directory := t.TempDir()
	writeSampleVideo(t, filepath.Join(directory, "film.mp4"), duration)
	return directory
}
