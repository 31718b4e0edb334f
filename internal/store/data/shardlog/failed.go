package shardlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
)

// A failed write can leave bytes beyond the synced size of its file, where no Extent, and so no reclamation, reaches them.

// recordFailedWrite notes that file id, which takes no further append, may hold bytes beyond syncedSize.
func (l *Log) recordFailedWrite(id FileID, syncedSize int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failedWrites[id] = syncedSize
}

// EraseFailedWrites returns nil once no file holds the bytes of an append that had failed before the call.
func (l *Log) EraseFailedWrites() error {
	l.mutex.Lock()
	syncedSizes := maps.Clone(l.failedWrites)
	l.mutex.Unlock()
	for id, size := range syncedSizes {
		if err := l.truncateFile(id, size); err != nil {
			return fmt.Errorf("erase a failed write from the shard log: %w", err)
		}
		l.mutex.Lock()
		delete(l.failedWrites, id)
		l.mutex.Unlock()
	}
	return nil
}

// truncateFile never extends the file, which would hide a loss behind a hole.
func (l *Log) truncateFile(id FileID, size int64) error {
	file, err := os.OpenFile(l.getPath(id), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return l.checkDirectory()
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() > size {
		err = file.Truncate(size)
	}
	if err != nil {
		return err
	}
	return file.Sync()
}
