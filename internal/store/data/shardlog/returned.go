package shardlog

import (
	"os"
	"syscall"
	"time"
)

// minReturnedAge keeps a scan from taking a file for complete while it is being copied.
const minReturnedAge = time.Second

// registerReturnedFiles adds the files that were absent when the log was opened, and follows their growth.
// It adds nothing while the directory is unreadable or another one, which reads and Reclaim report.
func (l *Log) registerReturnedFiles() {
	if l.checkDirectory() != nil {
		return
	}
	entries, _ := os.ReadDir(l.directory)
	for _, entry := range entries {
		id, isShardFile := l.parseFileName(entry.Name())
		if !isShardFile || !l.mayHaveReturned(id) {
			continue
		}
		info, err := entry.Info()
		if err != nil || time.Since(time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())).Abs() < minReturnedAge {
			continue
		}
		l.updateFile(id, func(state *fileState) {
			if !state.isOpen && info.Size() > state.size {
				state.size, state.allocatedBytes, state.hasReturned = info.Size(), getAllocatedBytes(info), true
				l.damagedFiles[id] = struct{}{}
			}
		})
	}
}

func (l *Log) mayHaveReturned(id FileID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state, isKnown := l.files[id]
	return !isKnown || state.hasReturned
}
