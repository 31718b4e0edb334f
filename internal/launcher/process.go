package launcher

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// stopTimeout is longer than the drain of any role.
const stopTimeout = 7 * time.Second

// runProcess runs node until it exits or ctx is done, and returns why it ended.
func runProcess(ctx context.Context, node Node, log nodeLog, environment []string, onStart func(pid int)) error {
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
	return fmt.Errorf("%s ended (%s); last line of %s:\n%s", node.Name, command.ProcessState, node.LogFile, log.readLastLine())
}
