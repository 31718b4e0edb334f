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

// BlockOnFullDisk returns a file system whose operations wait for free space
// instead of failing. Pebble panics when a write to its write-ahead log fails,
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
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		fs.logLimiter.Do(func() { fs.logger.Error("disk is full; index writes wait for free space", "error", err) })
		time.Sleep(fullDiskRetryInterval)
	}
}

func (fs *blockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := fs.retryWhileFull(func() (err error) {
		file, err = fs.FS.Create(name, category)
		return err
	})
	return fs.wrapFile(file, err)
}

func (fs *blockingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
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
