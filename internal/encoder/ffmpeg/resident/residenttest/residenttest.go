// Package residenttest builds playhead-encoder for tests.
package residenttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

// Build writes playhead-encoder to directory, and returns its path. Outside CI, the path is empty if the libraries are missing.
func Build(directory string) (string, error) {
	if exec.Command("pkg-config", "--exists", "libavfilter", "x264").Run() != nil && os.Getenv("CI") == "" {
		fmt.Fprintln(os.Stderr, `The tests run without playhead-encoder: "make test" installs its libraries.`)
		return "", nil
	}
	path := filepath.Join(directory, resident.ProgramName)
	build := exec.Command("go", "build", "-tags", "libav", "-o", path, "github.com/dimora/playhead/cmd/"+resident.ProgramName)
	build.Env = append(os.Environ(), "CGO_ENABLED=1")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// RunTests sets path to the result of Build while it runs the tests of a package, and returns their exit code.
func RunTests(m *testing.M, path *string) int {
	directory, err := os.MkdirTemp("", resident.ProgramName)
	if err == nil {
		defer os.RemoveAll(directory)
		*path, err = Build(directory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}
