package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// One bad shard makes its whole file suspect. An audit reads every referenced record of the suspect files, and the
// node is not healthy before those are repaired. The set of these files outlasts a restart, which begins with an audit.

const (
	minFileCheckInterval = 2 * time.Second
	// fileCheckIdleFactor keeps the checks of a large disk's files to a hundredth of the time.
	fileCheckIdleFactor = 99
	diskProbeInterval   = 2 * time.Second
)

// ReportFailedRead schedules the repair of record and a check of its file. It reports whether the index references record,
// since a reader with a stale placement is no evidence of damage. It does not wait for the repair.
func (r *Repairer) ReportFailedRead(record shardlog.Record) (isReferenced bool) {
	entry, err := r.Consensus.GetIndex().Lookup(record.Key)
	if err != nil && !errors.Is(err, model.ErrNotFound) && !errors.Is(err, model.ErrRetired) {
		r.reportSuspect(record.Key)
	}
	if referenced, _ := shardlog.FindRecord(entry, r.ID); referenced != record {
		return false
	}
	r.reportSuspect(record.Key)
	if r.Log.Contains(record) { // Every audit finds the others.
		r.hasFailedRead.Store(true)
		r.addSuspectFiles(false, record.Address.GetFile())
	}
	return true
}

// addSuspectFiles schedules an audit if one of files is not suspect yet, or if hasNewDamage.
func (r *Repairer) addSuspectFiles(hasNewDamage bool, files ...shardlog.FileID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range files {
		if !r.suspectFiles[file] || hasNewDamage {
			r.suspectFiles[file], r.suspects.hasOverflowed = true, true
			r.suspectFileAdded.Notify()
		}
	}
}

// isPresent reads only the records of suspect files.
func (r *Repairer) isPresent(record shardlog.Record) bool {
	r.mutex.Lock()
	isSuspect := r.suspectFiles[record.Address.GetFile()]
	r.mutex.Unlock()
	return r.Log.Contains(record) && (!isSuspect || r.isIntact(record))
}

// loadSuspectFiles suspects every file if the saved set is unreadable, and those that seem zeroed.
func (r *Repairer) loadSuspectFiles() {
	encoded, err := os.ReadFile(r.SuspectFilesPath)
	files := make([]shardlog.FileID, len(encoded)/8)
	_, _ = binary.Decode(encoded, binary.BigEndian, files)
	if r.savedFiles = files; err != nil && !errors.Is(err, fs.ErrNotExist) {
		files = r.Log.ListFiles()
	}
	if zeroed := r.Log.FindZeroedFiles(); len(zeroed) > 0 {
		r.Logger.Info("this start reads the shard files that have zeros", "file_count", len(zeroed))
		files = slices.Concat(files, zeroed)
	}
	r.addSuspectFiles(false, files...)
}

func (r *Repairer) saveSuspectFiles() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	r.mutex.Lock()
	files := slices.Sorted(maps.Keys(r.suspectFiles))
	r.mutex.Unlock()
	if slices.Equal(files, r.savedFiles) {
		return nil
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, files)
	err := writeFile(r.SuspectFilesPath, encoded)
	if err == nil {
		r.savedFiles = files
	}
	return err
}

// MonitorFiles finds deleted and truncated shard files, and saves the suspect files and the audit record, until ctx is done.
func (r *Repairer) MonitorFiles(ctx context.Context) {
	for ctx.Err() == nil {
		startTime := time.Now()
		if damaged := r.Log.CheckFiles(); len(damaged) > 0 {
			r.Logger.Warn("shard files are missing, truncated or inaccessible", "file_count", len(damaged))
			r.addSuspectFiles(true, damaged...)
		}
		r.SaveAuditRecord()
		select {
		case <-time.After(max(minFileCheckInterval, fileCheckIdleFactor*time.Since(startTime))):
		case <-r.suspectFileAdded:
		case <-ctx.Done():
		}
		if err := r.saveSuspectFiles(); err != nil {
			r.Logger.Warn("could not save the set of suspect shard files", "error", err)
		}
	}
}

// ProbeDisk tests the disk after each failed read, and until it works after a failed write. It returns when ctx is done.
func (r *Repairer) ProbeDisk(ctx context.Context) {
	for wait.Sleep(ctx, diskProbeInterval) == nil {
		if r.hasFailedRead.Swap(false) || r.Log.GetFault() != nil {
			r.Log.ProbeDisk(ctx)
		}
	}
}
