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
	pauseSignals = map[Hook]chan os.Signal{}
)

func init() {
	for _, hook := range []Hook{CommitHook, PartHook, JoinHook} {
		pauseSignals[hook] = make(chan os.Signal, 1)
		signal.Notify(pauseSignals[hook], syscall.Signal(hook))
	}
}

// IsActive reports whether EnvironmentVariable lists name.
func IsActive(name Name) bool { return slices.Contains(activeNames, string(name)) }

// PauseIfSignaled stops the process if hook is armed.
func PauseIfSignaled(hook Hook) {
	select {
	case <-pauseSignals[hook]:
		// A signal to this thread stops it before the call returns.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	default:
	}
}
