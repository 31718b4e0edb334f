package database

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scrubber verifies the checksums of an open database. It reads the files itself, because the block cache hides damage.
type Scrubber struct {
	Config
	// Comparer is that of pebble.Options.
	Comparer *pebble.Comparer
	// UseDatabase calls its argument while the database cannot be closed or replaced.
	UseDatabase func(func(*pebble.DB) error) error
	// Throttle is called with the size of each table before it is read.
	Throttle func(byteCount int) error
}

// CheckFiles reads the manifest and all tables. The error wraps ErrDamaged if one is corrupt.
func (s Scrubber) CheckFiles() error {
	var listed *pebble.DB
	var levels [][]pebble.SSTableInfo
	if err := s.runCheck(func(db *pebble.DB) (err error) {
		listed = db
		levels, err = db.SSTables()
		return cmp.Or(err, s.checkManifest(db))
	}); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if err := s.Throttle(int(table.Size)); err != nil {
			return err
		}
		if err := s.runCheck(func(db *pebble.DB) error {
			if db != listed {
				return pebble.ErrClosed
			}
			return s.checkTable(table.BackingSSTNum.String() + ".sst")
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s Scrubber) runCheck(check func(*pebble.DB) error) error {
	switch err := s.UseDatabase(check); {
	case errors.Is(err, fs.ErrNotExist):
		return nil // A compaction has replaced the file.
	case IsCorruption(err):
		return s.DescribeDamage(err)
	default:
		return err
	}
}

// IsCorruption reports whether err means that a table or a manifest has failed its checksums.
func IsCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || record.IsInvalidRecord(err)
}

func (s Scrubber) checkTable(name string) error {
	file, err := s.FS.Open(s.Join(name).Directory)
	if err != nil {
		return err
	}
	return CheckTable(file, s.Comparer)
}

// CheckTable verifies the checksums of the table in file, and closes file.
func CheckTable(file vfs.File, comparer *pebble.Comparer) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return cmp.Or(err, file.Close())
	}
	options := &pebble.Options{Comparer: comparer}
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return cmp.Or(err, readable.Close())
	}
	return cmp.Or(reader.ValidateBlockChecksums(), reader.Close())
}

func (s Scrubber) checkManifest(db *pebble.DB) error {
	names, err := s.FS.List(s.Directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	if len(names) == 0 {
		return err
	}
	newest := slices.MaxFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	file, err := s.FS.Open(s.Join(newest).Directory)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	for records := record.NewReader(bytes.NewReader(content), 0); err == nil; {
		_, err = records.Next()
	}
	// The last record can be incomplete during a flush or a compaction.
	if metrics := db.Metrics(); errors.Is(err, io.EOF) || metrics.Flush.NumInProgress+metrics.Compact.NumInProgress > 0 {
		return nil
	}
	if info, statErr := file.Stat(); statErr != nil || info.Size() != int64(len(content)) {
		return statErr
	}
	return err
}
