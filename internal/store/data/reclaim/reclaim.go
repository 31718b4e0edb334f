// Package reclaim frees the disk space of shards that no index entry references:
// those of purged titles, replaced placements and uploads that never committed.
package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/segment"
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

var errFileFailure = errors.New("cannot erase unreferenced shards")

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

// runRound cannot race a publish. The extents fix the set of records. It commits an abort
// of every upload that could hold a receipt for one of them, and only then asks
// the index which records are referenced. No later command can add a reference.
// It passes to onSparse the result of shardlog.FindSparseRecords for each file.
func (c Config) runRound(
	ctx context.Context, extents []shardlog.Extent, onSparse func([]shardlog.Record),
) (failed []shardlog.Extent, err error) {
	abort := index.AbortUploads{BeforeIndex: c.Consensus.GetIndex().GetState().AppliedIndex + 1}
	if err := wait.Sleep(ctx, c.UploadTimeout); err != nil {
		return extents, err
	}
	if _, err := c.Consensus.Propose(ctx, abort); err != nil {
		return extents, err
	}
	if abortIndex := c.Consensus.GetIndex().GetState().AbortIndex; abortIndex < abort.BeforeIndex {
		return extents, fmt.Errorf("the local abort index is %d, expected at least %d", abortIndex, abort.BeforeIndex)
	}
	limiter := rate.NewLimiter(maxRecordsPerSecond, maxRecordsPerSecond/100)
	for _, extent := range extents {
		var live []shardlog.Record
		reclaimError := c.Log.Reclaim(extent, func(record shardlog.Record) (bool, error) {
			if err := limiter.Wait(ctx); err != nil {
				return false, err
			}
			isReferenced, err := c.isReferenced(record)
			if isReferenced {
				live = append(live, record)
			}
			return isReferenced, err
		})
		if reclaimError != nil {
			failed, err = append(failed, extent), reclaimError
		} else {
			onSparse(shardlog.FindSparseRecords(extent, live))
		}
	}
	if err == nil || ctx.Err() != nil {
		return failed, err
	}
	c.Logger.Warn("could not scan shard files, so the index decides what they keep", "file_count", len(failed), "error", err)
	return c.reclaimByIndex(ctx, limiter, failed)
}

// reclaimByIndex reads no shard file. It scans the whole index for the records that extents must keep.
func (c Config) reclaimByIndex(
	ctx context.Context, limiter *rate.Limiter, extents []shardlog.Extent,
) (failed []shardlog.Extent, err error) {
	live := map[shardlog.FileID][]shardlog.Record{}
	for _, extent := range extents {
		live[extent.File] = []shardlog.Record{}
	}
	for entry, err := range c.Consensus.GetIndex().ScanEntries(segment.Key{}) {
		if err := cmp.Or(err, limiter.Wait(ctx)); err != nil {
			return extents, err
		}
		if record, isHolder := shardlog.FindRecord(entry, c.ID); isHolder && live[record.Address.GetFile()] != nil {
			live[record.Address.GetFile()] = append(live[record.Address.GetFile()], record)
		}
	}
	for _, extent := range extents {
		if reclaimError := c.Log.ReclaimExcept(extent, live[extent.File]); reclaimError != nil {
			failed, err = append(failed, extent), fmt.Errorf("%w: %w", errFileFailure, reclaimError)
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
