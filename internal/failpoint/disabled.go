//go:build !failpoints

package failpoint

// IsActive returns false: this build has no failpoints.
func IsActive(Name) bool { return false }

// PauseIfSignaled does nothing: this build has no failpoints.
func PauseIfSignaled(Hook) {}
