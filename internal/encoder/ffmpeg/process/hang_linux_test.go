package process

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
	"github.com/dimora/playhead/internal/knownbug"
)

func TestHungProcessIsEnded(t *testing.T) {
	runner, pid := newRunner(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := runner.ReadOutput(ctx, newFilterCommand(t, "asetpts=10000*PTS,arealtime=limit=1000", nil), maxOutputBytes)
	require.ErrorIs(t, err, errHung)
	waitForState(t, pid, "X")
	require.NoError(t, runFilter(t, runner, "anull"))
}

// delayedReader blocks until readyAt.
type delayedReader struct {
	io.ReaderAt
	readyAt time.Time
}

func (r delayedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Until(r.readyAt))
	return r.ReaderAt.ReadAt(buffer, offset)
}

// newSourceCommand is newFilterCommand for a process that reads Command.Source, which blocks for delay.
func newSourceCommand(t *testing.T, filter string, delay time.Duration) Command {
	var file bytes.Buffer
	piped := newFilterCommand(t, filter, nil)
	require.NoError(t, piped.Feed(&file))
	return Command{
		Arguments: append(sourceproxy.ListInputArguments(), piped.Arguments[2:]...),
		Source:    io.NewSectionReader(delayedReader{bytes.NewReader(file.Bytes()), time.Now().Add(delay)}, 0, int64(file.Len())),
	}
}

func TestHungProcessThatReadsItsSourceIsEnded(t *testing.T) {
	t.Parallel()
	runner, _ := newRunner(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := runner.ReadOutput(ctx, newSourceCommand(t, "asetpts=10000*PTS,arealtime=limit=1000", 0), maxOutputBytes)
	require.ErrorIs(t, err, errHung)
}

func TestLoopingProcessIsEnded(t *testing.T) {
	t.Parallel()
	runner, _ := newRunner(t)
	command := newFilterCommand(t, "aformat=channel_layouts=mono,aeval='while(1,0)':c=same", nil)
	ctx, cancel := context.WithTimeout(t.Context(), (hungCheckCount+3)*supervisionInterval)
	defer cancel()
	var symptom error
	if _, err := runner.ReadOutput(ctx, command, maxOutputBytes); !errors.Is(err, errHung) {
		require.ErrorIs(t, err, context.DeadlineExceeded)
		symptom = err
	}
	knownbug.Expect(t, symptom)
}

func TestProcessThatWaitsForTheWorkerIsNotHung(t *testing.T) {
	const delay = (hungCheckCount + 3) * supervisionInterval
	for _, name := range []string{"input", "output", "source"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runner, _ := newRunner(t)
			command := newFilterCommand(t, endlessFilter, nil)
			if feed := command.Feed; name == "input" {
				command.Feed = func(stdin io.Writer) error {
					time.Sleep(delay)
					return feed(stdin)
				}
			} else if name == "source" {
				command = newSourceCommand(t, endlessFilter, delay)
			}
			require.NoError(t, runner.Run(t.Context(), command, func(output io.Reader) error {
				if name == "output" {
					time.Sleep(delay)
				}
				_, err := output.Read(make([]byte, 1))
				return err
			}))
		})
	}
}
