package process

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

// execution is one run of a command. It implements io.Reader for the standard output.
type execution struct {
	ctx context.Context
	// streams holds the worker's ends of the pipes.
	streams resident.Streams
	child   child
	log     *logReader
	hangs   *hangDetector
	isAtEOF bool
	// exitErr is valid once ended is closed.
	exitErr error
	ended   chan struct{}
}

func openPipes() (parentStreams, childStreams resident.Streams, _ error) {
	var errs [3]error
	childStreams[0], parentStreams[0], errs[0] = os.Pipe()
	parentStreams[1], childStreams[1], errs[1] = os.Pipe()
	parentStreams[2], childStreams[2], errs[2] = os.Pipe()
	enlargePipe(childStreams[0])
	enlargePipe(childStreams[1])
	return parentStreams, childStreams, errors.Join(errs[:]...)
}

// execute starts to feed a suspended command, but gives it a process only when it is resumed.
func (r *Runner) execute(
	ctx context.Context, command Command, environment []string, hangs *hangDetector, consume func(io.Reader) error,
) error {
	var group sync.WaitGroup
	defer group.Wait()
	streams, childStreams, err := openPipes()
	defer childStreams.Close()
	defer streams.Close()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	e := &execution{ctx: ctx, streams: streams, hangs: hangs, ended: make(chan struct{})}
	group.Go(func() {
		if err := e.writeInput(command.Feed); err != nil {
			cancel(err)
		}
	})
	if command.Suspension.WaitUntilResumed(ctx) != nil {
		return context.Cause(ctx)
	}
	if e.child, err = r.startChild(command, childStreams, environment); err != nil {
		return err
	}
	childStreams.Close()
	e.log = newLogReader(streams[2], e.child.getProcess(), command.VisitLogLine)
	group.Go(e.waitForEnd)
	group.Go(func() { e.supervise(command, cancel) })
	if err = consume(e); e.isAtEOF {
		if <-e.ended; e.exitErr != nil {
			err = r.diagnoseExit(ctx, command, e)
		}
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// writeInput leaves the standard input open if feed fails.
func (e *execution) writeInput(feed func(io.Writer) error) error {
	if feed != nil {
		if err := feed(feedWriter{e.streams[0], e.hangs}); err != nil && !errors.Is(err, errStdinClosed) {
			return err
		}
	}
	e.streams[0].Close()
	e.hangs.isInputOffered.Store(true)
	return nil
}

// errStdinClosed means that the process needs no more input.
var errStdinClosed = errors.New("standard input of ffmpeg is closed")

// feedWriter makes write errors distinguishable from the errors of a source.
type feedWriter struct {
	pipe  io.Writer
	hangs *hangDetector
}

func (w feedWriter) Write(data []byte) (int, error) {
	defer w.hangs.trackTransfer(&w.hangs.isInputOffered)()
	count, err := w.pipe.Write(data)
	if err != nil {
		return count, errStdinClosed
	}
	return count, nil
}

func (e *execution) waitForEnd() {
	defer close(e.ended)
	e.log.readToEnd()
	hasFailed, err := e.child.waitForStatus()
	if e.exitErr = err; e.log.catchUp() {
		e.exitErr = e.log.fault
	} else if hasFailed {
		e.exitErr = &ExitError{Log: e.log.summarizeErrors()}
	}
}

// supervise stops and continues the process as suspension changes, and ends the command when e.ctx is done.
// It repeats its signal, because a process that something else has stopped would hold its claim until the encode's timeout.
// It calls cancel if the process hangs.
func (e *execution) supervise(command Command, cancel context.CancelCauseFunc) {
	ticker := time.NewTicker(supervisionInterval)
	defer ticker.Stop()
	for e.ctx.Err() == nil {
		isSuspended, changed := command.Suspension.GetState()
		signal := syscall.SIGCONT
		if isSuspended {
			signal = syscall.SIGSTOP
		}
		_ = e.child.getProcess().Signal(signal) // Fails only if the process has exited.
		select {
		case <-changed:
		case <-ticker.C:
			if e.hangs.checkProcess(e.child.getProcess().Pid, isSuspended) {
				cancel(errHung)
			}
		case <-e.ctx.Done():
		}
	}
	e.streams[1].Close()
	e.streams[0].Close()
	e.child.stop(e.ended)
}

// Read discards whatever a process writes after e.ctx is done, because that output can be the result of a failed source read.
func (e *execution) Read(buffer []byte) (int, error) {
	endTransfer := e.hangs.trackTransfer(&e.hangs.isOutputAwaited)
	count, err := e.streams[1].Read(buffer)
	endTransfer()
	if hasFault := e.log.catchUp(); hasFault {
		count, err = 0, io.EOF
	}
	if e.ctx.Err() != nil {
		return 0, context.Cause(e.ctx)
	}
	e.isAtEOF = errors.Is(err, io.EOF)
	return count, err
}
