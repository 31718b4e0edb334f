//go:build !failpoints

package failpoint

// IsActive returns false: this build has no failpoints.
func IsActive(Name) bool { return false }

// PauseIfArmed does nothing: this build has no failpoints.
func PauseIfArmed(Hook) {}
