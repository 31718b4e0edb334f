package process

import (
	"os"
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

func enlargePipe(pipe *os.File) {
	_, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, resident.TransferBytes) // Over the user's quota, it keeps its size.
}
