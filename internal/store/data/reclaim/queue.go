package reclaim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/wait"
)

// Queue holds the files that may contain unreferenced shards. The zero value is empty.
type Queue struct {
	path          string
	hasSavedFiles bool

	mutex sync.Mutex
	files map[shardlog.FileID]struct{}
	// addedCount counts the calls of AddFiles, and reclaimedCount those whose files were reclaimed since.
	addedCount, reclaimedCount uint64
	// scannedExtents holds the extent of each file at the start of its latest round in this process.
	scannedExtents map[shardlog.FileID]shardlog.Extent
	// fileFailure is the error of the latest round, if a file has caused it.
	fileFailure error
	// packedCount counts the calls of AddPackedRecord, and freedCount those whose records were freed or queued as files.
	packedCount, freedCount uint64
	packedRecords           []shardlog.Record
	packedRecordAdded       wait.Broadcast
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

// AddUnscannedFiles schedules each file of log that may hold a shard of an upload that never committed.
func (q *Queue) AddUnscannedFiles(log *shardlog.Log) {
	var unscanned []shardlog.FileID
	existing := map[shardlog.FileID]shardlog.Extent{}
	q.mutex.Lock()
	for _, file := range log.ListFiles() {
		if existing[file] = q.scannedExtents[file]; existing[file] != log.GetExtent(file) {
			unscanned = append(unscanned, file)
		}
	}
	q.scannedExtents = existing
	q.mutex.Unlock()
	q.AddFiles(unscanned...)
}

// WaitReclaimed returns once the files and records that were added before the call are reclaimed, or with GetFileFailure.
func (q *Queue) WaitReclaimed(ctx context.Context) error {
	if err := q.waitForCount(ctx, &q.freedCount, &q.packedCount); err != nil {
		return err
	}
	return q.waitForCount(ctx, &q.reclaimedCount, &q.addedCount)
}

// waitForCount returns once completedCount has reached the current value of addedCount.
func (q *Queue) waitForCount(ctx context.Context, completedCount, addedCount *uint64) (err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for target := *addedCount; *completedCount < target && err == nil; {
		q.mutex.Unlock()
		err = wait.Sleep(ctx, pollInterval)
		q.mutex.Lock()
		err = cmp.Or(err, q.fileFailure)
	}
	return err
}

// GetFileFailure returns why a shard file keeps the rounds from completing, or nil.
func (q *Queue) GetFileFailure() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.fileFailure
}

// Load adds the files that were queued when the previous process stopped.
func (q *Queue) Load(path string) {
	// Without the file, the sweep after the next scrub frees the space.
	encoded, _ := os.ReadFile(path)
	files := make([]shardlog.FileID, len(encoded)/8)
	_, _ = binary.Decode(encoded, binary.BigEndian, files)
	q.path = path
	q.AddFiles(files...)
}

// saveFiles ignores errors, because a full disk must not stop reclamation.
func (q *Queue) saveFiles(files []shardlog.FileID) {
	encoded, _ := binary.Append(nil, binary.BigEndian, files)
	_ = os.WriteFile(q.path, encoded, 0o600)
}

// takeFiles empties the queue in memory, and replaces the saved queue with the returned files.
func (q *Queue) takeFiles() (files []shardlog.FileID, addedCount uint64) {
	q.mutex.Lock()
	files, addedCount = slices.Collect(maps.Keys(q.files)), q.addedCount
	q.files = nil
	q.mutex.Unlock()
	if len(files) > 0 || q.hasSavedFiles {
		q.saveFiles(files)
		q.hasSavedFiles = len(files) > 0
	}
	return files, addedCount
}

// Run reclaims the queued files in rounds until ctx is done. Load must have been called.
func (q *Queue) Run(ctx context.Context, config Config) {
	defer q.takeFiles()
	orphanCheck := rate.Sometimes{Interval: max(orphanCheckFactor*config.UploadTimeout, pollInterval)}
	var previousCount uint64
	for wait.Sleep(ctx, pollInterval) == nil {
		if config.Consensus.GetStatus().Reason != "" {
			continue
		}
		orphanCheck.Do(func() { q.AddFiles(config.Log.TakeFilesWithOrphans()...) })
		files, addedCount := q.takeFiles()
		if len(files) == 0 {
			continue
		}
		hasCopies := false
		failed, err := config.runRound(ctx, q.recordExtents(config.Log, files), func(sparse []shardlog.Record) {
			for file := range config.copyRecords(ctx, sparse) {
				hasCopies = true
				q.AddFiles(file)
			}
		})
		if err != nil && ctx.Err() == nil {
			config.Logger.Warn("could not reclaim disk space", "file_count", len(failed), "error", err)
		}
		for _, extent := range failed {
			q.AddFiles(extent.File)
		}
		q.mutex.Lock()
		if err == nil {
			// After copies, only the next round frees the originals.
			if q.reclaimedCount, q.fileFailure = addedCount, nil; hasCopies {
				q.reclaimedCount = previousCount
			}
			previousCount = addedCount
		} else if errors.Is(err, errFileFailure) {
			q.fileFailure = err
		}
		q.mutex.Unlock()
	}
}

// recordExtents returns the current extents of files, and notes them as scanned. A failed scan is queued again.
func (q *Queue) recordExtents(log *shardlog.Log, files []shardlog.FileID) (extents []shardlog.Extent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.scannedExtents == nil {
		q.scannedExtents = map[shardlog.FileID]shardlog.Extent{}
	}
	for _, file := range files {
		q.scannedExtents[file] = log.GetExtent(file)
		extents = append(extents, q.scannedExtents[file])
	}
	return extents
}

// IsIdle reports whether all added files have been reclaimed.
func (q *Queue) IsIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.reclaimedCount == q.addedCount
}
