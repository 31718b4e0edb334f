package process

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

// child is a process that carries out one command.
type child interface {
	getProcess() *os.Process
	// waitForStatus is called once, after the end of the log. An error says nothing about the source.
	waitForStatus() (hasFailed bool, _ error)
	// stop ends the command, whose input and output are closed. ended is closed after waitForStatus has returned.
	stop(ended <-chan struct{})
}

const (
	// A shell or the dynamic loader exits with these if it cannot start a program.
	exitCodeNotExecutable, exitCodeNotLoadable = 126, 127
	// exitCodeAfterSignal is the status with which ffmpeg exits after SIGINT or SIGTERM.
	exitCodeAfterSignal = 255
)

// program implements child with a new ffmpeg or ffprobe process.
type program struct{ *exec.Cmd }

func startProgram(command Command, streams resident.Streams, environment []string) (child, error) {
	started := newExecCommand("ffmpeg", "-nostdin")
	if command.IsProbe {
		started = newExecCommand("ffprobe")
	}
	started.Args, started.Env = slices.Concat(started.Args, logArguments, command.Arguments), append(started.Env, environment...)
	started.Stdin, started.Stdout, started.Stderr = streams[0], streams[1], streams[2]
	if err := startWithBlockedSignals(started); err != nil {
		return nil, fmt.Errorf("start %s: %w", started.Args[0], err)
	}
	command.Priority.Apply(started.Process.Pid)
	return program{started}, nil
}

func (p program) getProcess() *os.Process { return p.Process }

func (p program) waitForStatus() (hasFailed bool, _ error) {
	err := p.Wait()
	if code := p.ProcessState.ExitCode(); code == exitCodeNotExecutable || code == exitCodeNotLoadable {
		return false, fmt.Errorf("%s: load %s: %w", requirement, p.Args[0], err)
	} else if err == nil || code > 0 && code != exitCodeAfterSignal {
		return err != nil, nil
	}
	return false, fmt.Errorf("run %s: %w", p.Args[0], err)
}

func (p program) stop(<-chan struct{}) {
	_ = p.Process.Kill() // Fails only if the process has exited.
}

// allocatorSettings make glibc keep freed frames in one heap of huge pages. Otherwise each
// encode faults in its memory again: see journal/resident-encoder.md.
const allocatorSettings = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:glibc.malloc.mmap_max=0:" +
	"glibc.malloc.trim_threshold=0x10000000:glibc.malloc.top_pad=0x400000"

// newExecCommand passes on only the variables needed to load the program. The
// others can hold credentials, select a proxy or make ffmpeg write report files.
func newExecCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.Env = append(slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name != "PATH" && !strings.HasSuffix(name, "LD_LIBRARY_PATH")
	}), allocatorSettings)
	command.SysProcAttr = newProcessAttributes()
	return command
}
