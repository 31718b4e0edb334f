package index

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// receivedNameFormat holds the source and the fields of File. Only a synced and verified file has such a name.
	receivedNameFormat = "received-%d-%d-%d-%s"
	partialNamePrefix  = "partial-"
	// writebackBytes spreads the writes of a file, whose one sync would otherwise stall the other users of the disk.
	writebackBytes = 4 << 20
)

// ErrCorruptFile means that a received file fails its checksums.
var ErrCorruptFile = errors.New("the received file is corrupt")

// SnapshotWriter builds a replacement for the index from the files of a Checkpoint. A crash before Install leaves
// the index unchanged. The received files outlast the writer and the process, and serve later checkpoints of their source.
type SnapshotWriter struct {
	// MissingFiles holds the files that the caller must write before Install.
	MissingFiles []File
	index        *Index
	config       database.Config
	source       model.NodeID
	files        []File
}

// NewSnapshotWriter deletes the received files that are not among files. Only one writer may be in use.
func (x *Index) NewSnapshotWriter(source model.NodeID, files []File) (*SnapshotWriter, error) {
	w := &SnapshotWriter{index: x, config: x.config.Join(incomingDirectory), source: source, files: files}
	fs, directory := w.config.FS, w.config.Directory
	if err := errors.Join(fs.MkdirAll(directory, 0o700), database.SyncParent(fs, directory)); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	isUnused := map[string]bool{}
	for _, name := range names {
		isUnused[name] = true
	}
	for _, file := range files {
		if !filepath.IsLocal(file.Name) || file.Name != filepath.Base(file.Name) {
			return nil, fmt.Errorf("the snapshot has a file %q, expected a name without a directory", file.Name)
		}
		if name := w.formatReceivedName(file); isUnused[name] {
			delete(isUnused, name)
		} else {
			w.MissingFiles = append(w.MissingFiles, file)
		}
	}
	for name := range isUnused {
		err = errors.Join(err, fs.RemoveAll(w.config.Join(name).Directory))
	}
	return w, err
}

func (w *SnapshotWriter) formatReceivedName(file File) string {
	if failpoint.IsActive(failpoint.ResumeByName) && !isTable(file.Name) {
		file = File{Name: file.Name}
	}
	return fmt.Sprintf(receivedNameFormat, w.source, file.Size, file.ModificationTime, file.Name)
}

// FindPartialSnapshot returns the source and the size of the received files. The source is 0 if there are none.
func (x *Index) FindPartialSnapshot() (source model.NodeID, byteCount int64) {
	names, _ := x.config.FS.List(x.config.Join(incomingDirectory).Directory) // An error only repeats the transfer.
	for _, name := range names {
		var file File
		if _, err := fmt.Sscanf(name, receivedNameFormat, &source, &file.Size, &file.ModificationTime, &file.Name); err == nil {
			byteCount += file.Size
		}
	}
	return source, byteCount
}

// RemovePartialSnapshot deletes the received files. No writer may be in use.
func (x *Index) RemovePartialSnapshot() error {
	return x.config.FS.RemoveAll(x.config.Join(incomingDirectory).Directory)
}

// CreateFile returns the destination of an element of MissingFiles. The caller passes it to FinishFile, or closes it.
// Different files may be written concurrently.
func (w *SnapshotWriter) CreateFile(file File) (vfs.File, error) {
	output, err := w.config.FS.Create(w.config.Join(partialNamePrefix+file.Name).Directory, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(output, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true}), nil
}

// FinishFile closes output, verifies it and makes it durable. The error wraps ErrCorruptFile after a mismatch.
func (w *SnapshotWriter) FinishFile(file File, output vfs.File) error {
	fs, path := w.config.FS, w.config.Join(partialNamePrefix+file.Name).Directory
	if !failpoint.IsActive(failpoint.UnsyncedSnapshotFile) {
		if err := output.Sync(); err != nil {
			return errors.Join(err, output.Close())
		}
	}
	info, err := output.Stat()
	if err := errors.Join(err, output.Close()); err != nil {
		return err
	} else if info.Size() != file.Size {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorruptFile, file.Name, info.Size(), file.Size)
	}
	input, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err := checkFile(file.Name, input); database.IsCorruption(err) {
		return fmt.Errorf("%w: %s: %w", ErrCorruptFile, file.Name, err)
	} else if err != nil {
		return err
	}
	return w.config.Join(partialNamePrefix + file.Name).MoveTo(w.config.Join(w.formatReceivedName(file)).Directory)
}

// Install atomically and durably replaces the index with the files.
func (w *SnapshotWriter) Install() error {
	x := w.index
	var path string
	for _, file := range w.files {
		path = w.config.Join(file.Name).Directory
		if err := w.config.FS.Rename(w.config.Join(w.formatReceivedName(file)).Directory, path); err != nil {
			return err
		}
	}
	if err := database.SyncParent(w.config.FS, path); err != nil {
		return err
	}
	if err := w.config.MoveTo(x.config.Join(completeDirectory).Directory); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return errors.Join(x.closeLocked(), x.openLocked())
}
