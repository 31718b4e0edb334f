package index

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Snapshot is a consistent view of the whole index, read in chunks.
type Snapshot struct {
	index *Index
	view  *pebble.Snapshot
}

// OpenSnapshot returns a view of everything applied so far. The caller closes it.
func (x *Index) OpenSnapshot() (*Snapshot, error) {
	snapshot := &Snapshot{index: x}
	return snapshot, x.useDatabase(func(db *pebble.DB) error {
		snapshot.view = db.NewSnapshot()
		x.snapshots.Store(snapshot.view, nil)
		return nil
	})
}

// ReadChunk returns about maxBytes of records from cursor, which is empty for
// the first chunk. next is empty after the last chunk. The error is
// ErrUnavailable if the database was replaced.
func (s *Snapshot) ReadChunk(cursor []byte, maxBytes int) (chunk, next []byte, err error) {
	if len(cursor) == 0 {
		cursor = []byte{0} // Pebble does not support seeking to an empty key.
	}
	var records pebble.Batch
	err = s.index.useDatabase(func(*pebble.DB) error {
		if _, isOpen := s.index.snapshots.Load(s.view); !isOpen {
			return ErrUnavailable
		}
		return useIterator(s.view, nil, func(iterator *pebble.Iterator) error {
			for iterator.SeekGE(cursor); iterator.Valid() && (records.Empty() || records.Len() < maxBytes); iterator.Next() {
				value, err := iterator.ValueAndErr()
				if err := errors.Join(err, records.Set(iterator.Key(), value, nil)); err != nil {
					return err
				}
			}
			if iterator.Valid() {
				next = slices.Clone(iterator.Key())
			}
			return nil
		})
	})
	return records.Repr(), next, err
}

// Close releases the view. It must not run concurrently with ReadChunk.
func (s *Snapshot) Close() {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	s.index.closeSnapshot(s.view)
}

func (x *Index) closeSnapshot(view *pebble.Snapshot) {
	if _, isOpen := x.snapshots.LoadAndDelete(view); isOpen {
		_ = view.Close() // Always nil.
	}
}

// SnapshotWriter builds a replacement for the index beside it. A crash before
// Install leaves the index unchanged.
type SnapshotWriter struct {
	index *Index
	db    *pebble.DB
}

// NewSnapshotWriter starts an empty replacement. Only one may be open. The caller closes it.
func (x *Index) NewSnapshotWriter() (*SnapshotWriter, error) {
	db, err := x.config.Join(incomingDirectory).Open(x.newOptions())
	if err != nil {
		return nil, err
	}
	return &SnapshotWriter{index: x, db: db}, nil
}

// WriteChunk adds a chunk from Snapshot.ReadChunk, and takes ownership of it.
func (w *SnapshotWriter) WriteChunk(chunk []byte) error {
	var records pebble.Batch
	if err := records.SetRepr(chunk); err != nil {
		return err
	}
	return w.db.Apply(&records, pebble.NoSync)
}

// Install atomically and durably replaces the index with the written chunks.
func (w *SnapshotWriter) Install() error {
	x, db := w.index, w.db
	w.db = nil
	if err := errors.Join(db.Flush(), db.Close()); err != nil {
		return err
	}
	if err := x.config.Join(incomingDirectory).MoveTo(x.config.Join(completeDirectory).Directory); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return errors.Join(x.closeLocked(), x.openLocked())
}

// Close deletes the replacement unless it was installed.
func (w *SnapshotWriter) Close() error {
	if w.db == nil {
		return nil
	}
	config := w.index.config.Join(incomingDirectory)
	return errors.Join(w.db.Close(), config.FS.RemoveAll(config.Directory))
}
