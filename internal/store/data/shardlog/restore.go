package shardlog

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/dimora/playhead/internal/failpoint"
)

// RestoreRecord writes shard, whose CRC-32C is checksum, at the address of record. No Log may have directory open.
func RestoreRecord(directory string, record Record, shard []byte, checksum uint32) error {
	file, err := os.OpenFile((&Log{directory: directory}).getPath(record.Address.GetFile()), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(appendHeader(nil, record, checksum), shard...), record.Address.GetOffset())
	return errors.Join(err, file.Close())
}

// SyncRestoredRecords makes the writes of RestoreRecord durable.
func SyncRestoredRecords(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range failpoint.ChooseValue(failpoint.RestoreSkipsSync, entries, nil) {
		err = errors.Join(err, syncPath(filepath.Join(directory, entry.Name())))
	}
	return errors.Join(err, syncPath(directory))
}
