package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	serverPollInterval = 100 * time.Millisecond
	childStopTimeout   = 20 * time.Second
)

// skipOutsideCI skips a test that lacks a prerequisite, or fails it if the environment variable CI is set.
func skipOutsideCI(t *testing.T, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// requirePrograms skips a test that runs outside "make test" and lacks one of programs.
func requirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			skipOutsideCI(t, `%s is not installed: "make test" installs it`, program)
		}
	}
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(t testing.TB, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s %v: %s", program, arguments, output)
	return string(output)
}

// runFailingProgram returns all output of a playhead command that must fail.
func runFailingProgram(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), playheadPath, arguments...).CombinedOutput()
	require.Error(t, err, "%s", output)
	return string(output)
}

// newChildCommand returns a command that writes to the test log and receives SIGTERM when the test ends.
func newChildCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = childStopTimeout
	return command
}

// startServer runs command, a result of newChildCommand, until the test ends.
func startServer(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}
