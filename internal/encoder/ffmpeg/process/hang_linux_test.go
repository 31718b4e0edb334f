package process

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestProcessThatWaitsForTheWorkerIsNotHung(t *testing.T) {
	const delay = (hungCheckCount + 3) * supervisionInterval
	for _, name := range []string{"input", "output"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runner, _ := newRunner(t)
			command := newFilterCommand(t, endlessFilter, nil)
			if feed := command.Feed; name == "input" {
				command.Feed = func(stdin io.Writer) error {
					time.Sleep(delay)
					return feed(stdin)
				}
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
