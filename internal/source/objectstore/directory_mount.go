package objectstore

import (
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/problem"
)

// maxIgnoredEntries is the most hidden entries that a directory can have and count as empty.
const maxIgnoredEntries = 16

// openRoot resolves the location again, so that a later mount becomes visible. The caller must close the result.
func (s *directoryStore) openRoot() (sourceRoot, error) {
	root, err := os.OpenRoot(s.Location)
	if err != nil {
		return sourceRoot{}, problem.Errorf(problem.SourceUnavailable, "open the source directory: %w", trimPath(err))
	}
	return sourceRoot{root, s.IsStrict}, nil
}

// recordMountedRoot remembers that root is not empty.
func (s *directoryStore) recordMountedRoot(root sourceRoot) {
	if info, err := root.Stat("."); err == nil {
		s.mountedRoot.Store(&info)
	}
}

// checkMounted fails with problem.SourceUnavailable if the nearest directory above
// the missing file name looks like a mount point without its file system.
func (s *directoryStore) checkMounted(root sourceRoot, name string) error {
	parent := path.Dir(name)
	directory, err := root.OpenFile(parent, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil && parent == name {
		return nil
	} else if err != nil {
		return s.checkMounted(root, parent)
	}
	defer directory.Close()
	switch {
	case s.MayBeEmpty, !isEmptyDirectory(directory):
		s.recordMountedRoot(root)
		return nil
	case parent == "." && !s.isMountedRoot(directory):
		return problem.Errorf(problem.SourceUnavailable, "the source directory is empty, so it counts as not mounted")
	case isUnmodifiedSinceCreation(directory):
		return problem.Errorf(problem.SourceUnavailable, "directory %q has never held a file, so it counts as not mounted", parent)
	}
	return nil
}

func (s *directoryStore) isMountedRoot(directory *os.File) bool {
	info, err := directory.Stat()
	mounted := s.mountedRoot.Load()
	return err == nil && mounted != nil && os.SameFile(*mounted, info)
}

func isEmptyDirectory(directory *os.File) bool {
	names, _ := directory.Readdirnames(maxIgnoredEntries + 1)
	isVisible := func(name string) bool { return !strings.HasPrefix(name, ".") }
	return len(names) <= maxIgnoredEntries && !slices.ContainsFunc(names, isVisible)
}

// isUnmodifiedSinceCreation returns false on a file system without birth times.
func isUnmodifiedSinceCreation(directory *os.File) bool {
	var status unix.Statx_t
	err := unix.Statx(int(directory.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_MTIME, &status)
	return err == nil && status.Mask&unix.STATX_BTIME != 0 && status.Mtime == status.Btime
}
