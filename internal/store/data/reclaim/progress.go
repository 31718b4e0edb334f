package reclaim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/model"
)

// allocationSlackBytes covers the blocks in which a file system maps the holes that were punched after a save.
const allocationSlackBytes = 16 << 10

// The file at Config.ProgressPath holds a CRC-32C of the rest, a progressHeader, and a fileProgress for each shard file.
type progressHeader struct {
	FreedIndex uint64
	Position   model.Position
}

type fileProgress struct {
	File shardlog.FileID
	// Each record that starts before SweptBytes is freed, or was referenced at or after progressHeader.FreedIndex.
	SweptBytes                       int64
	Size, AllocatedBytes, WasteBytes int64
	// IsOwn means that Size was the end of an append. Otherwise the file may have been truncated within a record.
	IsOwn bool
}

// loadProgress schedules a scan of what each file has gained since the last save. Without a valid save, that is all of it.
func (r *Reclaimer) loadProgress() {
	saved := map[shardlog.FileID]fileProgress{}
	encoded, _ := os.ReadFile(r.ProgressPath)
	var header progressHeader
	if bodyStart := 4 + binary.Size(header); len(encoded) >= bodyStart &&
		binary.BigEndian.Uint32(encoded) == storepb.ComputeChecksum(encoded[4:]) {
		files := make([]fileProgress, (len(encoded)-bodyStart)/binary.Size(fileProgress{}))
		_, _ = binary.Decode(encoded[4:], binary.BigEndian, &header) // The lengths are checked.
		_, _ = binary.Decode(encoded[bodyStart:], binary.BigEndian, files)
		for _, file := range files {
			saved[file.File] = file
		}
	}
	r.freedIndex, r.position = header.FreedIndex, header.Position
	for _, id := range r.Log.ListFiles() {
		extent, progress := r.Log.GetExtent(id), saved[id]
		r.files[id] = &fileState{observed: extent, wasteBytes: progress.WasteBytes}
		// A copy from a backup can be shorter, or have data in the holes.
		if growth := extent.Size - progress.Size; growth < 0 || (growth > 0 && !progress.IsOwn) ||
			extent.AllocatedBytes > progress.AllocatedBytes+growth+allocationSlackBytes {
			r.scheduleScanLocked(id, 0)
		} else if progress.SweptBytes < extent.Size {
			r.scheduleScanLocked(id, progress.SweptBytes)
		}
	}
}

// observeFiles schedules a scan of each file that has appeared, or has changed without an append.
func (r *Reclaimer) observeFiles() {
	for _, id := range r.Log.ListFiles() {
		r.mutex.Lock()
		extent := r.Log.GetExtent(id)
		file := r.getFileLocked(id)
		previous := file.observed
		file.observed = extent
		if extent.MissingBytes != previous.MissingBytes || (extent.Size > previous.Size && !file.isOwn) {
			r.scheduleScanLocked(id, 0)
		}
		r.mutex.Unlock()
		if extent.IsClosed && !previous.IsClosed {
			_ = r.Log.RemoveFileIfEmpty(id) // Such a file holds only zeros.
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.files, func(id shardlog.FileID, file *fileState) bool {
		extent := r.Log.GetExtent(id)
		return extent.Size == 0 && extent.IsClosed && file.scan == nil
	})
}

// progressSaver holds the content of Config.ProgressPath.
type progressSaver struct{ saved []byte }

// saveProgress runs on the goroutine of followIndex.
func (s *progressSaver) saveProgress(r *Reclaimer) error {
	files := r.listFileProgress()
	// The progress can depend on lookups in a later state than r.position.
	header, history := progressHeader{FreedIndex: r.freedIndex, Position: r.position}, r.index.GetState().GetHistory()
	if containsPosition(history, r.position) {
		header.Position = history.GetPosition()
	}
	encoded, _ := binary.Append(make([]byte, 4), binary.BigEndian, header) // Both types have a fixed size.
	encoded, _ = binary.Append(encoded, binary.BigEndian, files)
	binary.BigEndian.PutUint32(encoded, storepb.ComputeChecksum(encoded[4:]))
	if err := r.syncFiles(); err != nil || bytes.Equal(encoded, s.saved) {
		return err
	}
	err := renameio.WriteFile(r.ProgressPath, encoded, 0o600, renameio.WithTempDir(filepath.Dir(r.ProgressPath)))
	if err == nil {
		s.saved = encoded
	}
	return err
}

func (r *Reclaimer) listFileProgress() (files []fileProgress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	firstOffsets := map[shardlog.FileID]int64{}
	for address := range r.suspects {
		if first, isFound := firstOffsets[address.GetFile()]; !isFound || address.GetOffset() < first {
			firstOffsets[address.GetFile()] = address.GetOffset()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.files)) {
		file, extent := r.files[id], r.files[id].observed
		sweptBytes := extent.Size
		if first, isFound := firstOffsets[id]; isFound && !failpoint.IsActive(failpoint.ProgressSkipsUploads) {
			sweptBytes = min(sweptBytes, first)
		}
		if extent.MissingBytes > 0 {
			sweptBytes = 0
		} else if file.scan != nil {
			sweptBytes = min(sweptBytes, file.scan.extent.Start)
		}
		files = append(files, fileProgress{id, sweptBytes, extent.Size, extent.AllocatedBytes, file.wasteBytes, file.isOwn})
	}
	return files
}

// syncFiles makes all holes that were punched before the call durable.
func (r *Reclaimer) syncFiles() (err error) {
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	var unsynced []shardlog.FileID
	r.mutex.Lock()
	for id, file := range r.files {
		if file.needsSync {
			file.needsSync, unsynced = false, append(unsynced, id)
		}
	}
	r.mutex.Unlock()
	for _, id := range unsynced {
		if syncError := r.Log.SyncFile(id); syncError != nil {
			err = errors.Join(err, syncError)
			r.mutex.Lock()
			r.scheduleScanLocked(id, 0) // It punches the holes again.
			r.mutex.Unlock()
		}
	}
	return err
}
