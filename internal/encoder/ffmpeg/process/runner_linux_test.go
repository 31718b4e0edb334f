package process

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident/residenttest"
	"github.com/dimora/playhead/internal/media/flv"
)

var residentEncoderPath string

// parentVariable holds residentEncoderPath in the process that TestStoppedChildDiesWithItsParent kills.
const parentVariable = "PLAYHEAD_TEST_PARENT"

func TestMain(m *testing.M) {
	if residentEncoderPath = os.Getenv(parentVariable); residentEncoderPath != "" {
		os.Exit(m.Run())
	}
	os.Exit(residenttest.RunTests(m, &residentEncoderPath))
}

// newRunner returns a runner with one idle resident process, and the ID of that.
func newRunner(t *testing.T) (_ *Runner, pid int) {
	if residentEncoderPath == "" {
		t.Skip("playhead-encoder cannot be built")
	}
	runner, err := NewRunner()
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	runner.UseResidentEncoder(residentEncoderPath, 1, slog.Default())
	return runner, getIdlePID(t, runner)
}

func getIdlePID(t *testing.T, runner *Runner) int {
	require.Len(t, runner.pool.idle, 1)
	return runner.pool.idle[0].command.Process.Pid
}

// newFilterCommand returns a command that encodes a short tone through a filter, and whose feed ends with feedErr.
func newFilterCommand(t *testing.T, filter string, feedErr error) Command {
	file, err := exec.Command("ffmpeg", strings.Fields("-f lavfi -i sine=d=0.1 -c:a pcm_s16le -f matroska -")...).Output()
	require.NoError(t, err)
	return Command{
		Arguments: []string{"-i", "pipe:0", "-filter", filter, "-c:a", "aac", "-f", "flv", "pipe:1"}, FeedsExcerpt: true,
		Request: &resident.Request{Filter: filter, DecoderThreadCount: 1, FilterThreadCount: 1}, Suspension: &encoder.Suspension{},
		Feed: func(stdin io.Writer) error {
			_, err := stdin.Write(file)
			return errors.Join(err, feedErr)
		},
	}
}

func runFilter(t *testing.T, runner *Runner, filter string) error {
	output, err := runner.ReadOutput(t.Context(), newFilterCommand(t, filter, nil), maxOutputBytes)
	if err == nil {
		_, err = flv.NewReader(bytes.NewReader(output)).ReadPacket()
	}
	return err
}

const (
	maxOutputBytes = 10_000
	// endlessFilter appends silence without an end.
	endlessFilter = "apad"
)

// waitForState waits until the process has one of the state letters of proc(5). X stands for no process.
func waitForState(t *testing.T, pid int, expectedStates string) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		_, fields, _ := strings.Cut(string(status)+") X", ") ")
		return strings.Contains(expectedStates, fields[:1])
	}, time.Minute, 10*time.Millisecond)
}

func TestResidentProcessIsReusedAndReplaced(t *testing.T) {
	runner, pid := newRunner(t)
	require.NoError(t, runFilter(t, runner, "anull"))
	require.Error(t, runFilter(t, runner, "absent"))
	require.Equal(t, pid, getIdlePID(t, runner))

	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	_, err := runner.pool.idle[0].readReply()
	require.Error(t, err)
	require.NoError(t, runFilter(t, runner, "anull"), "an idle process has died")

	pid = getIdlePID(t, runner)
	err = runner.Run(t.Context(), newFilterCommand(t, endlessFilter, nil), func(output io.Reader) error {
		require.NoError(t, syscall.Kill(pid, syscall.SIGABRT))
		_, err := io.Copy(io.Discard, output)
		return err
	})
	require.ErrorContains(t, err, "has crashed")
	require.NotErrorAs(t, err, new(*ExitError), "a crash says nothing about the source")
	require.NoError(t, runFilter(t, runner, "anull"))

	pid = getIdlePID(t, runner)
	runner.Close()
	waitForState(t, pid, "X")
}

func TestIdleTimeoutKeepsTheMinimumCount(t *testing.T) {
	runner, pid := newRunner(t)
	runner.pool.evictIdle(runner.pool.idle[0])
	require.Equal(t, pid, getIdlePID(t, runner))
	runner.pool.minIdleCount = 0
	runner.pool.evictIdle(runner.pool.idle[0])
	waitForState(t, pid, "X")
}

func TestProcessEndsAfterAnEncodeThatExceedsTheMemoryBudget(t *testing.T) {
	runner, pid := newRunner(t)
	runner.LimitMemory(64 << 20)
	require.NoError(t, runFilter(t, runner, "anull"))
	require.Equal(t, pid, getIdlePID(t, runner))
	const bufferingFilter = "apad=pad_len=40000000,areverse,atrim=end_sample=4096" // It holds 80 MB of samples.
	require.NoError(t, runFilter(t, runner, bufferingFilter))
	waitForState(t, pid, "X")
	require.NoError(t, runFilter(t, runner, "anull"))
	require.NotEqual(t, pid, getIdlePID(t, runner))
}

