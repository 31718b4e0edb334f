package shardlog

import (
	"bytes"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// GetMaxAllocatedBytes returns about the disk space that the record occupies once its neighbors are freed.
func (r Record) GetMaxAllocatedBytes() int64 { return int64(r.Size + min(r.Size, 1)*blockBytes) }

// FreeRecord frees one record that can never be referenced again, without a scan of its file.
func (l *Log) FreeRecord(record Record) error {
	extent := l.GetExtent(record.Address.GetFile())
	if record.getEndOffset() > extent.size {
		return nil
	}
	file, err := os.OpenFile(l.getPath(extent.File), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return l.checkDirectory()
	} else if err != nil {
		return err
	}
	defer file.Close()
	scanner := &extentScanner{log: l, file: file, extent: extent, buffer: make([]byte, blockBytes)}
	_, _ = file.ReadAt(scanner.buffer[:headerSize], record.Address.getOffset())
	if stored, _, ok := decodeHeader(scanner.buffer, record.Address); !ok || stored != record {
		return nil // A replay of the log frees records a second time.
	}
	// The range includes the rest of its first and last block if that is zero, so the last record of a block frees it.
	start, end := record.Address.getOffset(), record.getEndOffset()
	if blockStart := start &^ (blockBytes - 1); scanner.isZero(blockStart, start) {
		start = blockStart
	}
	if blockEnd := (end + blockBytes - 1) &^ (blockBytes - 1); blockEnd <= extent.size && scanner.isZero(end, blockEnd) {
		end = blockEnd
	}
	scanner.deadEnd = end
	if err := scanner.punchHole(start, end); err != nil || !extent.isWholeFile {
		return err
	}
	// No hole covers the last, partial block.
	dataStart, err := scanner.seek(0, unix.SEEK_DATA)
	if err != nil || extent.size-dataStart >= blockBytes || !scanner.isZero(min(dataStart, extent.size), extent.size) {
		return err
	}
	return l.removeFile(extent.File)
}

// isZero requires a range of at most one block.
func (s *extentScanner) isZero(start, end int64) bool {
	count, err := s.file.ReadAt(s.buffer[:end-start], start)
	return err == nil && bytes.Count(s.buffer[:count], []byte{0}) == count
}
