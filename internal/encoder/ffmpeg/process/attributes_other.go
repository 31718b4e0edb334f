//go:build !linux

package process

import (
	"os"
	"os/exec"
	"syscall"
)

// newProcessAttributes gives the child its own process group. When the worker
// dies, a running child exits on its closed pipes and a stopped one gets SIGHUP.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func startWithBlockedSignals(command *exec.Cmd) error { return command.Start() }

func enlargePipe(*os.File) {}
