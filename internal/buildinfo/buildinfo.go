// Package buildinfo identifies the running build.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// version is set by the linker flags in the Makefile.
var version string

// GetVersion returns the release version, or the module version that the Go command recorded.
var GetVersion = sync.OnceValue(func() string {
	if build, isKnown := debug.ReadBuildInfo(); isKnown && version == "" {
		return build.Main.Version
	}
	return version
})
