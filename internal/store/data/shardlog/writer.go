package shardlog

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
)

const (
	maxSmallShardBytes = 64 << 10
	// largeWriterCount lets one file be written while others sync.
	largeWriterCount = 4
	maxQueuedAppends = 16 << 10
	maxQueuedBytes   = 128 << 20
	// maxBatchAppends keeps a batch within IOV_MAX, at two buffers for each append.
	maxBatchAppends = 512
	maxBatchBytes   = 4 << 20
)

// ErrQueueFull means that appends arrive faster than the disk completes them.
var ErrQueueFull = errors.New("the shard write queue is full")

type pendingAppend struct {
	record     Record
	data       []byte
	checksum   uint32
	onComplete func(Address, error)
}

// Append stores data, whose CRC-32C is checksum. It does not block. onComplete
// is called once, after the record is synced or has failed, and must not block.
func (l *Log) Append(id ShardID, data []byte, checksum uint32, onComplete func(Address, error)) {
	queue := l.smallAppends
	if len(data) > maxSmallShardBytes {
		queue = l.largeAppends
	}
	if l.queuedBytes.Add(int64(len(data))) <= maxQueuedBytes {
		select {
		case queue <- pendingAppend{Record{ShardID: id, Size: len(data)}, data, checksum, onComplete}:
			return
		default:
		}
	}
	l.queuedBytes.Add(-int64(len(data)))
	onComplete(0, ErrQueueFull)
}

// writer appends to one file at a time.
type writer struct {
	log *Log
	// file is nil until the next append.
	file *os.File
	id   FileID
	size int64
	// headers and buffers are reused between batches.
	headers []byte
	buffers [][]byte
	// aligned is the page-aligned buffer of a writer that bypasses the page cache.
	aligned []byte
}

// runWriter commits whatever has queued up during the previous sync as one batch.
func (l *Log) runWriter(queue <-chan pendingAppend) {
	w := &writer{log: l, headers: make([]byte, 0, maxBatchAppends*headerSize)}
	defer w.closeFile()
	if queue == l.largeAppends {
		// Only the pages that a batch touches take memory. Without the buffer, writes are buffered.
		w.aligned, _ = unix.Mmap(-1, 0, 2*maxBatchBytes+storepb.MaxObjectBytes,
			unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		defer func() { _ = unix.Munmap(w.aligned) }()
	}
	var batch []pendingAppend
	for first := range queue {
		var byteCount int
		batch, byteCount = fillBatch(append(batch[:0], first), queue)
		err := w.writeBatch(batch, int64(byteCount+len(batch)*headerSize))
		if err != nil {
			// After a failed sync the kernel may have dropped pages, so a later success would mean nothing.
			w.closeFile()
			l.fault.Store(new(err))
			_ = l.EraseFailedWrites() // A purge repeats it, and reports the error.
		}
		l.queuedBytes.Add(-int64(byteCount))
		for _, pending := range batch {
			pending.onComplete(pending.record.Address, err)
		}
		clear(batch)
	}
}

func fillBatch(batch []pendingAppend, queue <-chan pendingAppend) (filled []pendingAppend, byteCount int) {
	for byteCount = len(batch[0].data); len(batch) < maxBatchAppends && byteCount < maxBatchBytes; {
		select {
		case pending, ok := <-queue:
			if !ok {
				return batch, byteCount
			}
			batch, byteCount = append(batch, pending), byteCount+len(pending.data)
		default:
			return batch, byteCount
		}
	}
	return batch, byteCount
}

// writeBatch assigns the addresses of batch, whose records total byteCount, and syncs them.
func (w *writer) writeBatch(batch []pendingAppend, byteCount int64) error {
	defer w.log.writes.finishOperation(w.log.writes.startOperation())
	w.closeDamagedFile()
	if w.file == nil || w.size+byteCount > failpoint.ChooseValue(failpoint.SmallBuffers, int64(maxFileBytes), 1<<20) {
		if err := w.createFile(); err != nil {
			return err
		}
	}
	headers, buffers, offset := w.headers, w.buffers[:0], w.size
	for index := range batch {
		pending := &batch[index]
		pending.record.Address = Address(w.id) + Address(offset)
		headers = appendHeader(headers, pending.record, pending.checksum)
		buffers = append(buffers, headers[index*headerSize:], pending.data)
		offset = pending.record.getEndOffset()
	}
	w.buffers = buffers
	defer clear(buffers)
	descriptor := int(w.file.Fd())
	if w.aligned != nil {
		joined := w.aligned[:0]
		for _, buffer := range buffers {
			joined = append(joined, buffer...)
		}
		joined = append(joined, make([]byte, -len(joined)&(blockBytes-1))...)
		buffers, offset = [][]byte{joined}, w.size+int64(len(joined))
	}
	writtenCount, err := unix.Pwritev(descriptor, buffers, w.size)
	if err == nil && int64(writtenCount) < byteCount {
		err = io.ErrShortWrite
	}
	if err == nil && !failpoint.IsActive(failpoint.AcknowledgeBeforeSync) {
		err = unix.Fdatasync(descriptor)
	}
	var info unix.Stat_t
	if err == nil {
		err = unix.Fstat(descriptor, &info)
	}
	if err == nil && info.Nlink == 0 {
		err = errors.New("the file was deleted")
	}
	if err != nil {
		w.log.recordFailedWrite(w.id, w.size)
		return fmt.Errorf("append %d bytes to the shard log: %w", byteCount, err)
	}
	for index := 0; index < len(batch) && w.log.OnAppend != nil; index++ {
		w.log.OnAppend(batch[index].record)
	}
	w.size = offset
	w.log.updateFile(w.id, func(state *fileState) {
		state.size, state.allocatedBytes = offset, info.Blocks*unix.S_BLKSIZE
	})
	return nil
}

// closeDamagedFile leaves a file that was deleted or truncated. An append would hide the truncation behind a hole.
func (w *writer) closeDamagedFile() {
	var info unix.Stat_t
	if w.file != nil && (unix.Fstat(int(w.file.Fd()), &info) != nil || info.Nlink == 0 || info.Size < w.size) {
		w.log.reportDamage(w.id)
		w.closeFile()
	}
}

func (w *writer) createFile() (err error) {
	w.closeFile()
	w.id, w.size = Address(rand.Uint64()).GetFile(), 0
	if w.file, err = os.OpenFile(w.log.getPath(w.id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	w.log.updateFile(w.id, func(state *fileState) { state.isOpen = true })
	if w.aligned != nil {
		// A file system without direct I/O refuses the flag and takes the same writes buffered.
		_, _ = unix.FcntlInt(w.file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return syncDirectory(w.log.directory)
}

func (w *writer) closeFile() {
	if w.file == nil {
		return
	}
	// Every acknowledged record is already synced, so an error of Close loses nothing.
	_ = w.file.Close()
	w.file = nil
	w.log.updateFile(w.id, func(state *fileState) { state.isOpen = false })
	if w.size == 0 {
		_ = os.Remove(w.log.getPath(w.id))
	}
}
