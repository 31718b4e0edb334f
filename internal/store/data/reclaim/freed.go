package reclaim

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// maxConcurrentFrees overlaps the reads of headers, which are not cached.
	maxConcurrentFrees = 8
	minSaveInterval    = 2 * time.Second
	// saveIdleFactor keeps the saves of a large disk's progress to a fiftieth of the time.
	saveIdleFactor = 49
)

// followIndex frees the shards that the index has ceased to reference, and saves the progress, until ctx is done.
func (r *Reclaimer) followIndex(ctx context.Context) {
	var saver progressSaver
	for saveTime := time.Now().Add(minSaveInterval); ctx.Err() == nil; {
		select {
		case <-r.hasFreedShards:
		case <-time.After(4 * pollInterval):
		case <-ctx.Done():
		}
		var err error
		if r.isCurrent() {
			err = r.freeRecordedShards(ctx)
		}
		if startTime := time.Now(); startTime.After(saveTime) || ctx.Err() != nil {
			r.observeFiles()
			_ = saver.saveProgress(r) // A full disk must not stop reclamation, and the earlier progress stays true.
			saveTime = time.Now().Add(max(minSaveInterval, saveIdleFactor*time.Since(startTime)))
		}
		if err != nil && ctx.Err() == nil {
			r.Logger.Warn("could not read the freed shards from the index", "error", err)
		}
	}
}

// freeRecordedShards advances freedIndex to the applied index. If the index lacks
// records before that, or has another history than position, all files are scanned instead.
func (r *Reclaimer) freeRecordedShards(ctx context.Context) error {
	history := r.index.GetState().GetHistory()
	checkComplete := func() (bool, error) {
		startIndex, err := r.index.GetFreedStartIndex()
		return startIndex <= r.freedIndex && containsPosition(history, r.position), err
	}
	isComplete, err := checkComplete()
	if isComplete && err == nil {
		err = r.freeShardsThrough(ctx, history.AppliedIndex)
	}
	isStillComplete, checkError := checkComplete()
	if err := cmp.Or(err, checkError); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isComplete || !isStillComplete {
		for id := range r.files {
			r.scheduleScanLocked(id, 0)
		}
		r.dueIndex = history.AppliedIndex
	}
	r.freedIndex, r.position, r.isFollowing = history.AppliedIndex, history.GetPosition(), true
	return nil
}

func containsPosition(history model.History, position model.Position) bool {
	return history.AppliedIndex >= position.AppliedIndex && !history.HasDivergedFrom(position)
}

func (r *Reclaimer) freeShardsThrough(ctx context.Context, logIndex uint64) error {
	var frees errgroup.Group
	frees.SetLimit(maxConcurrentFrees)
	for freed, err := range r.index.ScanFreedShards(r.freedIndex, logIndex) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(frees.Wait(), err)
		}
		switch record, isHolder := shardlog.FindRecord(freed.Entry, r.ID); {
		case !isHolder || failpoint.IsActive(failpoint.PurgeKeepsShards):
		case freed.IsFinal:
			failpoint.PauseIfArmed(failpoint.PackFreeHook)
			frees.Go(func() error { r.freeRecord(record); return nil })
		default:
			r.addSuspect(record, false)
		}
	}
	return frees.Wait()
}

// freeRecord schedules a scan if record is damaged or its file is inaccessible. That scan reports the cause.
func (r *Reclaimer) freeRecord(record shardlog.Record) {
	id := record.Address.GetFile()
	wasteBytes, err := r.Log.FreeRecord(record)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.scheduleScanLocked(id, 0)
	} else if file := r.files[id]; file != nil {
		// A negative result can cancel waste from before the last compaction, which the sum no longer holds.
		file.wasteBytes, file.needsSync = file.wasteBytes+max(wasteBytes, 0), true
	}
}
