package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/mounts"
)

// DirectoryInspector is the part of a node's directory that tells a missing object from an inaccessible one.
type DirectoryInspector interface {
	source.DirectoryInspector
	// GetLocation returns the absolute path of the directory.
	GetLocation() string
	// FindMounts returns the mounts, other than "/", on the existing part of the path of name.
	FindMounts(ctx context.Context, name string) (PathMounts, error)
	// CheckMounts is source.MountInspector.CheckMounts.
	CheckMounts(ctx context.Context, name string, expected []source.Mount) error
}

// PathMounts is the result of DirectoryInspector.FindMounts.
type PathMounts struct {
	Mounts []source.Mount
	Exists bool
}

// inspectedStore implements DirectoryInspector.
type inspectedStore struct {
	guardedStore
	directory *directoryStore
}

func (s inspectedStore) GetLocation() string { return s.directory.absoluteLocation }

func (s inspectedStore) FindMounts(ctx context.Context, name string) (PathMounts, error) {
	return runGuarded(ctx, s.guard, name, readTimeoutTicks, func() (found PathMounts, _ error) {
		table := mounts.LoadTable()
		errChanged := problem.Errorf(problem.SourceUnavailable, "the mounts changed while %q was looked up", name)
		resolution, err := table.ResolvePath(s.GetLocation(), name, func(position mounts.Position) error {
			if position.Path != position.MountPoint {
				return nil
			}
			mount, isMounted := table.DescribeMount(position.Path)
			if !isMounted {
				return errChanged
			} else if !slices.Contains(found.Mounts, mount) {
				found.Mounts = append(found.Mounts, mount)
			}
			return nil
		})
		if found.Exists = resolution.Exists; table != mounts.LoadTable() {
			err = errChanged
		}
		return found, err
	})
}

// CheckMounts counts a blocked call against the mount that blocks it, which need not be on the path of name.
func (s inspectedStore) CheckMounts(ctx context.Context, name string, expected []source.Mount) error {
	err := s.guard.runCall(ctx, readTimeoutTicks, func(enterStep stepFunc) error {
		table := mounts.LoadTable()
		for _, mount := range expected {
			isMounted, err := table.IsMounted(mount, func(position mounts.Position) error {
				return enterStep(callStep{position, stepOperation})
			})
			if !isMounted {
				return cmp.Or(err, problem.Errorf(problem.SourceUnavailable, "the file system that held %q is not mounted", name))
			}
		}
		return nil
	})
	if errors.Is(err, errHung) {
		return problem.Errorf(problem.SourceUnavailable, "check the mounts of %q: %w", name, err)
	}
	return err
}

func (s inspectedStore) CheckDirectory(ctx context.Context, name string) error {
	_, err := runGuarded(ctx, s.guard, name, listTimeoutTicks, func() (struct{}, error) {
		return struct{}{}, s.directory.checkDirectory(path.Clean(name))
	})
	return err
}

func (s *directoryStore) checkDirectory(name string) error {
	root, err := s.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	isEmpty := false
	directory, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) && name != "." {
		if err := s.checkDirectory(path.Dir(name)); !errors.Is(err, source.ErrEmptyDirectory) {
			return err
		}
		return nil
	} else if err == nil {
		defer directory.Close()
		if isEmpty = isEmptyDirectory(directory); isEmpty && mounts.WasUnmounted(s.resolveName(name).Path) {
			return problem.Errorf(problem.SourceUnavailable, "directory %q is empty since its file system was unmounted", name)
		}
		err = unix.Fstatat(int(directory.Fd()), ".", new(unix.Stat_t), 0) // It needs the search permission.
	}
	err = convertFileError(Object{Name: name}, err)
	if problem.GetCode(err) == problem.TitleNotFound || path.Base(name) == lostAndFoundName {
		return nil
	} else if err == nil && isEmpty && name != "." {
		return source.ErrEmptyDirectory
	}
	return err
}
