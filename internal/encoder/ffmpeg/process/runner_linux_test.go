package process

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
)

// endlessCommand writes nothing, so no closed pipe ends it.
var endlessCommand = Command{Arguments: strings.Fields("-re -f lavfi -i anullsrc -f null -")}

func newRunner(t *testing.T) *Runner {
	runner, err := NewRunner()
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	return runner
}

// newFilterCommand returns a command that passes "abcd" through an audio filter, and whose feed ends with feedErr.
func newFilterCommand(runner *Runner, filter string, feedErr error) Command {
	arguments := runner.AddDeferredArguments(Command{Arguments: strings.Fields("-f u8 -i pipe:0")})
	return Command{
		Arguments: append(arguments, "-f", "u8", "pipe:1"), Filter: filter, IsRecurring: true,
		Feed: func(stdin io.Writer) error {
			_, err := io.WriteString(stdin, "abcd")
			return errors.Join(err, feedErr)
		},
	}
}

// waitForState waits until the process has one of the state letters of proc(5). X stands for no process.
func waitForState(t *testing.T, pid int, expectedStates string) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		_, fields, _ := strings.Cut(string(status)+") X", ") ")
		return strings.Contains(expectedStates, fields[:1])
	}, time.Minute, 10*time.Millisecond)
}

func TestSpareRunsTheNextCommandWithItsOwnFilter(t *testing.T) {
	runner := newRunner(t)
	runFilter := func(filter string) string {
		output, err := runner.ReadOutput(t.Context(), newFilterCommand(runner, filter, nil), 10)
		require.NoError(t, err)
		return string(output)
	}
	require.Equal(t, "abcd", runFilter("anull"))
	spare := runner.pool.spares[0]
	require.Equal(t, "ab", runFilter("atrim=end_sample=2"))
	require.NoError(t, spare.waitForExit())

	spare = runner.pool.spares[0]
	require.NoError(t, spare.process.Kill())
	require.Error(t, spare.waitForExit())
	require.Equal(t, "abcd", runFilter("anull"), "a dead spare is replaced")

	spare = runner.pool.spares[0]
	runner.Close()
	waitForState(t, spare.process.Pid, "X")
}

func TestNoSpareLoadsDuringAnUrgentCommand(t *testing.T) {
	runner := newRunner(t)
	command := newFilterCommand(runner, "anull", nil)
	runner.AddSpare(command)
	runner.AddSpare(command)
	countSpares := func() int {
		runner.pool.mutex.Lock()
		defer runner.pool.mutex.Unlock()
		return len(slices.DeleteFunc(slices.Clone(runner.pool.spares), func(held *spare) bool { return held.child == nil }))
	}
	otherPID := runner.pool.spares[1].process.Pid
	command.IsUrgent = true
	require.NoError(t, runner.Run(t.Context(), command, func(io.Reader) error {
		waitForState(t, otherPID, "T")
		require.Equal(t, 1, countSpares())
		return nil
	}))
	waitForState(t, otherPID, "RS")
	require.Equal(t, 2, countSpares())
}

func TestFrequentCommandsDoNotDisplaceARareSpare(t *testing.T) {
	runner, rare := newRunner(t), Command{Arguments: []string{"rare"}}
	runner.pool.pauseRefill()
	runner.AddSpare(rare)
	for range 2 * maxSpareCount {
		runner.AddSpare(endlessCommand)
	}
	require.Len(t, runner.pool.spares, maxSpareCount)
	require.Zero(t, runner.pool.findSpareLocked(rare))
}

func TestErrorsNameTheirCause(t *testing.T) {
	runner, feedErr := newRunner(t), errors.New("injected fault")
	output, err := runner.ReadOutput(t.Context(), newFilterCommand(runner, "apad=whole_len=8", feedErr), 10)
	require.ErrorIs(t, err, feedErr)
	require.Empty(t, output)

	var exitErr *ExitError
	_, err = runner.ReadOutput(t.Context(), newFilterCommand(runner, "absent", nil), 10)
	require.ErrorAs(t, err, &exitErr)
	_, err = runner.ReadOutput(t.Context(), newFilterCommand(runner, "apad", nil), 10)
	require.ErrorContains(t, err, "exceeds 10 bytes")
}

func TestSuspensionStopsAndCancellationKills(t *testing.T) {
	child, err := startChild(endlessCommand)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var suspension encoder.Suspension
	go child.supervise(ctx, &suspension)
	for _, expectedStates := range []string{"T", "RS", "T"} {
		suspension.SetSuspended(expectedStates == "T")
		waitForState(t, child.process.Pid, expectedStates)
	}
	cancel()
	waitForState(t, child.process.Pid, "X")
}

func TestStoppedChildDiesWithItsParent(t *testing.T) {
	const parentVariable = "PLAYHEAD_TEST_IS_PARENT"
	if os.Getenv(parentVariable) != "" {
		child, err := startChild(endlessCommand)
		require.NoError(t, err)
		require.NoError(t, child.process.Signal(syscall.SIGSTOP))
		fmt.Println(child.process.Pid)
		t.Fatal(child.waitForExit())
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), parentVariable+"=1")
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	var pid int
	_, err = fmt.Fscan(bufio.NewReader(output), &pid)
	require.NoError(t, err)
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	waitForState(t, pid, "ZX")
}

func TestMissingProgramIsReported(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := NewRunner()
	require.ErrorContains(t, err, "needs ffmpeg and ffprobe")
}
