// Package process runs ffmpeg, ffprobe and playhead-encoder as child processes that exchange all media through pipes.
package process

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
)

// Command describes one run of ffmpeg or ffprobe.
type Command struct {
	// IsProbe selects ffprobe.
	IsProbe bool
	// Arguments are visible to other local users, so they hold no secret.
	Arguments []string
	// Source is the file that sourceproxy.ListInputArguments refers to.
	Source *io.SectionReader
	// Feed writes the standard input. If it fails, no further output is read.
	Feed func(io.Writer) error
	// FeedsExcerpt means that Feed writes a file that playhead-encoder can read, and that it needs no special options.
	FeedsExcerpt bool
	// Request, if set, is equivalent to Arguments. With FeedsExcerpt, it saves the launch of ffmpeg.
	Request *resident.Request
	// VisitLogLine, if set, gets each warning and error before the output that follows it can be read.
	VisitLogLine func(line string)
	Priority     resident.Priority
	Suspension   *encoder.Suspension

	// isSelfTest is set by checkProgram.
	isSelfTest bool
}

// ExitError reports a process that failed because of its input: it logged a cause, and its program passes a self-test.
type ExitError struct {
	// Log summarizes the standard error stream.
	Log string
}

func (e *ExitError) Error() string { return fmt.Sprintf("ffmpeg failed: %q", e.Log) }

// Runner starts processes. It is safe for concurrent use.
type Runner struct {
	installation atomic.Pointer[installation]
	pool         pool
	logger       *slog.Logger
	warnOnce     sync.Once
}

// NewRunner checks that PATH has a usable ffmpeg and ffprobe.
func NewRunner() (*Runner, error) {
	runner := &Runner{}
	runner.installation.Store(&installation{})
	return runner, runner.ReloadInstallation()
}

// UseResidentEncoder names the playhead-encoder program, and starts processCount idle processes. It must precede Run.
func (r *Runner) UseResidentEncoder(path string, processCount int, logger *slog.Logger) {
	r.pool.path, r.pool.minIdleCount, r.logger = path, processCount, logger
	for range processCount {
		process, err := startResidentProcess(path, r.HasZscale())
		if err != nil {
			r.reportResidentError(err)
			return
		}
		r.pool.addIdle(process)
	}
}

func (r *Runner) reportResidentError(err error) {
	r.warnOnce.Do(func() {
		r.logger.Warn("the resident encoder does not start, so each encode launches ffmpeg, which is slower: "+
			"build it for this machine's ffmpeg libraries with make build", "path", r.pool.path, "error", err)
	})
}

// Run passes the standard output of command to consume. The command is ended
// when consume returns, so its exit status counts only if consume read up to
// io.EOF. The cause of ctx and an error of command.Feed take precedence.
func (r *Runner) Run(ctx context.Context, command Command, consume func(io.Reader) error) error {
	hangs := &hangDetector{}
	if command.Source == nil {
		return r.execute(ctx, command, nil, hangs, consume)
	}
	proxy, err := sourceproxy.Listen()
	if err != nil {
		return err
	}
	defer proxy.Close()
	return proxy.Serve(ctx, hangs.trackSource(command.Source), func(ctx context.Context) error {
		return r.execute(ctx, command, []string{proxy.FormatVariable()}, hangs, consume)
	})
}

func (r *Runner) startChild(command Command, streams resident.Streams, environment []string) (child, error) {
	if r.pool.path != "" && command.FeedsExcerpt && command.Request != nil {
		started, err := r.pool.startEncode(command.Request, streams, r.HasZscale())
		if err == nil {
			return started, nil
		}
		r.reportResidentError(err)
	}
	return startProgram(command, streams, environment)
}

// Close ends the resident processes.
func (r *Runner) Close() { r.pool.close() }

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
