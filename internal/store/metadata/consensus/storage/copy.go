package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/database"
)

// The birth record holds the birth times of its directory and of itself, which no copy of files preserves.
const (
	birthRecordName   = "birth-times.v1"
	birthRecordFormat = "%d %d %08x\n"
)

// birthTimes are nanoseconds since 1970, or 0 if the file system reports none.
type birthTimes struct{ directory, record int64 }

func (b birthTimes) format() string {
	return fmt.Sprintf(birthRecordFormat, b.directory, b.record, crc32.ChecksumIEEE(fmt.Append(nil, b.directory, b.record)))
}

func readBirthTimes(recordPath string) (birthTimes, error) {
	directory, directoryErr := readBirthTime(filepath.Dir(recordPath))
	record, recordErr := readBirthTime(recordPath)
	return birthTimes{directory, record}, errors.Join(directoryErr, recordErr)
}

// IsCopy reports whether the directory was copied since the last RecordBirthTimes. It may then lack acknowledged entries.
func (s *Storage) IsCopy() bool { return s.isCopy.Load() }

// detectCopy takes neither a missing nor a damaged record for evidence.
func (s *Storage) detectCopy() error {
	if !s.config.DetectsCopies {
		return nil
	}
	path := filepath.Join(s.config.Directory, birthRecordName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var recorded birthTimes
	_, _ = fmt.Sscanf(string(content), birthRecordFormat, &recorded.directory, &recorded.record, new(uint32))
	actual, err := readBirthTimes(path)
	s.isCopy.Store(recorded.format() == string(content) && recorded.record != 0 && actual.record != 0 && recorded != actual)
	return err
}

// RecordBirthTimes states that the directory is current. It may run concurrently with other methods.
// The record is a new file each time, so that a backup which overwrites the files in place differs from it.
func (s *Storage) RecordBirthTimes() error {
	if s.config.DetectsCopies {
		path := filepath.Join(s.config.Directory, birthRecordName)
		if err := s.writeBirthRecord(path + ".tmp"); err != nil {
			return err
		}
		if err := errors.Join(s.config.FS.Rename(path+".tmp", path), database.SyncParent(s.config.FS, path)); err != nil {
			return err
		}
	}
	s.isCopy.Store(false)
	return nil
}

func (s *Storage) writeBirthRecord(path string) error {
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	times, err := readBirthTimes(path)
	_, writeErr := file.Write([]byte(times.format()))
	return errors.Join(err, writeErr, file.Sync(), file.Close())
}
