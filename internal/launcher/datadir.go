package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	layoutFileName = "layout.json"
	layoutFormat   = 1
	lockTimeout    = time.Second
	// DefaultStoreCount is the number of store nodes in a new data directory.
	DefaultStoreCount = 3
)

// layout is what a data directory remembers between runs.
type layout struct {
	Format int `json:"format"`
	// StoreCount is the highest node ID. Removed nodes keep being started, because a restore can make them members again.
	StoreCount int `json:"stores"`
	// RequestedCount is the latest --stores that the store has matched. It is 0 while that equals StoreCount.
	RequestedCount int `json:"requested,omitempty"`
	// PendingCount is a --stores above StoreCount that the store has neither accepted nor refused yet, or 0.
	PendingCount int `json:"pending,omitempty"`
	// IsCreating is true until the store exists. From then on, empty node directories are an error.
	IsCreating bool `json:"creating,omitempty"`
	// IsGrowing is true until all StoreCount nodes are members and hold their share of the old segments.
	IsGrowing bool `json:"growing,omitempty"`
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
	// checkLocked holds the lock for a moment.
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(readinessPollInterval) {
		if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--data-dir %s is in use by another cluster: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// checkLocked returns an error unless a launcher holds the lock of directory.
func checkLocked(directory string) error {
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	switch err := unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("its %s is from a copied or killed `playhead up`", ClusterFileName)
	}
}

// HasStore reports whether a cluster has been started in directory.
func HasStore(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

// resolveLayout records and returns the layout to run. A requestedStoreCount of
// zero selects the count that directory already has. Only the running store knows
// its removed nodes, so checkStoreCount completes the comparison.
func resolveLayout(directory string, requestedStoreCount int) (layout, error) {
	path := filepath.Join(directory, layoutFileName)
	var stored layout
	switch err := readJSON(path, &stored); {
	case errors.Is(err, fs.ErrNotExist):
		stored = layout{Format: layoutFormat, StoreCount: cmp.Or(requestedStoreCount, DefaultStoreCount), IsCreating: true}
	case err != nil:
		return stored, err
	case stored.Format != layoutFormat:
		return stored, fmt.Errorf("%s has format %d, expected %d", path, stored.Format, layoutFormat)
	case requestedStoreCount > stored.StoreCount:
		stored.PendingCount = requestedStoreCount
	default:
		return stored, nil
	}
	return stored, writeLayout(directory, stored)
}

func writeLayout(directory string, current layout) error {
	return writeJSON(filepath.Join(directory, layoutFileName), current)
}
