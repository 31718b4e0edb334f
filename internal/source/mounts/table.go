// Package mounts tells which mounts a path depends on, and whether they are still mounted.
package mounts

import (
	"net/url"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/source"
)

const tablePath = "/proc/self/mountinfo"

var octalEscapePattern = regexp.MustCompile(`\\[0-7]{3}`)

// Table is one state of the process's mount table. It is empty if that cannot be read.
type Table struct {
	entryByPoint map[string]*tableEntry
	// fileSystemIDs caches the result of readFileSystemID for each mount point.
	fileSystemIDs sync.Map
	// roots maps a location to its resolvedRoot.
	roots sync.Map
}

type tableEntry struct {
	id                   int
	root, fileSystemType string
}

var watcher struct {
	sync.Mutex
	// descriptor is no os.File, because the runtime's poller would consume its events.
	descriptor int
	table      *Table
	// knownPoints holds the mount points of all tables so far.
	knownPoints map[string]bool
}

// LoadTable returns the same pointer until the next mount or unmount. It accesses no mounted file system.
func LoadTable() *Table {
	watcher.Lock()
	defer watcher.Unlock()
	if watcher.table != nil {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(watcher.descriptor), Events: unix.POLLPRI}}, 0); count == 0 && err == nil {
			return watcher.table
		}
		_ = unix.Close(watcher.descriptor)
		watcher.table = nil
	}
	descriptor, err := unix.Open(tablePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return &Table{}
	}
	text, err := os.ReadFile(tablePath)
	if err != nil {
		_ = unix.Close(descriptor)
		return &Table{}
	}
	watcher.descriptor, watcher.table = descriptor, parseTable(string(text))
	if watcher.knownPoints == nil || len(watcher.knownPoints) > maxKnownPoints {
		watcher.knownPoints = map[string]bool{}
	}
	for point := range watcher.table.entryByPoint {
		watcher.knownPoints[point] = true
	}
	return watcher.table
}

// maxKnownPoints bounds the memory on a host that keeps creating mount points.
const maxKnownPoints = 100_000

// AddKnownPoints makes WasUnmounted count the points of recorded, which other processes have seen.
func AddKnownPoints(recorded []source.Mount) {
	LoadTable()
	watcher.Lock()
	defer watcher.Unlock()
	for _, mount := range recorded {
		if point, err := url.PathUnescape(mount.Point); err == nil && watcher.knownPoints != nil {
			watcher.knownPoints[point] = true
		}
	}
}

// WasUnmounted reports whether this process knows of a mount at absolutePath, which now has none.
func WasUnmounted(absolutePath string) bool {
	table := LoadTable()
	watcher.Lock()
	defer watcher.Unlock()
	return watcher.knownPoints[absolutePath] && table.entryByPoint[absolutePath] == nil
}

// parseTable reads the format of proc_pid_mountinfo(5). Of several mounts at one point, it keeps the last.
func parseTable(text string) *Table {
	table := &Table{entryByPoint: map[string]*tableEntry{}}
	for line := range strings.Lines(text) {
		mountText, fileSystemText, _ := strings.Cut(line, " - ")
		fields := strings.Split(mountText, " ")
		id, err := strconv.Atoi(fields[0])
		if err != nil || len(fields) < 5 {
			continue
		}
		point := octalEscapePattern.ReplaceAllStringFunc(fields[4], func(escape string) string {
			value, _ := strconv.ParseUint(escape[1:], 8, 8)
			return string([]byte{byte(value)})
		})
		fileSystemType, _, _ := strings.Cut(fileSystemText, " ")
		table.entryByPoint[point] = &tableEntry{id: id, root: fields[3], fileSystemType: fileSystemType}
	}
	return table
}

// Position is a path without symbolic links, and the mount that holds it.
type Position struct {
	// MountID is not reused while a system call is blocked on that mount.
	MountID          int
	MountPoint, Path string
}

// locatePath returns the Position of an absolute path without symbolic links.
func (t *Table) locatePath(absolutePath string) Position {
	for point := absolutePath; ; point = path.Dir(point) {
		if entry := t.entryByPoint[point]; entry != nil {
			return Position{MountID: entry.id, MountPoint: point, Path: absolutePath}
		} else if point == "/" {
			return Position{MountPoint: point, Path: absolutePath}
		}
	}
}
