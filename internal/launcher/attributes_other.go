//go:build !linux

package launcher

import "syscall"

// buildProcessAttributes keeps the terminal's signals from a node, so that the launcher orders the shutdown.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
