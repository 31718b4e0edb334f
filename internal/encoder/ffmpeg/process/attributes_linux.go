package process

import "syscall"

// newProcessAttributes makes the kernel kill the child, even a stopped one, when
// the worker dies. The separate process group keeps a terminal's SIGINT from
// making ffmpeg flush its output as if the source had ended.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
