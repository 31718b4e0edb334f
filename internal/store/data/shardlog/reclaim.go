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
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 4096
	// searchBytes is the read size of a search for the next header.
	searchBytes = 16 << 10
)

// Extent is the part of a file from Start that was synced at one moment.
type Extent struct {
	File FileID
	// Start is 0, the offset of a record, or an earlier Size.
	Start, Size int64
	// AllocatedBytes and MissingBytes describe the whole file. See CheckFiles.
	AllocatedBytes, MissingBytes int64
	// IsClosed means that the file cannot grow.
	IsClosed bool
}

// ListFiles returns the files of the log in no particular order.
func (l *Log) ListFiles() []FileID {
	l.registerReturnedFiles()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.files))
}

// GetExtent returns the records of a file that are synced now.
func (l *Log) GetExtent(id FileID) Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.files[id]
	return Extent{
		File: id, Size: state.size, AllocatedBytes: state.allocatedBytes, MissingBytes: state.missingBytes, IsClosed: !state.isOpen,
	}
}

// Reclaim frees every block of extent that overlaps no record for which isLive returns true, and deletes
// a closed file without such a record. A record that isLive rejects must never be referenced later.
func (l *Log) Reclaim(extent Extent, isLive func(Record) (bool, error)) error {
	err := l.useScanner(extent, searchBytes, func(scanner *extentScanner) (err error) {
		if scanner.extent, err = l.checkExtent(extent, scanner.file); err != nil {
			return err
		}
		liveEnd, err := scanner.punchGaps(isLive)
		if err != nil {
			return fmt.Errorf("reclaim %s: %w", scanner.file.Name(), err)
		} else if liveEnd > 0 || !extent.IsClosed {
			return scanner.punchHole(liveEnd, scanner.extent.Size)
		}
		return l.removeFile(extent.File)
	})
	if errors.Is(err, fs.ErrNotExist) {
		l.reportDamage(extent.File)
		l.updateFile(extent.File, func(state *fileState) { state.missingBytes = state.size }) // It may come back.
		return l.checkDirectory()
	}
	return err
}

// VisitRecords passes each record of extent to visit.
func (l *Log) VisitRecords(extent Extent, visit func(Record) error) error {
	return l.useScanner(extent, searchBytes, func(scanner *extentScanner) error {
		record, err := scanner.findRecord(extent.Start)
		for ; err == nil; record, err = scanner.findRecord(record.getEndOffset()) {
			if err := visit(record); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
}

// useScanner opens the file of extent for use, and then updates its allocated bytes.
func (l *Log) useScanner(extent Extent, bufferBytes int, use func(*extentScanner) error) error {
	file, err := os.OpenFile(l.getPath(extent.File), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	err = use(&extentScanner{freeMutex: l.getFreeMutex(extent.File), file: file, extent: extent, buffer: make([]byte, bufferBytes)})
	if info, statError := file.Stat(); statError == nil {
		l.updateFile(extent.File, func(state *fileState) {
			if state.size > 0 && info.Size() >= state.size { // Otherwise the file is removed, or has grown since.
				state.allocatedBytes = getAllocatedBytes(info)
			}
		})
	}
	return err
}

// checkExtent fails if file lacks a part of extent, because a scan could then miss live records.
// It registers a file that was absent when the log was opened, and returns the extent of that.
func (l *Log) checkExtent(extent Extent, file *os.File) (Extent, error) {
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.Size() < extent.Size:
		err = fmt.Errorf("%s has %d bytes, expected at least %d", file.Name(), info.Size(), extent.Size)
	case extent.Size == 0 && extent.IsClosed:
		extent.Size = info.Size()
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
	freeMutex *sync.Mutex
	file      *os.File
	extent    Extent
	buffer    []byte
	// deadEnd is the end of the last unreferenced record that the scan has met.
	deadEnd int64
}

// punchGaps frees the space before each live record, and returns the end of the last one.
func (s *extentScanner) punchGaps(isLive func(Record) (bool, error)) (liveEnd int64, err error) {
	liveEnd = s.extent.Start
	for offset := liveEnd; ; {
		record, err := s.findRecord(offset)
		if errors.Is(err, io.EOF) {
			return liveEnd, nil
		} else if err != nil {
			return 0, err
		}
		offset = record.getEndOffset()
		isReferenced, err := isLive(record)
		if err == nil && isReferenced {
			err = s.punchHole(liveEnd, record.Address.GetOffset())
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
	for readSize := headerSize; offset < s.extent.Size; readSize = searchBytes {
		count, err := s.file.ReadAt(s.buffer[:min(int64(readSize), s.extent.Size-offset)], offset)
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
		return s.extent.Size, nil
	}
	return found, err
}

// punchHole frees the whole blocks between start and end. It also zeroes the parts of unreferenced
// records that share a block with a live one, so that no purged byte stays in the file.
func (s *extentScanner) punchHole(start, end int64) error {
	s.freeMutex.Lock()
	defer s.freeMutex.Unlock()
	if err := s.zeroRange(roundUp(start), roundDown(end)); err != nil {
		return err
	}
	return s.zeroRange(start, min(s.deadEnd, end))
}

func (s *extentScanner) zeroRange(start, end int64) error {
	if start >= end {
		return nil
	}
	if err := unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start); err != nil {
		return fmt.Errorf("punch a hole of %d bytes at offset %d: %w", end-start, start, err)
	}
	return nil
}

func roundDown(offset int64) int64 { return offset &^ (blockBytes - 1) }

func roundUp(offset int64) int64 { return roundDown(offset + blockBytes - 1) }
