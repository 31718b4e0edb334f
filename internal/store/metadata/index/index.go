// Package index is the store's replicated state machine: a write-once map from
// segment keys to digests and shard placements, held in pebble.
//
// The same commands in the same order produce the same index on every node. The
// database has no write-ahead log, because the Raft log replays what a crash loses.
package index

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

// DefaultCacheBytes is the default size of the block cache.
const DefaultCacheBytes = 256 << 20

// memTableBytes halves the bytes that compactions write, compared with 16 MiB. See journal/store-at-full-size.md.
const memTableBytes = 64 << 20

// Subdirectories. outgoingDirectory holds checkpoints, and a received snapshot moves through the others in this order.
const (
	outgoingDirectory = "outgoing"
	incomingDirectory = "incoming"
	completeDirectory = "complete"
	currentDirectory  = "current"
)

var (
	// ErrUnavailable means that the index is closed or is being rebuilt.
	ErrUnavailable = errors.New("index is closed or being rebuilt")
)

// Config configures an Index.
type Config struct {
	database.Config
	// CacheBytes is the size of the block cache. 0 selects DefaultCacheBytes.
	CacheBytes int64
	// IsDeterministic makes Flush run all compactions, so that the files depend only on the calls. It is for simulations.
	IsDeterministic bool
}

// Index is one replica of the state machine. Reads are safe from any goroutine,
// and never reflect less than a State that GetState returned earlier. Apply,
// Discard and SnapshotWriter.Install must not run concurrently with each other.
type Index struct {
	config Config
	state  atomic.Pointer[model.State]
	usage  atomic.Pointer[model.Usage]
	// hasColdTier spares other stores the search for packs. Unlike state, it is set before a pack becomes visible.
	hasColdTier atomic.Bool

	// erasedBounds holds the sorted bounds of the key ranges that an erasure is compacting, or nil.
	erasedBounds atomic.Pointer[[][]byte]

	// mutex is held exclusively only to close or replace db.
	mutex sync.RWMutex
	db    *pebble.DB
	// presence belongs to Apply.
	presence presenceCache
	// minReadableIndex is the highest applied index of a discarded database.
	minReadableIndex uint64
	checkpointCount  atomic.Uint64
}

// Open opens or creates the index. A damaged index is quarantined and replaced by an empty one.
func Open(config Config) (*Index, error) {
	index := &Index{config: config}
	err := config.FS.RemoveAll(config.Join(outgoingDirectory).Directory)
	if source, _ := index.FindPartialSnapshot(); source == 0 {
		err = errors.Join(err, index.RemovePartialSnapshot())
	}
	if err != nil {
		return nil, err
	}
	err = index.openLocked()
	if errors.Is(err, database.ErrDamaged) {
		err = index.Discard(err)
	}
	return index, err
}

func (x *Index) newOptions() *pebble.Options {
	cacheBytes := cmp.Or(x.config.CacheBytes, DefaultCacheBytes) + 2*memTableBytes
	options := &pebble.Options{
		Comparer:   titleComparer,
		DisableWAL: true,
		// Pebble charges memtables to the cache.
		CacheSize:                   failpoint.ChooseValue(failpoint.SmallBuffers, cacheBytes, 5<<19),
		MemTableSize:                failpoint.ChooseValue(failpoint.SmallBuffers, uint64(memTableBytes), 256<<10),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		DisableAutomaticCompactions: x.config.IsDeterministic,
		CompactionConcurrencyRange:  x.getCompactionConcurrency,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Experimental.SpanPolicyFunc = x.selectSpanPolicy
	// Moves delete every entry, and all reads are of random titles, so these triggers would rewrite tables without end.
	options.Experimental.TombstoneDenseCompactionThreshold = math.Inf(1)
	options.Experimental.ReadSamplingMultiplier = -1
	return options
}

// openLocked first completes the installation of a snapshot, if one is pending.
func (x *Index) openLocked() (err error) {
	current, complete := x.config.Join(currentDirectory), x.config.Join(completeDirectory)
	if _, err := x.config.FS.Stat(complete.Directory); err == nil {
		if err := complete.MoveTo(current.Directory); err != nil {
			return err
		}
	}
	if x.db, err = current.Open(x.newOptions()); err != nil {
		return err
	}
	state, err := loadState(x.db)
	if err != nil {
		return current.DescribeDamage(err)
	}
	usage, err := x.loadUsage(x.db, state)
	if err != nil {
		return current.DescribeDamage(err)
	}
	x.usage.Store(&usage)
	x.state.Store(state)
	x.hasColdTier.Store(state.ColdTier.ID != 0)
	return nil
}

// GetState returns the current state without blocking.
func (x *Index) GetState() *model.State { return x.state.Load() }

// Flush makes everything applied so far durable.
func (x *Index) Flush() error { return x.useDatabase(x.flushDatabase) }

func (x *Index) flushDatabase(db *pebble.DB) error {
	const maxDeterministicSublevels = 6
	if err := db.Flush(); err != nil || !x.config.IsDeterministic || db.Metrics().Levels[0].Sublevels < maxDeterministicSublevels {
		return err
	}
	return compactAll(db)
}

// CompactAll rewrites the whole index without its deleted keys.
func (x *Index) CompactAll() error { return x.useDatabase(compactAll) }

func compactAll(db *pebble.DB) error {
	return db.Compact(context.Background(), []byte{0}, []byte{math.MaxUint8}, false)
}

// MeasureBytes returns the size of the tables, or 0 while the index is closed.
func (x *Index) MeasureBytes() (byteCount uint64) {
	_ = x.useDatabase(func(db *pebble.DB) error {
		byteCount = uint64(db.Metrics().Total().TablesSize)
		return nil
	})
	return byteCount
}

// MeasureCacheBytes returns the memory of the block cache and the memtables, which a build without cgo has in the Go heap.
func (x *Index) MeasureCacheBytes() (byteCount int64) {
	_ = x.useDatabase(func(db *pebble.DB) error {
		metrics := db.Metrics()
		byteCount = metrics.BlockCache.Size + int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize)
		return nil
	})
	return byteCount
}

// CheckFiles calls database.Scrubber.CheckFiles.
func (x *Index) CheckFiles(throttle func(byteCount int) error) error {
	return database.Scrubber{
		Config: x.config.Join(currentDirectory), Comparer: titleComparer, UseDatabase: x.useDatabase, Throttle: throttle,
	}.CheckFiles()
}

// Discard quarantines the damaged database and continues with an empty one.
// Reads return ErrUnavailable until it has caught up with the discarded one.
func (x *Index) Discard(cause error) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if state := x.GetState(); state != nil {
		x.minReadableIndex = max(x.minReadableIndex, state.AppliedIndex)
	}
	if err := x.config.Join(currentDirectory).Quarantine(errors.Join(cause, x.closeLocked())); err != nil {
		return err
	}
	return x.openLocked()
}

// Close closes the index without flushing it.
func (x *Index) Close() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.closeLocked()
}

func (x *Index) closeLocked() error {
	if x.db == nil {
		return nil
	}
	db := x.db
	x.db, x.presence = nil, presenceCache{}
	return db.Close()
}

func (x *Index) useDatabase(use func(*pebble.DB) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.db == nil {
		return ErrUnavailable
	}
	return use(x.db)
}
