package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	layoutFileName = "layout.json"
	layoutFormat   = 1
	// DefaultStoreCount is the number of store nodes in a new data directory.
	DefaultStoreCount = 3
)

// layout is what a data directory remembers between runs.
type layout struct {
	Format     int `json:"format"`
	StoreCount int `json:"stores"`
}

// lockDataDirectory creates directory and excludes other launchers until the result is closed.
func lockDataDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(directory, logDirectoryName), 0o700); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("--data-dir %s is in use by another cluster: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// resolveStoreCount returns the number of store nodes to run. A requested count
// of zero selects the count that directory already has.
func resolveStoreCount(directory string, requested int) (int, error) {
	path := filepath.Join(directory, layoutFileName)
	var stored layout
	switch err := readJSON(path, &stored); {
	case errors.Is(err, fs.ErrNotExist):
		stored = layout{Format: layoutFormat, StoreCount: cmp.Or(requested, DefaultStoreCount)}
		return stored.StoreCount, writeJSON(path, stored)
	case err != nil:
		return 0, err
	case stored.Format != layoutFormat:
		return 0, fmt.Errorf("%s has format %d, expected %d", path, stored.Format, layoutFormat)
	case requested != 0 && requested != stored.StoreCount:
		return 0, fmt.Errorf("--stores is %d, but %s holds a store of %d nodes", requested, directory, stored.StoreCount)
	}
	return stored.StoreCount, nil
}
