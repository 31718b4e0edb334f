package launcher

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const (
	// stopTimeout is longer than the drain of any role.
	stopTimeout  = 7 * time.Second
	logTailBytes = 1024
)

// runProcess runs node until it exits or ctx is done, and returns why it ended.
func runProcess(ctx context.Context, node Node, environment []string, onStart func(pid int)) error {
	log, err := os.OpenFile(node.LogFile, os.O_CREATE|os.O_APPEND|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, node.Argv[0], node.Argv[1:]...)
	command.Env, command.Stdout, command.Stderr = environment, log, log
	// A process group of its own keeps the terminal's signals from the node, so
	// that the launcher orders the shutdown.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.WaitDelay = stopTimeout
	command.Cancel = func() error {
		_ = command.Process.Signal(syscall.SIGTERM)
		return command.Process.Signal(syscall.SIGCONT) // A stopped process handles no other signal.
	}
	// The parent-death signal follows the thread that started the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	onStart(command.Process.Pid)
	_ = command.Wait()
	return fmt.Errorf("%s ended (%s); last line of %s:\n%s", node.Name, command.ProcessState, node.LogFile, readLastLine(log))
}

func readLastLine(log *os.File) []byte {
	size, _ := log.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(log, max(size-logTailBytes, 0), logTailBytes))
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}
