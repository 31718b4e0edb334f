// Package reclaim frees the disk space of shards that no index entry references:
// those of purged titles, replaced placements and uploads that never committed.
package reclaim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/store/consensus"
	"github.com/dimora/playhead/internal/store/exchange"
	"github.com/dimora/playhead/internal/store/index"
	"github.com/dimora/playhead/internal/store/shardlog"
)

const (
	// maxRecordsPerSecond limits header reads and index lookups to about one core.
	maxRecordsPerSecond = 200_000
	pollInterval        = 50 * time.Millisecond
	// New records are checked for uploads that never committed after each orphanCheckFactor upload timeouts.
	orphanCheckFactor = 10
)

// Config configures a Reclaimer.
type Config struct {
	ID        index.NodeID
	Consensus *consensus.Node
	Log       *shardlog.Log
	// UploadTimeout is the time that an upload has to commit before a round aborts
	// it. Safety does not depend on it: an aborted upload is written again.
	UploadTimeout time.Duration
	Logger        *slog.Logger
}

// Queue holds the files that may contain unreferenced shards. The zero value is empty.
type Queue struct {
	mutex sync.Mutex
	files map[shardlog.FileID]struct{}
	// addedCount counts the calls of AddFiles, and reclaimedCount those whose files were reclaimed since.
	addedCount, reclaimedCount uint64
}

// AddFiles schedules files for the next round. It does not block.
func (q *Queue) AddFiles(files ...shardlog.FileID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.files == nil {
		q.files = map[shardlog.FileID]struct{}{}
	}
	for _, file := range files {
		q.files[file] = struct{}{}
		q.addedCount++
	}
}

// WaitReclaimed returns once the files that were added before the call are reclaimed.
func (q *Queue) WaitReclaimed(ctx context.Context) error {
	q.mutex.Lock()
	addedCount := q.addedCount
	for q.reclaimedCount < addedCount {
		q.mutex.Unlock()
		if err := exchange.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		q.mutex.Lock()
	}
	q.mutex.Unlock()
	return nil
}

// Run reclaims the queued files in rounds until ctx is done.
func (q *Queue) Run(ctx context.Context, config Config) {
	orphanCheck := rate.Sometimes{Interval: max(orphanCheckFactor*config.UploadTimeout, pollInterval)}
	for exchange.Sleep(ctx, pollInterval) == nil {
		if config.Consensus.GetStatus().Reason != "" {
			continue
		}
		orphanCheck.Do(func() { q.AddFiles(config.Log.TakeModifiedFiles()...) })
		q.mutex.Lock()
		files, addedCount := slices.Collect(maps.Keys(q.files)), q.addedCount
		q.files = nil
		q.mutex.Unlock()
		if len(files) == 0 {
			continue
		}
		if failed, err := config.runRound(ctx, files); err != nil {
			if ctx.Err() == nil {
				config.Logger.Warn("could not reclaim disk space", "file_count", len(failed), "error", err)
			}
			q.AddFiles(failed...)
			continue
		}
		q.mutex.Lock()
		q.reclaimedCount = addedCount
		q.mutex.Unlock()
	}
}

// runRound cannot race a publish. It fixes the set of records, commits an abort
// of every upload that could hold a receipt for one of them, and only then asks
// the index which records are referenced. No later command can add a reference.
func (c Config) runRound(ctx context.Context, files []shardlog.FileID) (failed []shardlog.FileID, err error) {
	extents := make([]shardlog.Extent, len(files))
	for offset, file := range files {
		extents[offset] = c.Log.GetExtent(file)
	}
	abort := index.AbortUploads{BeforeIndex: c.Consensus.GetIndex().GetState().AppliedIndex + 1}
	if err := exchange.Sleep(ctx, c.UploadTimeout); err != nil {
		return files, err
	}
	if _, err := c.Consensus.Propose(ctx, abort); err != nil {
		return files, err
	}
	if abortIndex := c.Consensus.GetIndex().GetState().AbortIndex; abortIndex < abort.BeforeIndex {
		return files, fmt.Errorf("the local abort index is %d, expected at least %d", abortIndex, abort.BeforeIndex)
	}
	limiter := rate.NewLimiter(maxRecordsPerSecond, maxRecordsPerSecond/100)
	for _, extent := range extents {
		reclaimError := c.Log.Reclaim(extent, func(record shardlog.Record) (bool, error) {
			if err := limiter.Wait(ctx); err != nil {
				return false, err
			}
			return c.isReferenced(record)
		})
		if reclaimError != nil {
			failed, err = append(failed, extent.File), reclaimError
		}
	}
	return failed, err
}

func (c Config) isReferenced(record shardlog.Record) (bool, error) {
	entry, err := c.Consensus.GetIndex().Lookup(record.Key)
	if errors.Is(err, index.ErrNotFound) || errors.Is(err, index.ErrRetired) {
		return false, nil
	}
	referenced, isHolder := shardlog.FindRecord(entry, c.ID)
	return isHolder && referenced.Address == record.Address, err
}
