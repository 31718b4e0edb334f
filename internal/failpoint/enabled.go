//go:build failpoints

package failpoint

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

var activeNames, hookDirectory = strings.Split(os.Getenv(EnvironmentVariable), ","), os.Getenv(HookDirectoryVariable)

// IsActive reports whether EnvironmentVariable lists name.
func IsActive(name Name) bool { return slices.Contains(activeNames, string(name)) }

// PauseIfArmed stops the process if the file of hook exists.
func PauseIfArmed(hook Hook) {
	if hookDirectory == "" || os.Remove(filepath.Join(hookDirectory, string(hook))) != nil {
		return
	}
	// A signal to this thread stops it before the call returns.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
}
