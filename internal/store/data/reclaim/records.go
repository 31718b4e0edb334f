package reclaim

import (
	"context"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/data/shardlog"
)

// AddPackedRecord schedules the shard of an object that has moved to the cold tier. It does not block.
func (q *Queue) AddPackedRecord(record shardlog.Record) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.packedRecords = append(q.packedRecords, record)
	q.packedCount++
	q.packedRecordAdded.Notify()
}

// FreePackedRecords runs until ctx is done. No command can reference a shard of a packed object again, so it needs neither
// the abort nor the file scan of a round. The sweep after the next scrub frees the records that a crash has dropped.
func (q *Queue) FreePackedRecords(ctx context.Context, log *shardlog.Log) {
	for ctx.Err() == nil {
		q.mutex.Lock()
		records, added := q.packedRecords, q.packedRecordAdded.GetChannel()
		q.packedRecords = nil
		q.mutex.Unlock()
		for _, record := range records {
			failpoint.PauseIfArmed(failpoint.PackFreeHook)
			if log.FreeRecord(record) != nil {
				q.AddFiles(record.Address.GetFile()) // A round retries, and logs the cause.
			}
		}
		q.mutex.Lock()
		q.freedCount += uint64(len(records))
		q.mutex.Unlock()
		select {
		case <-added:
		case <-ctx.Done():
		}
	}
}
