package repair

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
)

const (
	// minChargedBytes makes a byte rate also limit the rate of small operations.
	minChargedBytes    = 16 << 10
	cursorSaveInterval = time.Minute
)

// ScrubShards reads each shard of this node once, at bytesPerSecond, and schedules
// the repair of those that fail their checksums. It saves its position at
// cursorPath, so that restarts do not keep it from reaching the last key.
func (r *Repairer) ScrubShards(ctx context.Context, cursorPath string, bytesPerSecond int) error {
	// A missing or damaged cursor only makes the scrub start from the first key.
	encodedCursor, _ := os.ReadFile(cursorPath)
	cursor, _ := segment.DecodeKey(encodedCursor)
	limiter, lastSaveTime := newByteLimiter(bytesPerSecond), time.Now()
	for entry, err := range r.Consensus.GetIndex().ScanEntries(cursor) {
		if err != nil {
			return err
		}
		record, isHolder := shardlog.FindRecord(entry, r.ID)
		if !isHolder {
			continue
		}
		if err := waitForBytes(ctx, limiter, record.Size); err != nil {
			return err
		}
		if !r.isIntact(record) {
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

// ScrubMetadata reads the files of this node's Raft log and index once, at bytesPerSecond.
func (r *Repairer) ScrubMetadata(ctx context.Context, bytesPerSecond int) error {
	limiter := newByteLimiter(bytesPerSecond)
	return r.Consensus.Scrub(ctx, func(byteCount int) error { return waitForBytes(ctx, limiter, byteCount) })
}

func newByteLimiter(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesPerSecond/10, minChargedBytes))
}

// waitForBytes accepts a byteCount above the limiter's burst.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for remaining := max(byteCount, minChargedBytes); remaining > 0; remaining -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(remaining, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
