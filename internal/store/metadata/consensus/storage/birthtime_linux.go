package storage

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTime returns 0 if the kernel, its seccomp filter or the file system provides no birth time.
func readBirthTime(path string) (int64, error) {
	var status unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); {
	case errors.Is(err, unix.EINTR):
		return readBirthTime(path)
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM), err == nil && status.Mask&unix.STATX_BTIME == 0:
		return 0, nil
	case err != nil:
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano(), nil
}
