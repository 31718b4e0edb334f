package database

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncAncestors makes every name on the path to directory durable. If one of them
// is new, a power loss could otherwise unlink everything below it, synced or not.
func SyncAncestors(directory string) error {
	path, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		err := SyncParent(vfs.Default, path)
		// EINVAL comes from a read-only file system. Neither that nor an unreadable directory has a name that this user added.
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
			return fmt.Errorf("sync the parent of %s: %w", path, err)
		}
	}
	return nil
}
