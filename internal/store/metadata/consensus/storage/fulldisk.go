package storage

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	fullDiskRetryInterval = 100 * time.Millisecond
	fullDiskLogInterval   = 10 * time.Second
)

// BlockOnFullDisk returns a file system whose operations wait for free space or a file descriptor
// instead of failing. Pebble panics when it cannot create or write its write-ahead log,
// whereas the cluster treats a blocked write like any slow disk.
func BlockOnFullDisk(fs vfs.FS, logger *slog.Logger) vfs.FS {
	return &blockingFS{FS: fs, logger: logger, logLimiter: rate.Sometimes{Interval: fullDiskLogInterval}}
}

type blockingFS struct {
	vfs.FS
	logger     *slog.Logger
	logLimiter rate.Sometimes
}

func (fs *blockingFS) retryWhileFull(operation func() error) error {
	for {
		err := operation()
		var message string
		switch {
		case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
			message = "disk is full; index writes wait for free space"
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
			message = "no file descriptor is free; the index waits for one, so raise the limit of open files"
		default:
			return err
		}
		fs.logLimiter.Do(func() { fs.logger.Error(message, "error", err) })
		time.Sleep(fullDiskRetryInterval)
	}
}

func retryForValue[Value any](fs *blockingFS, operation func() (Value, error)) (value Value, err error) {
	err = fs.retryWhileFull(func() (err error) {
		value, err = operation()
		return err
	})
	return value, err
}

func (fs *blockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(retryForValue(fs, func() (vfs.File, error) { return fs.FS.Create(name, category) }))
}

// ReuseForWrite has two steps, because the rename cannot be repeated with the open.
func (fs *blockingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.retryWhileFull(func() error { return fs.Rename(oldName, newName) }); err != nil {
		return nil, err
	}
	return fs.wrapFile(retryForValue(fs, func() (vfs.File, error) { return fs.OpenReadWrite(newName, category) }))
}

func (fs *blockingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryForValue(fs, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs *blockingFS) OpenDir(name string) (vfs.File, error) {
	return retryForValue(fs, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *blockingFS) List(directory string) ([]string, error) {
	return retryForValue(fs, func() ([]string, error) { return fs.FS.List(directory) })
}

func (fs *blockingFS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.retryWhileFull(func() error { return fs.FS.MkdirAll(directory, mode) })
}

func (fs *blockingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return blockingFile{File: file, fs: fs}, nil
}

type blockingFile struct {
	vfs.File
	fs *blockingFS
}

func (f blockingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fs.retryWhileFull(func() error {
		byteCount, err := f.File.Write(data[writtenBytes:])
		writtenBytes += byteCount
		return err
	})
	return writtenBytes, err
}