func TestErrorsNameTheirCause(t *testing.T) {
	runner, _ := newRunner(t)
	for _, runner.pool.path = range []string{residentEncoderPath, ""} {
		feedErr := errors.New("injected fault")
		output, err := runner.ReadOutput(t.Context(), newFilterCommand(t, endlessFilter, feedErr), maxOutputBytes)
		require.ErrorIs(t, err, feedErr)
		require.Empty(t, output)
		require.ErrorAs(t, runFilter(t, runner, "absent"), new(*ExitError))
		require.ErrorContains(t, runFilter(t, runner, endlessFilter), "exceeds 10000 bytes")
	}
}

func TestSuspensionStopsAndCancellationKeepsTheProcess(t *testing.T) {
	runner, pid := newRunner(t)
	ctx, cancel := context.WithCancel(t.Context())
	command := newFilterCommand(t, endlessFilter, nil)
	require.ErrorIs(t, runner.Run(ctx, command, func(output io.Reader) error {
		toggleSuspension(t, command.Suspension, pid)
		cancel()
		_, err := io.Copy(io.Discard, output)
		return err
	}), context.Canceled)
	require.Equal(t, pid, getIdlePID(t, runner))
	require.NoError(t, runFilter(t, runner, "anull"))
}

func TestSuspensionStopsAndCancellationKillsFFmpeg(t *testing.T) {
	runner, err := NewRunner()
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	// The program writes only its process ID, so no closed pipe ends it.
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ffmpeg"), []byte("#!/bin/sh\necho $$\nexec sleep 3600\n"), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	ctx, cancel := context.WithCancel(t.Context())
	command := Command{Suspension: &encoder.Suspension{}}
	require.ErrorIs(t, runner.Run(ctx, command, func(output io.Reader) error {
		var pid int
		_, err := fmt.Fscanln(output, &pid)
		require.NoError(t, err)
		toggleSuspension(t, command.Suspension, pid)
		cancel()
		waitForState(t, pid, "X")
		_, err = io.Copy(io.Discard, output)
		return err
	}), context.Canceled)
}

// toggleSuspension requires that the process with pid stops, continues and stops again.
func toggleSuspension(t *testing.T, suspension *encoder.Suspension, pid int) {
	for _, expectedStates := range []string{"T", "RS", "T"} {
		suspension.SetSuspended(expectedStates == "T")
		waitForState(t, pid, expectedStates)
	}
}

func TestProcessThatIgnoresACancellationIsKilled(t *testing.T) {
	runner, pid := newRunner(t)
	// After the last packet, and so the last check for a cancellation, the filters log one line and loop without a result.
	command, started := newFilterCommand(t, "apad,aselect='if(n-100,0,print(0,24))'", nil), make(chan struct{})
	command.VisitLogLine = func(string) { close(started) }
	require.NoError(t, runner.Run(t.Context(), command, func(io.Reader) error {
		<-started
		return nil
	}))
	waitForState(t, pid, "X")
	require.NoError(t, runFilter(t, runner, "anull"))
}

func TestSuspendedCommandIsFedWithoutAProcess(t *testing.T) {
	runner, pid := newRunner(t)
	command := newFilterCommand(t, "anull", nil)
	command.Suspension.SetSuspended(true)
	feed := command.Feed
	command.Feed = func(stdin io.Writer) error {
		defer command.Suspension.SetSuspended(false)
		return errors.Join(feed(stdin), runFilter(t, runner, "anull"))
	}
	_, err := runner.ReadOutput(t.Context(), command, maxOutputBytes)
	require.NoError(t, err)
	require.Equal(t, pid, getIdlePID(t, runner))
}

func hasThreadWithPriority(pid int, priority resident.Priority) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(paths, func(path string) bool {
		const nicenessField = 18
		status, err := os.ReadFile(path)
		return err == nil && strings.Fields(string(status))[nicenessField] == fmt.Sprint(priority)
	})
}

// Each encode runs to its end, because a process that is slow to obey a cancellation is replaced.
func TestEachEncodeHasItsOwnPriority(t *testing.T) {
	runner, pid := newRunner(t)
	for _, priority := range []resident.Priority{19, 18} {
		command, hasPriority := newFilterCommand(t, "anull", nil), false
		command.Request.Priority = priority
		feed := command.Feed
		command.Feed = func(stdin io.Writer) error {
			hasPriority = assert.Eventually(t, func() bool { return hasThreadWithPriority(pid, priority) }, time.Minute, time.Millisecond)
			return feed(stdin)
		}
		_, err := runner.ReadOutput(t.Context(), command, maxOutputBytes)
		require.NoError(t, err)
		require.True(t, hasPriority, "priority %d", priority)
	}
}

func TestStoppedChildDiesWithItsParent(t *testing.T) {
	if _, pid := newRunner(t); os.Getenv(parentVariable) != "" {
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		fmt.Println(pid)
		waitForState(t, pid, "X")
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), parentVariable+"="+residentEncoderPath)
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
