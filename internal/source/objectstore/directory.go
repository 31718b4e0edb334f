package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/dimora/playhead/internal/problem"
)

// AgeMagic starts every age file.
const AgeMagic = "age-encryption.org/"

// sampleBytes is how much of each end of a file its revision covers.
const sampleBytes = 4 << 10

var errNotRegular = errors.New("it is not a regular file")

// directoryStore is a Store on a file system. It holds no descriptor between calls.
type directoryStore struct {
	root                *os.Root
	shouldUseChangeTime bool
}

func openDirectory(config Config) (Store, error) {
	root, err := os.OpenRoot(config.Location)
	if err != nil {
		return nil, fmt.Errorf("expected a directory or an s3:// URL: %w", err)
	}
	return directoryStore{root: root, shouldUseChangeTime: config.ShouldUseChangeTime}, nil
}

func (directoryStore) IsRemote() bool { return false }

func (s directoryStore) Stat(_ context.Context, name string) (Object, error) {
	file, err := s.openRegularFile(name)
	if err != nil {
		return Object{}, convertFileError(Object{Name: name}, err)
	}
	defer file.Close()
	object, err := s.describeFile(file, name)
	return object, convertFileError(object, err)
}

// ReadRange checks the revision after the read. A write updates the modification
// time before it changes any byte, so a read that saw new bytes fails the check.
func (s directoryStore) ReadRange(_ context.Context, object Object, buffer []byte, offset int64) error {
	file, err := s.openRegularFile(object.Name)
	if err != nil {
		return convertFileError(object, err)
	}
	defer file.Close()
	_, readErr := file.ReadAt(buffer, offset)
	if object.Revision != "" {
		current, err := s.describeFile(file, object.Name)
		if err != nil {
			return convertFileError(object, err)
		}
		if current.Revision != object.Revision {
			return newGoneError(object.Name)
		}
	}
	return convertFileError(object, readErr)
}

// openRegularFile tests the type first, because opening a device can have side
// effects. O_NONBLOCK covers a file that becomes a FIFO between the two calls.
func (s directoryStore) openRegularFile(name string) (*os.File, error) {
	if err := s.checkRegularFile(name); err != nil {
		return nil, err
	}
	return s.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

func (s directoryStore) checkRegularFile(name string) error {
	info, err := s.root.Stat(name)
	if err == nil && !info.Mode().IsRegular() {
		return errNotRegular
	}
	return err
}

// describeFile derives the revision from the size, the modification time and both
// ends of the content. These identify an age file, whose header authenticates the
// rest. For any other file, only the change time reveals every edit.
func (s directoryStore) describeFile(file *os.File, name string) (Object, error) {
	info, err := file.Stat()
	if err != nil {
		return Object{Name: name}, err
	}
	hash := sha256.New()
	fmt.Fprintln(hash, info.Size(), info.ModTime().UnixNano())
	var sample [sampleBytes]byte
	for _, offset := range []int64{0, max(info.Size()-sampleBytes, 0)} {
		count, err := file.ReadAt(sample[:], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return Object{Name: name}, err
		}
		hash.Write(sample[:count])
		if offset == 0 && s.shouldUseChangeTime && !bytes.HasPrefix(sample[:count], []byte(AgeMagic)) {
			fmt.Fprintln(hash, info.Sys().(*syscall.Stat_t).Ctim.Nano())
		}
	}
	return Object{Name: name, Size: info.Size(), Revision: fmt.Sprintf("%.12x", hash.Sum(nil))}, nil
}

func convertFileError(object Object, err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathError.Err
	}
	errno, isErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return nil
	case errno == syscall.ENOENT, errno == syscall.ENOTDIR, errno == syscall.ENAMETOOLONG, errno == syscall.ELOOP:
		return newMissingError(object)
	case isErrno, errors.Is(err, io.EOF):
		return problem.Errorf(problem.SourceUnavailable, "read %q: %w", object.Name, err)
	default: // errNotRegular, or a path that escapes from the root.
		return fmt.Errorf("%w: %w", newMissingError(object), err)
	}
}

func (s directoryStore) Put(_ context.Context, name string, content io.Reader, _ int64) error {
	if err := s.root.MkdirAll(path.Dir(name), 0o777); err != nil {
		return err
	}
	// The temporary file is hidden, so it is never listed as a title.
	temporaryName := path.Join(path.Dir(name), ".tmp-"+rand.Text())
	file, err := s.root.Create(temporaryName)
	if err != nil {
		return err
	}
	defer func() { _ = s.root.Remove(temporaryName) }()
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.root.Rename(temporaryName, name); err != nil {
		return err
	}
	directory, err := s.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
