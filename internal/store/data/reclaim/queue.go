package reclaim

import (
	"context"
	"encoding/binary"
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
	packedRecords              []shardlog.Record
	packedRecordAdded          wait.Broadcast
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
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		q.mutex.Lock()
	}
	q.mutex.Unlock()
	return nil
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
	for wait.Sleep(ctx, pollInterval) == nil {
		if config.Consensus.GetStatus().Reason != "" {
			continue
		}
		orphanCheck.Do(func() { q.AddFiles(config.Log.TakeFilesWithOrphans()...) })
		files, addedCount := q.takeFiles()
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

// IsIdle reports whether all added files have been reclaimed.
func (q *Queue) IsIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.reclaimedCount == q.addedCount
}
