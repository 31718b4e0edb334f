// Package shardlog stores shards in append-only files with group commit.
//
// A record never moves, and the replicated index holds its address, so the log
// has no index of its own and nothing to replay. Each process writes new files,
// so a torn tail is only unreferenced space. Space is reclaimed by punching holes.
package shardlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/api/storepb"
)

// fileNameFormat ends with the version of the record format.
const fileNameFormat = "%016x.v1"

// ErrCorrupt means that a record is missing or fails its checksums.
var ErrCorrupt = errors.New("the shard is missing or corrupt")

// ErrInaccessible is the ErrCorrupt of an I/O error or an absent directory. It calls for a repair, but proves no loss.
var ErrInaccessible = fmt.Errorf("%w", ErrCorrupt)

type fileState struct {
	// size is the end of the last synced record.
	size           int64
	allocatedBytes int64
	// isOpen is set while a writer may append to the file.
	isOpen bool
	// missingBytes is the part of size that the latest CheckFiles did not find.
	missingBytes int64
	// hasReturned is set if the file was absent when the log was opened.
	hasReturned bool
}

// Log is the shard storage of one node. It is safe for concurrent use.
type Log struct {
	// OnFileRemoved, if set before the first use, is called before the log deletes a file without referenced records.
	OnFileRemoved func(FileID)

	directory      string
	directoryInfo  fs.FileInfo
	allocatedBytes atomic.Int64
	queuedBytes    atomic.Int64
	// Small shards have their own queue, so that they never wait for a large write.
	smallAppends, largeAppends chan pendingAppend
	writers                    sync.WaitGroup
	// freeMutexes, selected by FileID, keep FreeRecord from seeing a record that is partly freed.
	freeMutexes [61]sync.Mutex
	// OnAppend is optional, and is set before the first Append. It is called for each synced record before an Extent includes it.
	OnAppend func(Record)

	reads, writes operationTracker
	fault         atomic.Pointer[error]

	mutex sync.Mutex
	files map[FileID]fileState
	// damagedFiles holds the next result of CheckFiles.
	damagedFiles map[FileID]struct{}
	// failedWrites holds the synced size of each file that awaits EraseFailedWrites.
	failedWrites map[FileID]int64
}

// Open opens or creates the log in directory.
func Open(directory string) (*Log, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := syncDirectory(filepath.Dir(directory)); err != nil {
		return nil, err
	}
	log := &Log{
		directory: directory, files: map[FileID]fileState{}, damagedFiles: map[FileID]struct{}{}, failedWrites: map[FileID]int64{},
		smallAppends: make(chan pendingAppend, maxQueuedAppends), largeAppends: make(chan pendingAppend, maxQueuedAppends),
	}
	if err := log.loadFileStates(); err != nil {
		return nil, err
	}
	log.writers.Go(func() { log.runWriter(log.smallAppends) })
	for range largeWriterCount {
		log.writers.Go(func() { log.runWriter(log.largeAppends) })
	}
	return log, nil
}

func (l *Log) loadFileStates() (err error) {
	if l.directoryInfo, err = os.Stat(l.directory); err != nil {
		return err
	}
	entries, err := os.ReadDir(l.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		id, isShardFile := l.parseFileName(entry.Name())
		if !isShardFile {
			return fmt.Errorf("%s is not a shard file of format version 1", filepath.Join(l.directory, entry.Name()))
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		l.updateFile(id, func(state *fileState) { state.size, state.allocatedBytes = info.Size(), getAllocatedBytes(info) })
	}
	return nil
}

// Close completes the queued appends. Append must not be called during or after Close.
func (l *Log) Close() {
	close(l.smallAppends)
	close(l.largeAppends)
	l.writers.Wait()
}

// GetAllocatedBytes returns the disk space that the log occupies.
func (l *Log) GetAllocatedBytes() int64 { return l.allocatedBytes.Load() }

// GetQueuedBytes returns the size of the appends that have not completed.
func (l *Log) GetQueuedBytes() int64 { return l.queuedBytes.Load() }

// Contains reports, without I/O, whether record lies within a file of the log.
// File IDs are random, so this detects every shard that an empty or rolled-back
// disk lacks, even after new shards were written to it.
func (l *Log) Contains(record Record) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return record.getEndOffset() <= l.files[record.Address.GetFile()].size
}

// IsOnDisk is Contains without the parts of files that CheckFiles has found missing.
func (l *Log) IsOnDisk(record Record) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.files[record.Address.GetFile()]
	return record.getEndOffset() <= state.size-state.missingBytes
}

// GetFileSizes returns the part of each file that IsOnDisk covers.
func (l *Log) GetFileSizes() map[FileID]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizes := make(map[FileID]int64, len(l.files))
	for id, state := range l.files {
		sizes[id] = state.size - state.missingBytes
	}
	return sizes
}

// Read returns the verified shard of record. It asks the disk, which can have a file that Contains does not know yet.
func (l *Log) Read(record Record) ([]byte, error) {
	defer l.reads.finishOperation(l.reads.startOperation())
	// Opening for each read needs no descriptor cache, and notices a deleted file.
	// os.Open would add system calls that try to register the file with the poller.
	descriptor, err := unix.Open(l.getPath(record.Address.GetFile()), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EACCES):
		return nil, err // These say nothing about the record.
	case errors.Is(err, unix.ENOENT) && l.checkDirectory() == nil:
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInaccessible, err)
	}
	defer unix.Close(descriptor)
	buffer := make([]byte, headerSize+record.Size)
	if _, err := unix.Pread(descriptor, buffer, record.Address.GetOffset()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInaccessible, err)
	}
	stored, checksum, ok := decodeHeader(buffer, record.Address)
	if !ok || stored != record || checksum != storepb.ComputeChecksum(buffer[headerSize:]) {
		return nil, ErrCorrupt
	}
	return buffer[headerSize:], nil
}

func (l *Log) getPath(id FileID) string {
	return filepath.Join(l.directory, fmt.Sprintf(fileNameFormat, id))
}

func (l *Log) parseFileName(name string) (id FileID, isShardFile bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &id)
	return id, err == nil && name == filepath.Base(l.getPath(id))
}

// updateFile applies update to the state of a file, and forgets a file whose state becomes zero.
func (l *Log) updateFile(id FileID, update func(*fileState)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.files[id]
	update(&state)
	l.allocatedBytes.Add(state.allocatedBytes - l.files[id].allocatedBytes)
	l.files[id] = state
	if state == (fileState{}) {
		delete(l.files, id)
	}
}

func getAllocatedBytes(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Blocks * unix.S_BLKSIZE
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
