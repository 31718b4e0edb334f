package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
)

// epochStart is the time at which this node first saw the latest epoch. A restore undoes the
// watch times since its backup, so that time counts as a watch of every title.
type epochStart struct {
	path   string
	mutex  sync.Mutex
	record epochStartRecord
	// isSaved means that the file holds record.
	isSaved bool
}

type epochStartRecord struct {
	Epoch segment.Epoch
	// UnixTimeUs is 0 for the epoch that the directory had when the file was created.
	UnixTimeUs int64
}

// openEpochStart precedes the start of the consensus. current is the latest epoch in the index.
func openEpochStart(path string, current segment.Epoch) (*epochStart, error) {
	s := &epochStart{path: path}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		s.record.Epoch = current
		return s, s.saveRecord()
	}
	_, err = binary.Decode(encoded, binary.BigEndian, &s.record)
	s.isSaved = err == nil // Otherwise the record holds epoch 0, so any other one begins now.
	return s, nil
}

// observeEpoch returns the UnixTimeUs of epoch.
func (s *epochStart) observeEpoch(epoch segment.Epoch, now time.Time) (unixTimeUs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epoch == 0 { // An index that is being rebuilt passes through it.
		return 0
	}
	if epoch != s.record.Epoch {
		s.record, s.isSaved = epochStartRecord{Epoch: epoch, UnixTimeUs: now.UnixMicro()}, false
	}
	if !s.isSaved {
		_ = s.saveRecord() // The next call repeats it. Without the file, the epoch only begins again at the next start.
	}
	return s.record.UnixTimeUs
}

func (s *epochStart) saveRecord() error {
	err := writeRecordFile(s.path, s.record)
	s.isSaved = err == nil
	return err
}

// writeRecordFile durably replaces path with the binary encoding of record.
func writeRecordFile(path string, record any) error {
	encoded, err := binary.Append(nil, binary.BigEndian, record)
	if err == nil {
		err = renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	}
	if err != nil {
		return err
	}
	return database.SyncParent(vfs.Default, path)
}
