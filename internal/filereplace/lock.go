// Package filereplace has the steps with which a command replaces a file that other processes and accounts use.
package filereplace

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lockFileName exists while its directory is locked, and after a crash. The directory
	// itself cannot be the lock: "playhead up" holds that of its data directory, and NFS does not share it.
	lockFileName      = ".playhead-lock"
	lockRetryInterval = 2 * time.Millisecond
)

// LockDirectory waits for an exclusive advisory lock. directory must stay open until unlock has returned.
func LockDirectory(ctx context.Context, directory *os.Root) (unlock func(), _ error) {
	for {
		file, err := tryLock(directory)
		if err != nil {
			return nil, fmt.Errorf("lock the directory: %w", err)
		} else if file != nil {
			return func() { _, _ = directory.Remove(lockFileName), file.Close() }, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for another process to unlock the directory: %w", ctx.Err())
		case <-time.After(lockRetryInterval):
		}
	}
}

// tryLock returns nil if another process holds the lock, or has just removed its file.
func tryLock(directory *os.Root) (*os.File, error) {
	file, err := directory.OpenFile(lockFileName, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil {
		_ = file.Chmod(0o666) // Other accounts must be able to open it. Some file systems have no modes.
	} else if errors.Is(err, fs.ErrExist) {
		if file, err = directory.OpenFile(lockFileName, os.O_RDWR, 0); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		locked, _ := file.Stat()
		var current fs.FileInfo
		if current, err = directory.Stat(lockFileName); os.SameFile(locked, current) {
			return file, nil
		}
	}
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return nil, errors.Join(err, file.Close())
}
