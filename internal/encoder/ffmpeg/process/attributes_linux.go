package process

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

// newProcessAttributes makes the kernel kill the child, even a stopped one, when
// the worker dies. The separate process group keeps a terminal's SIGINT from
// making ffmpeg flush its output as if the source had ended.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// startWithBlockedSignals starts command with the signals blocked on which ffmpeg flushes its filters and encoders.
// Flushed output ends in padding, and precedes the exit status that would reveal the signal.
func startWithBlockedSignals(command *exec.Cmd) error {
	runtime.LockOSThread() // The child inherits the signal mask of this thread.
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGXCPU-1)
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return err
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }() // Fails only for invalid arguments.
	return command.Start()
}

func enlargePipe(pipe *os.File) {
	_, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, resident.TransferBytes) // Over the user's quota, it keeps its size.
}
