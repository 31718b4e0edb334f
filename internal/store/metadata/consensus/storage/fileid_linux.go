package storage

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// GetFileID returns the birth time of a file, or its inode number if the file system records none.
func GetFileID(path string) (uint64, error) {
	var status unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status); {
	case errors.Is(err, unix.EINTR):
		return GetFileID(path)
	case err != nil:
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	case status.Mask&unix.STATX_BTIME == 0:
		return status.Ino, nil
	}
	return uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()), nil
}
