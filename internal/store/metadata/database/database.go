// Package database opens the pebble databases of the index and the Raft log,
// with one policy for logging, damaged files and a full disk.
package database

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const quarantineSuffix = ".damaged"

// ErrDamaged means that the files of a database are corrupt or incomplete.
var ErrDamaged = errors.New("database is damaged")

// Config locates a database.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// OnDamage is called, from any goroutine, when a read or a compaction finds
	// corruption. It must not block.
	OnDamage func(error)
}

// Join returns the configuration for the subdirectory name.
func (c Config) Join(name string) Config {
	c.Directory = c.FS.PathJoin(c.Directory, name)
	return c
}

// Open opens or creates the database. An error wraps ErrDamaged unless the
// operating system caused it.
func (c Config) Open(options *pebble.Options) (*pebble.DB, error) {
	options.FS = markerOrderingFS{c.FS}
	options.FormatMajorVersion = pebble.FormatTableFormatV6 // Checksums cover table footers from this version on.
	options.Logger = logAdapter{c.Logger}
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { c.OnDamage(c.DescribeDamage(info.Details)) },
	}
	// Keys and digests are random, so compression saves little.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(c.Directory, options)
	if err == nil {
		if err = checkSequenceNumbers(db); err == nil {
			return db, nil
		}
		_ = db.Close()
	}
	return nil, c.DescribeDamage(err)
}

// checkSequenceNumbers detects a manifest whose second record is damaged. Pebble drops that record as a torn
// write, and with it the last sequence number. Old keys would then shadow new writes, and a compaction would panic.
func checkSequenceNumbers(db *pebble.DB) error {
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	nextNumber := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			return fmt.Errorf("table %s has sequence number %d, expected less than %d", table.FileNum, table.LargestSeqNum, nextNumber)
		}
	}
	return err
}

// DescribeDamage wraps cause in ErrDamaged, unless it is an error of the operating system, such as EIO, which may be transient.
func (c Config) DescribeDamage(cause error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](cause); isSystemError && errno != syscall.ENOENT {
		return fmt.Errorf("access %s: %w", c.Directory, cause)
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, c.Directory, cause)
}

// Quarantine renames the closed database to DIRECTORY.damaged, replacing an earlier one.
func (c Config) Quarantine(cause error) error {
	destination := c.Directory + quarantineSuffix
	c.Logger.Error("quarantining a damaged database", "destination", destination, "error", cause)
	return c.MoveTo(destination)
}

// MoveTo durably renames the closed database to a sibling directory, which it deletes first.
func (c Config) MoveTo(destination string) error {
	if err := c.FS.RemoveAll(destination); err != nil {
		return err
	}
	if err := c.FS.Rename(c.Directory, destination); err != nil {
		return err
	}
	return SyncParent(c.FS, destination)
}

// SyncParent makes the creation or the renaming of path durable.
func SyncParent(fs vfs.FS, path string) error {
	parent, err := fs.OpenDir(fs.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Get decodes the value of key. decode must not retain its argument.
func Get[T any](reader pebble.Reader, key []byte, decode func([]byte) (T, error)) (value T, isFound bool, err error) {
	encoded, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return value, false, nil
	} else if err != nil {
		return value, false, err
	}
	defer closer.Close()
	value, err = decode(encoded)
	return value, err == nil, err
}

// markerOrderingFS makes a new manifest's directory entry durable before the marker
// file that names it. Pebble leaves that order to the file system.
type markerOrderingFS struct{ vfs.FS }

func (fs markerOrderingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), "marker.manifest.") {
		if err := SyncParent(fs, path); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(path, category)
}

type logAdapter struct{ logger *slog.Logger }

func (logAdapter) Infof(string, ...any) {}

func (a logAdapter) Errorf(format string, arguments ...any) {
	a.logger.Error("pebble reported an error", "error", fmt.Sprintf(format, arguments...))
}

func (logAdapter) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
