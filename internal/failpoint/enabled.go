//go:build failpoints

package failpoint

import (
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

var (
	activeNames  = strings.Split(os.Getenv(EnvironmentVariable), ",")
	pauseSignals = make(chan os.Signal, 1)
)

func init() { signal.Notify(pauseSignals, syscall.SIGUSR2) }

// IsActive reports whether EnvironmentVariable lists name.
func IsActive(name Name) bool { return slices.Contains(activeNames, string(name)) }

// PauseIfSignaled stops the process until SIGCONT, once for each SIGUSR2, if name is active.
func PauseIfSignaled(name Name) {
	if !IsActive(name) {
		return
	}
	select {
	case <-pauseSignals:
		// A signal to this thread stops it before the call returns.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	default:
	}
}
