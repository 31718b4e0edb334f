package mounts

import (
	"errors"
	"strings"

	"golang.org/x/sys/unix"
)

// maxLookupDepth is the number of separators in a path from which a pathLookup opens a new base directory.
const maxLookupDepth = 16

// pathLookup reads the status of successively deeper paths. It keeps a base directory open,
// so that the kernel does not resolve all earlier elements again for each one.
type pathLookup struct {
	// basePrefix is the path of baseDescriptor with a trailing "/", or "" if no directory is open.
	basePrefix     string
	baseDescriptor int
}

// isSymlink fails if lstat of absolutePath would fail.
func (l *pathLookup) isSymlink(absolutePath string) (bool, error) {
	descriptor, name := unix.AT_FDCWD, strings.TrimPrefix(absolutePath, l.basePrefix)
	if name != absolutePath {
		descriptor = l.baseDescriptor
	}
	var status unix.Stat_t
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Fstatat(descriptor, name, &status, unix.AT_SYMLINK_NOFOLLOW)
	}
	if status.Mode&unix.S_IFMT == unix.S_IFDIR && strings.Count(name, "/") >= maxLookupDepth {
		if opened, err := unix.Openat(descriptor, name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err == nil {
			l.closeBase()
			l.basePrefix, l.baseDescriptor = absolutePath+"/", opened
		}
	}
	return status.Mode&unix.S_IFMT == unix.S_IFLNK, err
}

func (l *pathLookup) closeBase() {
	if l.basePrefix != "" {
		_ = unix.Close(l.baseDescriptor)
	}
}
