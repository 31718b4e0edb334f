// Package storage owns a node's consensus directory: its identity, its Raft log
// and its index. It replaces a damaged database with an empty one, which the
// recovery protocol then fills from peers.
package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// Config configures a Storage.
type Config struct {
	ID        model.NodeID
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// CacheBytes and IsDeterministic are passed to index.Config.
	CacheBytes      int64
	IsDeterministic bool
	// CanDiscardLog states that the cluster tolerates the loss of a node. If it is
	// false, a damaged log is an error, because it may hold the only copy of a commit.
	CanDiscardLog bool
	// IsOnlyNode makes the loss of the log's synced tail count as damage, because no peer can supply that tail.
	IsOnlyNode bool
	// IsRestored makes the Origin Restored.
	IsRestored bool
	// GetFileID is the function of that name for FS.
	GetFileID func(path string) (uint64, error)
}

// Storage is an open directory. The index is never ahead of the log.
type Storage struct {
	// Log is replaced by Repair. Index is not.
	Log   *raftlog.Log
	Index *index.Index

	config                 Config
	lock                   io.Closer
	clusterID              atomic.Uint64
	origin                 atomic.Uint32
	logDamage, indexDamage atomic.Pointer[error]
}

// Open opens or creates the directory.
func Open(config Config) (*Storage, error) {
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another store process may be using: %w", config.Directory, err)
	}
	storage := &Storage{config: config, lock: lock}
	syncParent := func() error { return database.SyncParent(config.FS, config.Directory) }
	for _, step := range []func() error{
		syncParent, storage.checkAbandoned, storage.loadIdentity, storage.loadOrigin,
		storage.openLog, storage.openIndex, storage.alignLog,
	} {
		if err := step(); err != nil {
			return nil, errors.Join(err, storage.Close())
		}
	}
	return storage, nil
}

func (s *Storage) configureDatabase(name string, damage *atomic.Pointer[error]) database.Config {
	return database.Config{
		FS: s.config.FS, Directory: s.config.Directory, Logger: s.config.Logger,
		OnDamage: func(err error) { damage.Store(&err) },
	}.Join(name)
}

func (s *Storage) configureLog() database.Config { return s.configureDatabase("log", &s.logDamage) }

func (s *Storage) openIndex() (err error) {
	s.Index, err = index.Open(index.Config{
		Config:     s.configureDatabase("index", &s.indexDamage),
		CacheBytes: s.config.CacheBytes, IsDeterministic: s.config.IsDeterministic,
	})
	if err != nil {
		return err
	}
	if s.Index.GetState().AppliedIndex == 0 {
		s.indexDamage.Store(nil) // index.Open has quarantined the damaged files.
	}
	return s.RecordClusterID()
}

func (s *Storage) openLog() (err error) {
	if s.Log, err = raftlog.Open(s.configureLog()); err == nil && s.config.IsOnlyNode {
		err = s.Log.EnableEndMarker()
	} else if err == nil && s.config.CanDiscardLog {
		// Otherwise the first read could be that of a peer which has lost its own log.
		if err = s.Log.CheckFiles(func(int) error { return nil }); !errors.Is(err, database.ErrDamaged) {
			return nil // An unreadable table may be obsolete. The scrub reports it.
		}
	}
	if errors.Is(err, database.ErrDamaged) {
		return s.discardLog(err)
	}
	return err
}

func (s *Storage) discardLog(cause error) (err error) {
	config := s.configureLog()
	if !s.config.CanDiscardLog {
		return fmt.Errorf("%w; a store of fewer than 3 nodes may have no other copy: restore %s from a backup, "+
			"or delete it and lose the newest commits", cause, config.Directory)
	}
	if s.Log != nil {
		cause, s.Log = errors.Join(cause, s.Log.Close()), nil
	}
	if err := config.Quarantine(cause); err != nil {
		return err
	}
	s.logDamage.Store(nil)
	s.Log, err = raftlog.Open(config)
	return err
}

// alignLog discards a log whose damage shows only when the index's applied position is read from it.
func (s *Storage) alignLog() error {
	err := s.saveAlignment()
	if !errors.Is(err, database.ErrDamaged) {
		return err
	}
	if err := s.discardLog(err); err != nil {
		return err
	}
	return s.saveAlignment()
}

func (s *Storage) saveAlignment() error {
	update := raftlog.Update{HardState: s.Log.GetMetadata().HardState, History: s.Index.GetState().GetHistory()}
	update.HardState.IsBlank = update.HardState.IsBlank || s.Log.GetMetadata().Last.Index == 0
	s.AlignUpdate(&update)
	return s.Log.Save(update)
}

// AlignUpdate extends update so that the log contains and commits the index's
// applied position. The index is ahead after a snapshot or the loss of the log.
func (s *Storage) AlignUpdate(update *raftlog.Update) {
	state := s.Index.GetState()
	applied := raftlog.Position{Term: state.AppliedTerm, Index: state.AppliedIndex}
	if applied.Index > s.Log.GetMetadata().Compacted.Index && !s.Log.Contains(applied) && s.logDamage.Load() == nil {
		// This deletes all entries. Committed ones after applied would belong to another history.
		update.CompactThrough, update.HardState.Commit = applied, applied.Index
	}
	update.HardState.Term = max(update.HardState.Term, applied.Term)
	update.HardState.Commit = max(update.HardState.Commit, applied.Index)
}

// Scrub checks the files of the index and of log, a past or present value of Log. It may run concurrently with Repair.
// CheckDamage then returns the damage, unless no peer could replace the files.
func (s *Storage) Scrub(log *raftlog.Log, throttle func(byteCount int) error) error {
	recordDamage := func(damage *atomic.Pointer[error], err error) error {
		if s.config.CanDiscardLog && errors.Is(err, database.ErrDamaged) {
			damage.Store(&err)
		}
		return err
	}
	return errors.Join(log.Flush(), recordDamage(&s.logDamage, log.CheckFiles(throttle)),
		recordDamage(&s.indexDamage, s.Index.CheckFiles(throttle)))
}

// CheckDamage returns the corruption that was found since Open or Repair, or nil.
func (s *Storage) CheckDamage() error {
	for _, damage := range []*error{s.logDamage.Load(), s.indexDamage.Load()} {
		if damage != nil {
			return *damage
		}
	}
	return nil
}

// Repair replaces each damaged database with an empty one. Only index reads may run concurrently.
// It fails if the files were only unreadable.
func (s *Storage) Repair() error {
	if err := s.CheckDamage(); err != nil && !errors.Is(err, database.ErrDamaged) {
		return err
	}
	if damage := s.logDamage.Load(); damage != nil {
		if err := s.discardLog(*damage); err != nil {
			return err
		}
	}
	if damage := s.indexDamage.Load(); damage != nil {
		if err := s.Index.Discard(*damage); err != nil {
			return err
		}
		s.indexDamage.Store(nil)
	}
	return s.alignLog()
}

// Close closes the directory without flushing the index.
func (s *Storage) Close() (err error) {
	if s.Index != nil {
		err = s.Index.Close()
	}
	if s.Log != nil {
		err = errors.Join(err, s.Log.Close())
	}
	return errors.Join(err, s.lock.Close())
}
