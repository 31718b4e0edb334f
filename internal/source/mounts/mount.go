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

// IsMounted reports whether the table has expected. An empty FileSystemID matches any. Only the comparison
// of another one accesses the mount. It calls visit before that, and fails only with an error of visit.
func (t *Table) IsMounted(expected source.Mount, visit func(Position) error) (bool, error) {
	point, _ := url.PathUnescape(expected.Point) // No entry has the empty result of an error.
	entry := t.entryByPoint[point]
	if entry == nil || entry.fileSystemType != expected.Type || escapePath(entry.root) != expected.Root {
		return false, nil
	} else if expected.FileSystemID == "" {
		return true, nil
	}
	if _, isCached := t.fileSystemIDs.Load(point); !isCached {
		if err := visit(t.locatePath(point)); err != nil {
			return false, err
		}
	}
	current, _ := t.DescribeMount(point)
	return current == expected, nil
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
