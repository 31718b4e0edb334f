package e2e

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	serverPollInterval = 100 * time.Millisecond
	childStopTimeout   = 20 * time.Second
)

// requirePrograms skips a test that runs outside "make test" and lacks one of programs.
func requirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf(`%s is not installed: "make test" installs it`, program)
		}
	}
}

// newChildCommand returns a command that writes to the test log and receives SIGTERM when the test ends.
func newChildCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = childStopTimeout
	return command
}

// startServer runs program until the test ends.
func startServer(t *testing.T, program string, arguments ...string) {
	t.Helper()
	command := newChildCommand(t, program, arguments...)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

// createFilmSource returns a source directory that holds the title film.mp4.
func createFilmSource(t *testing.T, duration time.Duration) string {
	t.Helper()
	directory := t.TempDir()
	writeSampleVideo(t, filepath.Join(directory, "film.mp4"), duration)
	return directory
}
