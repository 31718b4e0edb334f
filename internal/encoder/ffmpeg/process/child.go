package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
)

// child is a started process and the parent's ends of its pipes.
type child struct {
	arguments     []string
	process       *os.Process
	stdin, stdout *os.File
	// The process reads Command.Filter, EncoderOptions and Chapters from the descriptors 3, 4 and 5.
	filter, options, chapters *os.File
	log                       *logReader
	// proxy is nil unless the process reads Command.Source.
	proxy *sourceproxy.Proxy
	// exitErr is valid once exited is closed.
	exitErr error
	exited  chan struct{}
}

func startChild(command Command) (*child, error) {
	if command.Source == nil && !command.IsProbe {
		return startProcess(command)
	}
	proxy, err := sourceproxy.Listen()
	if err != nil {
		return nil, err
	}
	started, err := startProcess(command, proxy.FormatVariable())
	if err != nil {
		proxy.Close()
		return nil, err
	}
	started.proxy = proxy
	return started, nil
}

func startProcess(command Command, environment ...string) (*child, error) {
	stdinReader, stdinWriter, stdinErr := os.Pipe()
	filterReader, filterWriter, filterErr := os.Pipe()
	optionsReader, optionsWriter, optionsErr := os.Pipe()
	chaptersReader, chaptersWriter, chaptersErr := os.Pipe()
	stdoutReader, stdoutWriter, stdoutErr := os.Pipe()
	stderrReader, stderrWriter, stderrErr := os.Pipe()
	defer closeFiles(stdinReader, filterReader, optionsReader, chaptersReader, stdoutWriter, stderrWriter)

	cmd := exec.Command("ffmpeg", "-nostdin")
	if command.IsProbe {
		cmd = exec.Command("ffprobe")
	}
	cmd.Args = slices.Concat(cmd.Args, logArguments, command.Arguments)
	cmd.Env = slices.Concat(listLoaderEnvironment(), environment)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdinReader, stdoutWriter, stderrWriter
	cmd.ExtraFiles = []*os.File{filterReader, optionsReader, chaptersReader}
	cmd.SysProcAttr = newProcessAttributes()
	err := errors.Join(stdinErr, filterErr, optionsErr, chaptersErr, stdoutErr, stderrErr)
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		closeFiles(stdinWriter, filterWriter, optionsWriter, chaptersWriter, stdoutReader, stderrReader)
		return nil, fmt.Errorf("start %s: %w", cmd.Args[0], err)
	}
	c := &child{
		arguments: command.Arguments, process: cmd.Process, exited: make(chan struct{}),
		stdin: stdinWriter, filter: filterWriter, options: optionsWriter, chapters: chaptersWriter, stdout: stdoutReader,
		log: newLogReader(stderrReader, cmd.Process),
	}
	go func() {
		defer close(c.exited)
		c.log.readToEnd()
		closeFiles(stderrReader)
		// A process that a signal ended says nothing about the source, so it yields no ExitError.
		if err := cmd.Wait(); c.log.resourceError != "" {
			c.exitErr = fmt.Errorf("%s lacks resources on the worker: %s", cmd.Args[0], c.log.resourceError)
		} else if cmd.ProcessState.ExitCode() > 0 && cmd.ProcessState.ExitCode() != exitCodeAfterSignal {
			c.exitErr = &ExitError{Log: c.log.summarizeErrors()}
		} else if err != nil {
			c.exitErr = fmt.Errorf("run %s: %w", cmd.Args[0], err)
		}
	}()
	return c, nil
}

// exitCodeAfterSignal is the status with which ffmpeg exits after SIGINT or SIGTERM.
const exitCodeAfterSignal = 255

// listLoaderEnvironment returns the variables needed to load the program. The
// others can hold credentials, select a proxy or make ffmpeg write report files.
func listLoaderEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name != "PATH" && !strings.HasSuffix(name, "LD_LIBRARY_PATH")
	})
}

// writeInputs leaves the standard input open if command.Feed fails.
func (c *child) writeInputs(command Command) error {
	// A write fails only if the process has exited, which the reader of its output reports.
	_, _ = c.chapters.WriteString(command.Chapters)
	closeFiles(c.chapters)
	_, _ = c.options.WriteString(strings.Join(command.EncoderOptions, "\n"))
	closeFiles(c.options)
	_, _ = c.filter.WriteString(command.Filter)
	closeFiles(c.filter)
	if command.Feed != nil {
		if err := command.Feed(feedWriter{c.stdin}); err != nil && !errors.Is(err, errStdinClosed) {
			return err
		}
	}
	closeFiles(c.stdin)
	return nil
}

// errStdinClosed means that the process needs no more input.
var errStdinClosed = errors.New("standard input of ffmpeg is closed")

// feedWriter makes write errors distinguishable from the errors of a source.
type feedWriter struct{ pipe io.Writer }

func (w feedWriter) Write(data []byte) (int, error) {
	count, err := w.pipe.Write(data)
	if err != nil {
		return count, errStdinClosed
	}
	return count, nil
}

// supervise stops and continues the process as suspension changes, and kills it when ctx is done.
func (c *child) supervise(ctx context.Context, suspension *encoder.Suspension) {
	defer c.kill()
	for {
		isSuspended, changed := suspension.GetState()
		signal := syscall.SIGCONT
		if isSuspended {
			signal = syscall.SIGSTOP
		}
		_ = c.process.Signal(signal) // Fails only if the process has exited.
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (c *child) kill() {
	_ = c.process.Kill() // Fails only if the process has exited.
	closeFiles(c.stdin, c.filter, c.options, c.chapters, c.stdout)
	if c.proxy != nil {
		c.proxy.Close()
	}
}

func (c *child) waitForExit() error {
	<-c.exited
	return c.exitErr
}

func closeFiles(files ...*os.File) {
	for _, file := range files {
		file.Close()
	}
}
