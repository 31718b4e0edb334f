package shardlog

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
)

// operationTracker holds the start times of the disk operations in progress, oldest first.
type operationTracker struct {
	mutex      sync.Mutex
	startTimes list.List
}

func (t *operationTracker) startOperation() *list.Element {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTimes.PushBack(time.Now())
}

func (t *operationTracker) finishOperation(operation *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes.Remove(operation)
}

func (t *operationTracker) getOldestAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldest := t.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// GetReadStall returns the age of the oldest read in progress.
func (l *Log) GetReadStall() time.Duration { return l.reads.getOldestAge() }

// GetWriteStall returns the age of the oldest write that the disk has received and not synced.
func (l *Log) GetWriteStall() time.Duration { return l.writes.getOldestAge() }

// GetFault returns the latest failure of a write or of ProbeDisk, until a later ProbeDisk succeeds.
func (l *Log) GetFault() error {
	if fault := l.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// ProbeDisk writes and reads one unreferenced record of each queue, and makes the result that of GetFault.
func (l *Log) ProbeDisk(ctx context.Context) {
	previous := l.fault.Load()
	for _, size := range []int{1, maxSmallShardBytes + 1} {
		if err := l.probeQueue(ctx, size); ctx.Err() != nil || errors.Is(err, ErrQueueFull) {
			return
		} else if err != nil {
			l.fault.Store(&err)
			return
		}
	}
	l.fault.CompareAndSwap(previous, nil)
}

func (l *Log) probeQueue(ctx context.Context, size int) error {
	record, data, result := Record{Size: size}, make([]byte, size), make(chan error, 1)
	l.Append(record.ShardID, data, storepb.ComputeChecksum(data), func(address Address, err error) {
		record.Address = address
		result <- err
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-result:
		if err != nil {
			return err
		}
	}
	if _, err := l.Read(record); err != nil {
		return fmt.Errorf("read a shard that was just written: %w", err)
	}
	return nil
}

// CheckFiles compares each file with its synced size. It returns the files that have been found deleted, truncated,
// inaccessible or returned since the previous call. Their records stay in Contains, because the file may come back.
func (l *Log) CheckFiles() []FileID {
	l.registerReturnedFiles()
	l.mutex.Lock()
	files := maps.Clone(l.files)
	l.mutex.Unlock()
	for id, expected := range files {
		info, err := statReadableFile(l.getPath(id))
		var size, allocatedBytes int64
		if err == nil {
			size, allocatedBytes = info.Size(), getAllocatedBytes(info)
		}
		if missingBytes := max(expected.size-size, 0); missingBytes != expected.missingBytes {
			l.updateFile(id, func(state *fileState) {
				if state.size == 0 {
					return // The log itself has removed the file.
				}
				l.damagedFiles[id], state.missingBytes = struct{}{}, missingBytes
				if err == nil || errors.Is(err, fs.ErrNotExist) {
					state.allocatedBytes = allocatedBytes
				}
			})
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	damaged := slices.Collect(maps.Keys(l.damagedFiles))
	clear(l.damagedFiles)
	return damaged
}

func statReadableFile(path string) (fs.FileInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

// reportDamage adds a file that holds synced records to the next result of CheckFiles.
func (l *Log) reportDamage(id FileID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.files[id].size > 0 {
		l.damagedFiles[id] = struct{}{}
	}
}
