package process

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
)

// abortingReader makes the proxy drop the first connection that reaches the second half of the source.
type abortingReader struct {
	*bytes.Reader
	hasAborted atomic.Bool
}

func (r *abortingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset > r.Size()/2 && r.hasAborted.CompareAndSwap(false, true) {
		panic(http.ErrAbortHandler)
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestBrokenSourceConnectionIsAnErrorOfTheWorker(t *testing.T) {
	runner, err := NewRunner()
	require.NoError(t, err)
	file, err := exec.Command("ffmpeg", strings.Fields("-f lavfi -i sine=d=30 -f au -")...).Output()
	require.NoError(t, err)
	for _, command := range []Command{
		{Arguments: append(sourceproxy.ListInputArguments(), "-f", "null", "-")},
		{Arguments: append(sourceproxy.ListInputArguments(), "-show_entries", "packet=size"), IsProbe: true},
	} {
		command.Source = io.NewSectionReader(&abortingReader{Reader: bytes.NewReader(file)}, 0, int64(len(file)))
		_, err := runner.ReadOutput(t.Context(), command, len(file))
		require.ErrorContains(t, err, "source proxy")
		require.NotErrorAs(t, err, new(*ExitError))
	}
}

func TestSignalDoesNotMakeFFmpegFlush(t *testing.T) {
	const expectedBytes = 32 * 44100 * 2 * 4
	streams, childStreams, err := openPipes()
	require.NoError(t, err)
	defer streams.Close()
	started, err := startProgram(Command{Arguments: strings.Fields("-f lavfi -i sine=d=32 -ac 2 -f f32le -")}, childStreams, nil)
	require.NoError(t, err)
	childStreams.Close()
	// The output exceeds the capacity of the pipe, so ffmpeg is still running.
	first := []byte{0}
	_, err = io.ReadFull(streams[1], first)
	require.NoError(t, err)
	require.NoError(t, started.getProcess().Signal(syscall.SIGTERM))
	rest, err := io.ReadAll(streams[1])
	require.NoError(t, err)
	require.Equal(t, expectedBytes, len(first)+len(rest))
	hasFailed, err := started.waitForStatus()
	require.NoError(t, err)
	require.False(t, hasFailed)
}

func TestProcessThatAnotherHasStoppedIsContinued(t *testing.T) {
	runner, pid := newRunner(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, runner.Run(ctx, newFilterCommand(t, endlessFilter, nil), func(output io.Reader) error {
		if _, err := output.Read(make([]byte, 1)); err != nil {
			return err
		}
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		_, err := io.CopyN(io.Discard, output, 2*resident.TransferBytes) // More than the pipe holds.
		return err
	}))
}

func TestEncodesFitIntoTheMemoryLimit(t *testing.T) {
	runner, pid := newRunner(t)
	const limit = (1+sparedEncodeCount)*encodeBaseBytes + 3*encodeThreadBytes
	runner.LimitMemory(limit)
	var threadCounts []int
	var releases []func()
	for range 1 + sparedEncodeCount {
		require.Equal(t, pid, getIdlePID(t, runner))
		threadCount, release := runner.ReserveVideoEncode(32, referencePixels)
		threadCounts, releases = append(threadCounts, threadCount), append(releases, release)
	}
	require.Equal(t, []int{4, 1, 1}, threadCounts)
	waitForState(t, pid, "X")
	for _, release := range releases {
		release()
	}
	threadCount, _ := runner.ReserveVideoEncode(2, referencePixels)
	require.Equal(t, 2, threadCount)
}
