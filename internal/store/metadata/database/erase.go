package database

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/wait"
)

const deletionPollInterval = 10 * time.Millisecond

// EraseObsoleteFiles returns once the tables that db has replaced before the call, and a quarantined copy of it, are deleted.
func (c Config) EraseObsoleteFiles(ctx context.Context, db *pebble.DB) error {
	// Pebble deletes the inputs of a compaction in the background. The output of one that is in progress is not live yet.
	names, err := c.ListFiles(".sst")
	for err == nil && len(names) > 0 {
		levels, tablesError := db.SSTables()
		existing, listError := c.ListFiles(".sst")
		isPending := map[string]bool{}
		for _, name := range existing {
			isPending[name] = true
		}
		for _, table := range slices.Concat(levels...) {
			delete(isPending, table.BackingSSTNum.String()+".sst")
		}
		names = slices.DeleteFunc(names, func(name string) bool { return !isPending[name] })
		if err = errors.Join(tablesError, listError); err == nil && len(names) > 0 {
			err = wait.Sleep(ctx, deletionPollInterval)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(c.FS.RemoveAll(c.Directory+quarantineSuffix), SyncParent(c.FS, c.Join("LOCK").Directory))
}

// ListFiles returns the names of the database's files that end with suffix.
func (c Config) ListFiles(suffix string) ([]string, error) {
	names, err := c.FS.List(c.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }), err
}

// Flush is pebble.DB.Flush, but returns when ctx ends, as it must on a full or stalled disk.
func Flush(ctx context.Context, db *pebble.DB) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
