package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// AgeMagic starts every age file.
const AgeMagic = "age-encryption.org/"

// sampleBytes is how much of each end of a file its revision covers.
const sampleBytes = 4 << 10

var errNotRegular = errors.New("it is not a regular file")

// directoryStore is a Store on a file system. It holds no descriptor between calls.
type directoryStore struct {
	Config
	absoluteLocation string
	// guard is nil with Config.HasNoTimeouts.
	guard    *callGuard
	listings *otter.Cache[listingKey, listing]
	// mountedRoot is the directory that Location named when it was last seen with an entry.
	mountedRoot atomic.Pointer[fs.FileInfo]
	// mountByDirectory holds the mount on which a file was last found in each directory.
	mountByDirectory *otter.Cache[string, mountID]
}

// sourceRoot is the source directory during one call.
type sourceRoot struct {
	*os.Root
	isStrict bool
}

func (*directoryStore) IsRemote() bool { return false }

func (s *directoryStore) Stat(ctx context.Context, name string) (Object, error) {
	object, _, err := s.ReadHead(ctx, name, 0)
	return object, err
}

func (s *directoryStore) ReadHead(_ context.Context, name string, maxBytes int64) (object Object, head []byte, err error) {
	err = s.useFile(Object{Name: name}, func(root sourceRoot, file *os.File) (err error) {
		s.recordMountedRoot(root)
		s.recordMount(name, file)
		if object, err = s.describeFile(file, name); err == nil {
			head = make([]byte, min(object.Size, maxBytes))
			_, err = file.ReadAt(head, 0)
		}
		return err
	})
	return object, head, err
}

func (s *directoryStore) ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	within := source.Range{Start: offset, End: offset + int64(len(buffer))}
	_, err := s.ScanRange(ctx, object, within, func(content io.Reader) ([]byte, error) {
		_, err := io.ReadFull(content, buffer)
		return nil, err
	})
	return err
}

// ScanRange checks the revision after the read. A write updates the file's times
// before it changes any byte, so a read that saw new bytes fails the check.
func (s *directoryStore) ScanRange(
	_ context.Context, object Object, within source.Range, scan ScanFunc,
) (summary []byte, _ error) {
	current := object
	var readErr error
	err := s.useFile(object, func(_ sourceRoot, file *os.File) (err error) {
		if summary, readErr = scan(io.NewSectionReader(file, within.Start, within.Length())); object.Revision != "" {
			current, err = s.describeFile(file, object.Name)
		}
		return err
	})
	return summary, cmp.Or(err, checkUnchanged(object, current), convertFileError(object, readErr))
}

// useFile calls use with the open file of object, and attaches a problem.Code to any error.
func (s *directoryStore) useFile(object Object, use func(sourceRoot, *os.File) error) error {
	root, err := s.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	file, err := root.openRegularFile(object.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(s.checkMounted(root, object.Name), newMissingError(object))
	} else if err != nil {
		return convertFileError(object, err)
	}
	defer file.Close()
	return convertFileError(object, use(root, file))
}

// openRegularFile tests the type first, because opening a device can have side
// effects. O_NONBLOCK covers a file that becomes a FIFO between the two calls.
func (r sourceRoot) openRegularFile(name string) (*os.File, error) {
	if err := r.checkRegularFile(name); err != nil {
		return nil, err
	}
	return r.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

func (r sourceRoot) checkRegularFile(name string) error {
	info, err := r.Stat(name)
	if err == nil && !info.Mode().IsRegular() {
		return errNotRegular
	}
	return err
}

// describeFile derives the revision from the size, the modification time and both
// ends of the content. These identify an age file, whose header authenticates the
// rest. For any other file, only the stamp reveals every edit.
func (s *directoryStore) describeFile(file *os.File, name string) (Object, error) {
	info, err := file.Stat()
	if err != nil {
		return Object{Name: name}, err
	}
	hash := sha256.New()
	fmt.Fprintln(hash, info.Size(), info.ModTime().UnixNano())
	var stamp source.Stamp
	var sample [sampleBytes]byte
	for _, offset := range []int64{0, max(info.Size()-sampleBytes, 0)} {
		count, err := file.ReadAt(sample[:], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return Object{Name: name}, err
		}
		hash.Write(sample[:count])
		if offset == 0 && !bytes.HasPrefix(sample[:count], []byte(AgeMagic)) {
			if status := info.Sys().(*syscall.Stat_t); s.ShouldUseChangeTime {
				fmt.Fprintln(hash, status.Ctim.Nano())
			} else {
				stamp = source.Stamp{Inode: status.Ino, ChangeTime: status.Ctim.Nano()}
			}
		}
	}
	return Object{Name: name, Size: info.Size(), Revision: fmt.Sprintf("%.12x", hash.Sum(nil)), Stamp: stamp}, nil
}

// trimPath removes the path from a file system error, because viewers see its text.
func trimPath(err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return pathError.Err
	}
	return err
}

func convertFileError(object Object, err error) error {
	err = trimPath(err)
	errno, isErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return nil
	case errno == syscall.ENOENT, errno == syscall.ENOTDIR, errno == syscall.ENAMETOOLONG, errno == syscall.ELOOP:
		return newMissingError(object)
	case isErrno, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return problem.Errorf(problem.SourceUnavailable, "read %q: %w", object.Name, err)
	default: // errNotRegular, or a path that escapes from the root.
		return fmt.Errorf("%w: %w", newMissingError(object), err)
	}
}
