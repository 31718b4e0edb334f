package objectstore

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/mounts"
)

const (
	// maxIgnoredEntries is the most hidden entries that a directory can have and count as empty.
	maxIgnoredEntries        = 16
	maxRememberedDirectories = 100_000
)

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

func (s *directoryStore) resolveName(name string) mounts.Resolution {
	resolution, _ := mounts.LoadTable().ResolveName(s.absoluteLocation, name, func(mounts.Position) error { return nil })
	return resolution
}

// checkMounted fails with problem.SourceUnavailable if the nearest directory above
// the missing file name looks like a mount point without its file system.
func (s *directoryStore) checkMounted(root sourceRoot, name string) error {
	resolution, target := s.resolveName(name), name
	if relative, err := filepath.Rel(resolution.Root, resolution.Path); err == nil && filepath.IsLocal(relative) {
		target = relative // A link can lead to the mount point.
	}
	directory, parent := root.openNearestDirectory(target)
	if directory == nil {
		return nil
	}
	defer directory.Close()
	switch {
	case s.MayBeEmpty, !isEmptyDirectory(directory):
		s.recordMountedRoot(root)
		return nil
	case parent == "." && !s.isMountedRoot(directory):
		return problem.Errorf(problem.SourceUnavailable, "the source directory is empty, so it counts as not mounted")
	case isUnmodifiedSinceCreation(directory) && !s.wasFoundOnMountOf(directory, target):
		return problem.Errorf(problem.SourceUnavailable, "directory %q has never held a file, so it counts as not mounted", parent)
	}
	return nil
}

// openNearestDirectory returns the nearest directory above name that can be opened, or nil.
func (r sourceRoot) openNearestDirectory(name string) (directory *os.File, directoryName string) {
	for ; name != path.Dir(name); name = path.Dir(name) {
		if directory, err := r.OpenFile(path.Dir(name), os.O_RDONLY|syscall.O_DIRECTORY, 0); err == nil {
			return directory, path.Dir(name)
		}
	}
	return nil, ""
}

// mountID identifies a mount. Before Linux 6.8 the number is reused, so the device counts too.
type mountID struct{ number, device uint64 }

func newMountCache() *otter.Cache[string, mountID] {
	return otter.Must(&otter.Options[string, mountID]{MaximumSize: maxRememberedDirectories})
}

func readMountID(file *os.File) (_ mountID, isKnown bool) {
	const mask = unix.STATX_MNT_ID | unix.STATX_MNT_ID_UNIQUE
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, mask, &status)
	return mountID{status.Mnt_id, unix.Mkdev(status.Dev_major, status.Dev_minor)}, err == nil && status.Mask&mask != 0
}

func (s *directoryStore) recordMount(name string, file *os.File) {
	if id, isKnown := readMountID(file); isKnown {
		s.mountByDirectory.Set(path.Dir(name), id)
	}
}

// wasFoundOnMountOf reports whether the files beside name were last found on the mount
// that now holds directory. No unmount then explains why they are missing.
func (s *directoryStore) wasFoundOnMountOf(directory *os.File, name string) bool {
	recorded, isRecorded := s.mountByDirectory.GetIfPresent(path.Dir(name))
	current, isKnown := readMountID(directory)
	return isRecorded && isKnown && recorded == current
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
