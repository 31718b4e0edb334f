package shardlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	blockBytes      = 4096
	maxWastePercent = 2
	// searchBytes is the read size of a search for the next header.
	searchBytes = 16 << 10
)

// Extent is the part of a file that was synced at one moment.
type Extent struct {
	File FileID
	size int64
	// isWholeFile means that the file cannot grow.
	isWholeFile bool
	// missingBytes makes the extent of a file that has come back differ from that of its absence.
	missingBytes int64
}

// ListFiles returns the files of the log in no particular order.
func (l *Log) ListFiles() []FileID {
	l.registerReturnedFiles()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.files))
}

// MarkCommitted notes that the index has begun to reference record.
func (l *Log) MarkCommitted(record Record) {
	l.updateFile(record.Address.GetFile(), func(state *fileState) {
		state.uncommittedBytes = max(state.uncommittedBytes-int64(headerSize+record.Size), 0)
	})
}

// TakeFilesWithOrphans returns the files in which the uncommitted records since the
// last call exceed maxWastePercent of the allocated bytes. Reclaim costs an index lookup for each record,
// so other files are not worth it.
func (l *Log) TakeFilesWithOrphans() (files []FileID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, state := range l.files {
		if 100*state.uncommittedBytes > maxWastePercent*state.allocatedBytes {
			state.uncommittedBytes = 0
			l.files[id], files = state, append(files, id)
		}
	}
	return files
}

// GetExtent returns the records of a file that are synced now.
func (l *Log) GetExtent(id FileID) Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Extent{File: id, size: l.files[id].size, isWholeFile: !l.files[id].isOpen, missingBytes: l.files[id].missingBytes}
}

// Reclaim frees every block of extent that overlaps no record for which isLive
// returns true, and deletes a closed file without such a record. A record that
// isLive rejects must never be referenced later. Calls must not overlap.
func (l *Log) Reclaim(extent Extent, isLive func(Record) (bool, error)) error {
	file, err := os.OpenFile(l.getPath(extent.File), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		l.reportDamage(extent.File) // Its state stays, because the file may come back.
		return l.checkDirectory()
	} else if err != nil {
		return err
	}
	defer file.Close()
	if extent, err = l.checkExtent(extent, file); err != nil {
		return err
	}
	scanner := &extentScanner{log: l, file: file, extent: extent, buffer: make([]byte, searchBytes)}
	liveEnd, err := scanner.punchGaps(isLive)
	if err != nil {
		return fmt.Errorf("reclaim %s: %w", file.Name(), err)
	}
	if liveEnd > 0 || !extent.isWholeFile {
		return scanner.punchHole(liveEnd, extent.size)
	}
	return l.removeFile(extent.File)
}

// checkExtent fails if file lacks a part of extent, because a scan could then miss live records.
// It registers a file that was absent when the log was opened, and returns the extent of that.
func (l *Log) checkExtent(extent Extent, file *os.File) (Extent, error) {
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.Size() < extent.size:
		err = fmt.Errorf("%s has %d bytes, expected at least %d", file.Name(), info.Size(), extent.size)
	case extent.size == 0 && extent.isWholeFile:
		extent.size = info.Size()
		l.updateFile(extent.File, func(state *fileState) {
			state.size, state.allocatedBytes, state.hasReturned = info.Size(), getAllocatedBytes(info), true
		})
	}
	return extent, err
}

// checkDirectory fails unless the log's directory is the one that it opened. Only there is a missing file an erased one.
func (l *Log) checkDirectory() error {
	info, err := os.Stat(l.directory)
	if err == nil && !os.SameFile(info, l.directoryInfo) {
		return fmt.Errorf("%s is not the directory that the node opened: mount that, or restart the node", l.directory)
	}
	return err
}

