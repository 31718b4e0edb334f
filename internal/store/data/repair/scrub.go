package repair

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
)

const (
	cursorSaveInterval = time.Minute
	// skippedEntriesPerRead entries without a local shard count as one small read, which paces their scan.
	skippedEntriesPerRead = 64
)

// ScrubShards reads each shard of this node once, at bytesPerSecond or, for 0, the spare capacity. It schedules
// the repair of those that fail their checksums. It saves its position at
// cursorPath, so that restarts do not keep it from reaching the last key.
func (r *Repairer) ScrubShards(ctx context.Context, cursorPath string, bytesPerSecond int) error {
	// A missing or damaged cursor only makes the scrub start from the first key.
	encodedCursor, _ := os.ReadFile(cursorPath)
	cursor, _ := segment.DecodeKey(encodedCursor)
	pacer, lastSaveTime := newPacer(r.Writer.Pool, bytesPerSecond, minScrubBytesPerSecond), time.Now()
	skippedCount := 0
	for entry, err := range r.Consensus.GetIndex().ScanEntries(cursor) {
		if err != nil {
			return err
		}
		record, isHolder := shardlog.FindRecord(entry, r.ID)
		if !isHolder {
			if skippedCount++; skippedCount%skippedEntriesPerRead != 0 {
				continue
			}
		}
		if err := pacer.waitForBytes(ctx, record.Size, pacer.maxRate); err != nil {
			return err
		}
		if isHolder && !r.isIntact(record) {
			r.ReportFailedRead(record)
		}
		if time.Since(lastSaveTime) >= cursorSaveInterval {
			lastSaveTime = time.Now()
			if err := r.saveSuspectFiles(); err != nil {
				return err
			}
			if err := os.WriteFile(cursorPath, entry.Key.AppendTo(nil), 0o600); err != nil {
				return err
			}
		}
	}
	if err := os.Remove(cursorPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ScrubMetadata reads the files of this node's Raft log and index once, at the rate of ScrubShards.
func (r *Repairer) ScrubMetadata(ctx context.Context, bytesPerSecond int) error {
	pacer := newPacer(r.Writer.Pool, bytesPerSecond, minScrubBytesPerSecond)
	return r.Consensus.Scrub(ctx, func(byteCount int) error { return pacer.waitForBytes(ctx, byteCount, pacer.maxRate) })
}
