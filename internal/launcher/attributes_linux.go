package launcher

import "syscall"

// buildProcessAttributes keeps the terminal's signals from a node, so that the
// launcher orders the shutdown, and ends the node if the launcher is killed.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
