package raftlog

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/database"
)

// recyclingFS controls whether pebble writes a new write-ahead log over an old one, which
// makes its syncs faster, and keeps old entries beyond its end.
type recyclingFS struct {
	vfs.FS
	isSuspended *atomic.Bool
}

func (fs recyclingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !fs.isSuspended.Load() {
		return fs.FS.ReuseForWrite(oldName, newName, category)
	}
	if err := fs.Remove(oldName); err != nil {
		return nil, err
	}
	return fs.Create(newName, category)
}

// EraseCompactedEntries returns once no file holds an entry that a finished Save has deleted. Calls must not overlap.
func (l *Log) EraseCompactedEntries(ctx context.Context) error {
	l.isRecyclingSuspended.Store(true)
	defer l.isRecyclingSuspended.Store(false)
	return l.useDatabase(func(db *pebble.DB) error {
		// This flush follows any rotation that began before the suspension.
		if err := database.Flush(ctx, db); err != nil {
			return err
		}
		// Each further one replaces the oldest of the files that await their reuse.
		oldNames, err := l.config.ListFiles(".log")
		isOld := func(name string) bool { return slices.Contains(oldNames, name) }
		for names := oldNames; err == nil && slices.ContainsFunc(names, isOld); {
			if err = database.Flush(ctx, db); err == nil {
				names, err = l.config.ListFiles(".log")
			}
		}
		if err != nil {
			return err
		}
		if err := db.Compact(ctx, encodeKey(0), metadataKey, true); err != nil {
			return err
		}
		return l.config.EraseObsoleteFiles(ctx, db)
	})
}