// removeFile accepts a missing file, because Reclaim and FreeRecord can both find it empty.
func (l *Log) removeFile(id FileID) error {
	if l.forgetFile(id); l.OnFileRemoved != nil {
		l.OnFileRemoved(id)
	}
	if err := os.Remove(l.getPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (l *Log) forgetFile(id FileID) {
	l.updateFile(id, func(state *fileState) { *state = fileState{} })
}

type extentScanner struct {
	log    *Log
	file   *os.File
	extent Extent
	buffer []byte
	// deadEnd is the end of the last unreferenced record that the scan has met.
	deadEnd int64
}

// punchGaps frees the space before each live record, and returns the end of the last one.
func (s *extentScanner) punchGaps(isLive func(Record) (bool, error)) (liveEnd int64, err error) {
	for offset := int64(0); ; {
		record, err := s.findRecord(offset)
		if errors.Is(err, io.EOF) {
			return liveEnd, nil
		} else if err != nil {
			return 0, err
		}
		offset = record.getEndOffset()
		isReferenced, err := isLive(record)
		if err == nil && isReferenced {
			err = s.punchHole(liveEnd, record.Address.getOffset())
			liveEnd = offset
		} else if err == nil {
			s.deadEnd = offset
		}
		if err != nil {
			return 0, err
		}
	}
}

// findRecord returns the first record at or after offset, skipping holes and
// corrupt bytes, or io.EOF.
func (s *extentScanner) findRecord(offset int64) (Record, error) {
	for readSize := headerSize; offset < s.extent.size; readSize = searchBytes {
		count, err := s.file.ReadAt(s.buffer[:min(int64(readSize), s.extent.size-offset)], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return Record{}, err
		}
		if count < headerSize {
			s.markSkippedBytes(offset, count)
			break
		}
		for start := range count - headerSize + 1 {
			address := Address(s.extent.File) + Address(offset) + Address(start)
			if record, _, ok := decodeHeader(s.buffer[start:count], address); ok {
				s.markSkippedBytes(offset, start)
				return record, nil
			}
		}
		s.markSkippedBytes(offset, count-headerSize+1)
		if offset, err = s.seek(offset+int64(count-headerSize+1), unix.SEEK_DATA); err != nil {
			return Record{}, err
		}
	}
	return Record{}, io.EOF
}

// markSkippedBytes takes the first count bytes of the buffer, read at offset, for an
// unreferenced record unless they are zero. They may be a purged shard with a damaged header.
func (s *extentScanner) markSkippedBytes(offset int64, count int) {
	if bytes.Count(s.buffer[:count], []byte{0}) < count {
		s.deadEnd = offset + int64(count)
	}
}

// seek returns the first offset of data or of a hole at or after offset, or the end of the extent.
func (s *extentScanner) seek(offset int64, whence int) (int64, error) {
	found, err := s.file.Seek(offset, whence)
	if errors.Is(err, unix.ENXIO) {
		return s.extent.size, nil
	}
	return found, err
}

// punchHole frees the space between start and end. It also zeroes the parts of unreferenced
// records that share a block with a live one, so that no purged byte stays in the file.
func (s *extentScanner) punchHole(start, end int64) error {
	if err := s.freeBlocks(start, end); err != nil || s.deadEnd <= start {
		return err
	}
	return s.zeroRange(start, min(s.deadEnd, end)-start)
}

func (s *extentScanner) zeroRange(start, length int64) error {
	if err := unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, length); err != nil {
		return fmt.Errorf("punch a hole of %d bytes at offset %d: %w", length, start, err)
	}
	return nil
}

// freeBlocks frees the whole blocks between start and end that are still allocated.
func (s *extentScanner) freeBlocks(start, end int64) (err error) {
	s.log.freeMutex.Lock()
	defer s.log.freeMutex.Unlock()
	start, end = (start+blockBytes-1)/blockBytes*blockBytes, end/blockBytes*blockBytes
	for start < end {
		if start, err = s.seek(start, unix.SEEK_DATA); err != nil || start >= end {
			return err
		}
		dataEnd, err := s.seek(start, unix.SEEK_HOLE)
		if err != nil {
			return err
		}
		length := min(dataEnd, end) - start
		if err := s.zeroRange(start, length); err != nil {
			return err
		}
		s.log.updateFile(s.extent.File, func(state *fileState) { state.allocatedBytes = max(state.allocatedBytes-length, 0) })
		start += length
	}
	return nil
}
