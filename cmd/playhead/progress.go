package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const (
	terminalProgressInterval = 250 * time.Millisecond
	logProgressInterval      = 10 * time.Second
)

var isStderrTerminal = term.IsTerminal(int(os.Stderr.Fd()))

// newProgressBar returns a bar on standard error. In a file or pipe it prints occasional lines instead of redrawing.
func newProgressBar(total int64, description string, unit progressbar.Option) *progressbar.ProgressBar {
	output, interval := io.Writer(os.Stderr), terminalProgressInterval
	if !isStderrTerminal {
		output, interval = progressLineWriter{os.Stderr}, logProgressInterval
	}
	return progressbar.NewOptions64(total, unit, progressbar.OptionSetDescription(description),
		progressbar.OptionSetWriter(output), progressbar.OptionThrottle(interval),
		progressbar.OptionSetWidth(20), progressbar.OptionShowCount())
}

// closeProgressBar completes bar only if the operation's result is nil, and returns that result.
func closeProgressBar(bar *progressbar.ProgressBar, result error) error {
	if result == nil {
		_ = bar.Finish()
	}
	_ = bar.Exit()
	if isStderrTerminal {
		fmt.Fprintln(os.Stderr)
	}
	return result
}

// progressLineWriter turns each redraw of a bar into a line.
type progressLineWriter struct{ output io.Writer }

func (w progressLineWriter) Write(redraw []byte) (_ int, err error) {
	if line := bytes.TrimSpace(redraw); len(line) > 0 {
		_, err = fmt.Fprintf(w.output, "%s\n", line)
	}
	return len(redraw), err
}

// tally counts the outcomes of items that are processed concurrently, and prints each failure.
type tally[Outcome comparable] struct {
	command *cobra.Command
	bar     *progressbar.ProgressBar

	mutex        sync.Mutex
	counts       map[Outcome]int
	failureCount int
}

func newTally[Outcome comparable](command *cobra.Command, description, unit string) *tally[Outcome] {
	return &tally[Outcome]{
		command: command, bar: newProgressBar(-1, description, progressbar.OptionSetItsString(unit)), counts: map[Outcome]int{},
	}
}

// record ignores outcome if err is set.
func (t *tally[Outcome]) record(name string, outcome Outcome, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.failureCount++
		_ = t.bar.Clear()
		t.command.PrintErrf("%q: %v\n", name, err)
	} else {
		t.counts[outcome]++
	}
	_ = t.bar.Add(1)
}
