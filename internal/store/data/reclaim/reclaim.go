// Package reclaim frees the disk space of shards that no index entry references:
// those of purged titles, replaced placements and uploads that never committed.
package reclaim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxRecordsPerSecond limits header reads and index lookups to about a third of a core.
	maxRecordsPerSecond = 30_000
	pollInterval        = 50 * time.Millisecond
	// New records are checked for uploads that never committed after each orphanCheckFactor upload timeouts.
	orphanCheckFactor = 10
)

// Config configures a Reclaimer.
type Config struct {
	ID        model.NodeID
	Consensus *consensus.Node
	Log       *shardlog.Log
	// UploadTimeout is the time that an upload has to commit before a round aborts
	// it. Safety does not depend on it: an aborted upload is written again.
	UploadTimeout time.Duration
	Logger        *slog.Logger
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
	if err := wait.Sleep(ctx, c.UploadTimeout); err != nil {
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
	if errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrRetired) {
		return false, nil
	}
	referenced, isHolder := shardlog.FindRecord(entry, c.ID)
	return isHolder && referenced.Address == record.Address, err
}
