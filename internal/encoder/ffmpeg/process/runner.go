// Package process runs ffmpeg and ffprobe as child processes that exchange all
// media through pipes.
package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/dimora/playhead/internal/encoder"
)

// Command describes one run of ffmpeg or ffprobe.
type Command struct {
	// IsProbe selects ffprobe.
	IsProbe bool
	// Arguments are visible to other local users, so they hold no secret.
	Arguments []string
	// Source is the file that sourceproxy.ListInputArguments refers to.
	Source *io.SectionReader
	// Filter is the filter graph, Chapters is the output's chapters as FFMETADATA, and EncoderOptions
	// holds codec and muxer options as name=value. Runner.AddDeferredArguments applies them.
	Filter, Chapters string
	EncoderOptions   []string
	// Feed writes the standard input. If it fails, the process is killed before
	// it can take the failure for the end of the stream.
	Feed func(io.Writer) error
	// VisitLogLine, if set, gets each warning and error before the output that follows it can be read.
	VisitLogLine func(line string)
	// IsRecurring means that a command with the same Arguments is likely to follow.
	IsRecurring bool
	// IsUrgent keeps spare processes from loading while the command runs.
	IsUrgent bool
	// Niceness is from 0 to 19. It is ignored if the parent lacks the privilege to set it.
	Niceness   int
	Suspension *encoder.Suspension
}

// ExitError reports a process that failed by itself.
type ExitError struct {
	// Log summarizes the standard error stream.
	Log string
}

func (e *ExitError) Error() string { return fmt.Sprintf("ffmpeg failed: %q", e.Log) }

// Runner starts processes. It is safe for concurrent use.
type Runner struct {
	installation atomic.Pointer[installation]
	pool         pool
}

// NewRunner checks that PATH has a usable ffmpeg and ffprobe.
func NewRunner() (*Runner, error) {
	runner := &Runner{}
	runner.installation.Store(&installation{})
	return runner, runner.ReloadInstallation()
}

// AddDeferredArguments extends command.Arguments, which name one input, to apply the filter, chapters and options.
// ffmpeg reads them from pipes after it has opened that input, so one spare process can serve any of them.
func (r *Runner) AddDeferredArguments(command Command) []string {
	filterOption, version := "-/filter", r.GetVersion()
	if version < libavformatOfFFmpeg7 {
		filterOption = "-filter_script"
	}
	inputEnd := slices.Index(command.Arguments, "-i") + 2
	arguments := slices.Concat(
		// With the chapters as a second input, ffmpeg 5.1 would poll a reader thread every 10 ms.
		[]string{"-thread_queue_size", "0"}, command.Arguments[:inputEnd],
		[]string{"-f", "ffmetadata", "-i", "pipe:5", "-map_chapters", "1", filterOption, "pipe:3"}, command.Arguments[inputEnd:])
	if version < libavformatOfFFmpeg8 {
		return append(arguments, "-fpre", "/dev/fd/4")
	}
	// ffmpeg 8.1 and later ignore the codec options of a preset file.
	for _, option := range command.EncoderOptions {
		name, value, _ := strings.Cut(option, "=")
		arguments = append(arguments, "-"+name, value)
	}
	return arguments
}

// Run passes the standard output of command to consume. The process is killed
// when consume returns, so its exit status counts only if consume read up to
// io.EOF. The cause of ctx and an error of command.Feed take precedence.
func (r *Runner) Run(ctx context.Context, command Command, consume func(io.Reader) error) error {
	if command.IsUrgent {
		defer r.pool.pauseRefill()()
	}
	child, err := r.pool.takeChild(command)
	if err != nil {
		return err
	}
	if command.IsRecurring {
		r.AddSpare(command)
	}
	run := func(ctx context.Context) error { return runChild(ctx, child, command, consume) }
	if command.Source != nil {
		return child.proxy.Serve(ctx, command.Source, run)
	}
	return run(ctx)
}

// AddSpare starts a process for a later command with the same Arguments, once no urgent command runs.
func (r *Runner) AddSpare(command Command) { r.pool.requestSpare(command) }

// Close ends the spare processes.
func (r *Runner) Close() { r.pool.close() }

func runChild(ctx context.Context, child *child, command Command, consume func(io.Reader) error) error {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, child.process.Pid, command.Niceness) // See Command.Niceness.
	ctx, cancel := context.WithCancelCause(ctx)
	fed := make(chan struct{})
	defer func() {
		cancel(nil)
		<-fed
	}()
	child.log.setVisitor(command.VisitLogLine)
	go child.supervise(ctx, command.Suspension)
	go func() {
		defer close(fed)
		if err := child.writeInputs(command); err != nil {
			cancel(err)
		}
	}()
	output := &outputReader{ctx: ctx, child: child}
	err := consume(output)
	if output.isAtEOF {
		if exitErr := child.waitForExit(); exitErr != nil {
			err = redactExitError(ctx, exitErr)
		}
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// ReadOutput runs command and returns its standard output, of at most maxBytes.
func (r *Runner) ReadOutput(ctx context.Context, command Command, maxBytes int) (output []byte, err error) {
	err = r.Run(ctx, command, func(reader io.Reader) (err error) {
		output, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
		if len(output) > maxBytes {
			return &ExitError{Log: fmt.Sprintf("output exceeds %d bytes", maxBytes)}
		}
		return err
	})
	return output, err
}

// outputReader discards whatever a process writes after ctx is done, because
// that output can be the result of a failed source read.
type outputReader struct {
	ctx     context.Context
	child   *child
	isAtEOF bool
}

func (r *outputReader) Read(buffer []byte) (int, error) {
	count, err := r.child.stdout.Read(buffer)
	if hasResourceError := r.child.log.catchUp(); hasResourceError {
		count, err = 0, io.EOF
	}
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	r.isAtEOF = errors.Is(err, io.EOF)
	return count, err
}
