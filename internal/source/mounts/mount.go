package mounts

import (
	"fmt"
	"net/url"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/source"
)

// DescribeMount returns the mount at point, or false if there is none. It blocks if that mount hangs.
func (t *Table) DescribeMount(point string) (source.Mount, bool) {
	entry := t.entryByPoint[point]
	if entry == nil {
		return source.Mount{}, false
	}
	id, isCached := t.fileSystemIDs.Load(point)
	if !isCached {
		var err error
		if id, err = readFileSystemID(point); err != nil {
			return source.Mount{}, false
		}
		t.fileSystemIDs.Store(point, id)
	}
	return source.Mount{
		Point: escapePath(point), Type: entry.fileSystemType, Root: escapePath(entry.root), FileSystemID: id.(string),
	}, true
}

// IsMounted reports whether the table has expected. An empty FileSystemID matches any.
func (t *Table) IsMounted(expected source.Mount) bool {
	point, err := url.PathUnescape(expected.Point)
	current, isMounted := t.DescribeMount(point)
	if expected.FileSystemID == "" {
		current.FileSystemID = ""
	}
	return err == nil && isMounted && current == expected
}

// escapePath makes a path valid UTF-8.
func escapePath(name string) string { return strings.ReplaceAll(url.PathEscape(name), "%2F", "/") }

// readFileSystemID returns "" unless the ID is stored on the disk. Some file systems report their device number, which
// can change at each boot.
func readFileSystemID(point string) (string, error) {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	if err := unix.Statfs(point, &fileSystem); err != nil {
		return "", err
	} else if err := unix.Stat(point, &status); err != nil {
		return "", err
	}
	low, high := uint32(fileSystem.Fsid.Val[0]), uint32(fileSystem.Fsid.Val[1])
	if high == 0 || low == uint32(status.Dev) {
		return "", nil
	}
	return fmt.Sprintf("%08x%08x", high, low), nil
}
