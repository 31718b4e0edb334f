package shardlog

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"sync"

	"golang.org/x/sys/unix"
)

// maxEmptyFileBytes covers a partial block, and the blocks in which a file system has mapped the holes.
const maxEmptyFileBytes = 4 * blockBytes

// GetMaxAllocatedBytes returns about the disk space that the record occupies once its neighbors are freed.
func (r Record) GetMaxAllocatedBytes() int64 { return int64(r.Size + min(r.Size, 1)*blockBytes) }

// FreeRecord frees one record that can never be referenced again, without a scan of its file. wasteBytes is its
// size less the disk space that was freed. After an error, only Reclaim can tell what remains of the record.
func (l *Log) FreeRecord(record Record) (wasteBytes int64, err error) {
	id, start, end := record.Address.GetFile(), record.Address.GetOffset(), record.getEndOffset()
	mutex := l.getFreeMutex(id)
	mutex.Lock()
	defer mutex.Unlock()
	extent := l.GetExtent(id)
	if start >= extent.Size {
		return 0, nil
	}
	err = l.useScanner(extent, blockBytes, func(scanner *extentScanner) error {
		_, _ = scanner.file.ReadAt(scanner.buffer[:headerSize], start)
		if stored, _, ok := decodeHeader(scanner.buffer, record.Address); !ok || stored != record {
			if scanner.isZero(start, end) {
				return nil // A restart frees the latest records a second time.
			}
			return ErrCorrupt
		}
		// The range includes the rest of its first and last block if that is zero, so the last record of a block frees it.
		if scanner.isZero(roundDown(start), start) {
			start = roundDown(start)
		}
		if roundUp(end) <= extent.Size && scanner.isZero(end, roundUp(end)) {
			end = roundUp(end)
		}
		wasteBytes = int64(headerSize+record.Size) - max(roundDown(end)-roundUp(start), 0)
		return scanner.zeroRange(start, end)
	})
	if err = cmp.Or(err, l.RemoveFileIfEmpty(id)); err != nil && l.GetExtent(id).Size == 0 {
		return 0, nil // Reclaim has removed the file meanwhile.
	}
	return wasteBytes, err
}

func (l *Log) getFreeMutex(id FileID) *sync.Mutex {
	return &l.freeMutexes[id%FileID(len(l.freeMutexes))]
}

// RemoveFileIfEmpty deletes a closed file whose records are all freed. No hole covers its last, partial block.
func (l *Log) RemoveFileIfEmpty(id FileID) error {
	extent := l.GetExtent(id)
	if !extent.IsClosed || extent.Size == 0 || extent.AllocatedBytes > maxEmptyFileBytes {
		return nil
	}
	return l.useScanner(extent, blockBytes, func(scanner *extentScanner) error {
		if !scanner.isZero(0, extent.Size) {
			return nil
		}
		return l.removeFile(id)
	})
}

// SyncFile makes the holes of a file durable.
func (l *Log) SyncFile(id FileID) error {
	err := l.useScanner(l.GetExtent(id), 0, func(scanner *extentScanner) error { return scanner.file.Sync() })
	if errors.Is(err, fs.ErrNotExist) {
		return l.checkDirectory()
	}
	return err
}

// isZero is false for a range that cannot be read, or that the file lacks.
func (s *extentScanner) isZero(start, end int64) bool {
	for start < end {
		count, err := s.file.ReadAt(s.buffer[:min(end-start, blockBytes)], start)
		if err != nil || bytes.Count(s.buffer[:count], []byte{0}) < count {
			return false
		}
		if start += int64(count); end-start > blockBytes {
			dataStart, err := s.seek(start, unix.SEEK_DATA)
			if err != nil {
				return false
			}
			start = max(start, min(dataStart, end-1))
		}
	}
	return true
}
