// Package raftlog stores the Raft log in pebble, whose write-ahead log supplies
// checksums and discards a torn tail.
package raftlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	memTableBytes = 4 << 20
	maxTailBytes  = 4 << 20
	// entryOverheadBytes approximates the memory of a decoded entry without its data.
	entryOverheadBytes = 128
)

// metadataKey sorts after every entry key, so that flushed tables overlap few older ones.
// spansKey holds the spans of GetHistory.
var metadataKey, spansKey = []byte{0xff}, []byte{0xff, 1}

// Log implements the log methods of raft.Storage. Reads are safe from any
// goroutine and see only durable writes.
type Log struct {
	config database.Config
	db     *pebble.DB
	// endMarker is nil unless EnableEndMarker was called.
	endMarker vfs.File
	// isRecyclingSuspended is shared with the recyclingFS of db.
	isRecyclingSuspended *atomic.Bool

	closeMutex sync.Mutex
	isClosed   bool

	mutex    sync.Mutex
	metadata Metadata
	spans    []model.Span
	// tail caches the newest entries. It is empty or ends at metadata.Last.
	tail      []*raftpb.Entry
	tailBytes uint64
	// damage is set by a failed read. It prevents writes, which might depend on that read.
	damage error
}

// Open opens or creates the log. The error wraps database.ErrDamaged if its files are corrupt.
func Open(config database.Config) (*Log, error) {
	isRecyclingSuspended := &atomic.Bool{}
	config.FS = recyclingFS{config.FS, isRecyclingSuspended}
	db, err := config.Open(&pebble.Options{
		MemTableSize:                failpoint.ChooseValue(failpoint.SmallBuffers, uint64(memTableBytes), 32<<10),
		MemTableStopWritesThreshold: 8, CacheSize: 3 * memTableBytes, L0StopWritesThreshold: 1000,
	})
	if err != nil {
		return nil, err
	}
	metadata, _, err := database.Get(db, metadataKey, decodeMetadata)
	spans, _, spansErr := database.Get(db, spansKey, model.DecodeSpans)
	if err := cmp.Or(err, spansErr); err != nil {
		db.Close()
		return nil, config.DescribeDamage(err)
	}
	return &Log{config: config, db: db, metadata: metadata, spans: spans, isRecyclingSuspended: isRecyclingSuspended}, nil
}

// CheckFiles calls database.Scrubber.CheckFiles. Like Flush, it is safe during and after Close.
func (l *Log) CheckFiles(throttle func(byteCount int) error) error {
	return database.Scrubber{Config: l.config, UseDatabase: l.useDatabase, Throttle: throttle}.CheckFiles()
}

// Flush starts to write the entries in memory to a table, which replaces a write-ahead log that may be damaged.
func (l *Log) Flush() error {
	return l.useDatabase(func(db *pebble.DB) error {
		_, err := db.AsyncFlush()
		return err
	})
}

func (l *Log) useDatabase(use func(*pebble.DB) error) error {
	l.closeMutex.Lock()
	defer l.closeMutex.Unlock()
	if l.isClosed {
		return pebble.ErrClosed
	}
	return use(l.db)
}

// Close closes the log.
func (l *Log) Close() error {
	l.closeMutex.Lock()
	defer l.closeMutex.Unlock()
	l.isClosed = true
	if l.endMarker != nil {
		_ = l.endMarker.Close() // See writeEndMarker.
	}
	return l.db.Close()
}

// GetMetadata returns the durable metadata.
func (l *Log) GetMetadata() Metadata {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.metadata
}

// GetHistory returns the longest Update.History so far. It identifies the log's history after the loss of the index.
func (l *Log) GetHistory() model.History {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return model.History{AppliedIndex: l.metadata.HistoryIndex, Spans: l.spans}
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.GetMetadata().Compacted.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.GetMetadata().Last.Index, nil }

// Contains reports whether position is in the log or is its compaction point.
func (l *Log) Contains(position Position) bool {
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

// Term implements raft.Storage.
func (l *Log) Term(logIndex uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if logIndex == l.metadata.Compacted.Index {
		return l.metadata.Compacted.Term, nil
	}
	reader := entryReader{Log: l}
	defer reader.close()
	entry, err := reader.readEntry(logIndex)
	return entry.GetTerm(), err
}

// Entries implements raft.Storage.
func (l *Log) Entries(startIndex, endIndex, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reader := entryReader{Log: l}
	defer reader.close()
	var totalBytes uint64
	for logIndex := startIndex; logIndex < endIndex; logIndex++ {
		entry, err := reader.readEntry(logIndex)
		if err != nil {
			return nil, err
		}
		if totalBytes += measureEntry(entry); totalBytes > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// entryReader reads consecutive entries while the mutex of Log is held. A leader reads those of a returning follower
// between its commits, and a search for each would cost far more than one iterator.
type entryReader struct {
	*Log
	// iterator is nil until storedCount, the number of reads outside the tail, exceeds 1.
	iterator    *pebble.Iterator
	storedCount int
}

func (r *entryReader) readEntry(logIndex uint64) (*raftpb.Entry, error) {
	switch {
	case logIndex <= r.metadata.Compacted.Index:
		return nil, raft.ErrCompacted
	case logIndex > r.metadata.Last.Index:
		return nil, raft.ErrUnavailable
	case len(r.tail) > 0 && logIndex >= r.tail[0].GetIndex():
		return r.tail[logIndex-r.tail[0].GetIndex()], nil
	}
	entry, err := r.readStoredEntry(encodeKey(logIndex))
	if err != nil {
		r.damage = r.config.DescribeDamage(fmt.Errorf("read log entry %d: %w", logIndex, err))
		r.config.OnDamage(r.damage)
		return nil, r.damage
	}
	return entry, nil
}

// readStoredEntry falls back to a search, because an iterator also fails on an unreadable table that the entry is not in.
func (r *entryReader) readStoredEntry(key []byte) (*raftpb.Entry, error) {
	if r.iterator != nil {
		r.iterator.Next()
	} else if r.storedCount++; r.storedCount > 1 {
		if r.iterator, _ = r.db.NewIter(nil); r.iterator != nil {
			r.iterator.SeekGE(key)
		}
	}
	if r.iterator != nil && r.iterator.Valid() && bytes.Equal(r.iterator.Key(), key) {
		if encoded, err := r.iterator.ValueAndErr(); err == nil {
			return DecodeEntry(encoded)
		}
	}
	entry, isFound, err := database.Get(r.db, key, DecodeEntry)
	if !isFound {
		return nil, cmp.Or(err, pebble.ErrNotFound)
	}
	return entry, nil
}

func (r *entryReader) close() {
	if r.iterator != nil {
		_ = r.iterator.Close() // The search after a failed read has reported its own error.
	}
}

// DecodeEntry parses the protobuf encoding of an entry.
func DecodeEntry(encoded []byte) (*raftpb.Entry, error) {
	entry := &raftpb.Entry{}
	return entry, proto.Unmarshal(encoded, entry)
}

func encodeKey(logIndex uint64) []byte { return binary.BigEndian.AppendUint64(nil, logIndex) }

func measureEntry(entry *raftpb.Entry) uint64 {
	return entryOverheadBytes + uint64(len(entry.GetData()))
}
