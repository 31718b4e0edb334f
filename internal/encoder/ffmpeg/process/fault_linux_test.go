package process

import (
	"bytes"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
