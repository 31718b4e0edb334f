package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/database"
)

// Pebble takes damage near the end of its write-ahead log for a torn write, and drops the synced records after it. The
// end marker tells the two apart. It holds Metadata.AppendedBytes and is written after each sync, so it is never
// ahead of an intact log. It is synced too, so that it covers every acknowledged entry after a power loss.
const endMarkerName = "synced-end.v1"

func encodeEndMarker(appendedBytes uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, appendedBytes)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// EnableEndMarker makes Save maintain the end marker. The error wraps database.ErrDamaged if the log has lost synced entries.
func (l *Log) EnableEndMarker() (err error) {
	path, appendedBytes := l.config.FS.PathJoin(l.config.Directory, endMarkerName), l.GetMetadata().AppendedBytes
	syncedBytes, err := readEndMarker(l.config.FS, path)
	if err != nil {
		return err
	}
	if syncedBytes > appendedBytes {
		return l.config.DescribeDamage(fmt.Errorf("the log ends at byte %d, but %d bytes were synced", appendedBytes, syncedBytes))
	}
	if l.endMarker, err = l.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	l.writeEndMarker(appendedBytes)
	_ = database.SyncParent(l.config.FS, path) // See writeEndMarker.
	return nil
}

// readEndMarker returns 0 for a marker that is missing, torn or corrupt.
func readEndMarker(disk vfs.FS, path string) (appendedBytes uint64, err error) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if len(encoded) < 8 || string(encoded) != string(encodeEndMarker(binary.BigEndian.Uint64(encoded))) {
		return 0, err
	}
	return binary.BigEndian.Uint64(encoded), err
}

// writeEndMarker ignores errors, because an older marker is still true, and a full disk must not end the node.
func (l *Log) writeEndMarker(appendedBytes uint64) {
	if l.endMarker != nil {
		_, _ = l.endMarker.WriteAt(encodeEndMarker(appendedBytes), 0)
		_ = l.endMarker.SyncData()
	}
}
