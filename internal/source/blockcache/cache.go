// Package blockcache turns content that is loaded in blocks into random-access
// reads, with read-ahead and one byte-bounded cache for all titles.
package blockcache

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/source"
)

// journal/source-range-reads.md has the measurements behind these sizes.
const (
	// BlockBytes is the unit in which content is authenticated and cached.
	BlockBytes = 64 << 10
	// Adjacent blocks are loaded together, up to maxLoadBytes. A miss outside a source.ReadPlan loads at least minLoadBytes.
	minLoadBytes = 4 * BlockBytes
	maxLoadBytes = 16 * BlockBytes
	// A load reuses the memory of blocks that were not read for maxIdleTime, which exceeds a GOP. New memory costs page faults.
	maxIdleTime = 12 * time.Second
)

// Content is immutable plaintext that is divided into extents, each of which is divided
// into blocks from its start on. It is safe for concurrent use.
type Content interface {
	// Size returns the length in bytes.
	Size() int64
	// LocateExtent returns the extent that holds offset, which is in [0, Size).
	LocateExtent(offset int64) source.Range
	// LoadBlocks reads and authenticates whole blocks of one extent. It must end without cancellation.
	// The caller owns the result.
	LoadBlocks(ctx context.Context, blocks source.Range) ([]byte, error)
}

type blockKey struct {
	contentID string
	start     int64
}

// entry is a run of blocks that is loaded once isLoaded is closed.
type entry struct {
	source.Range
	isLoaded chan struct{}
	data     []byte
	err      error
	// usedAt and isRemoved are guarded by Cache.mutex.
	usedAt    time.Time
	isRemoved bool
	// isTail marks the copy of the end of a transient load.
	isTail bool
	// referenceCount counts the cache, the load and each read in progress.
	referenceCount atomic.Int32
}

func (e *entry) releaseReference() {
	if e.referenceCount.Add(-1) == 0 {
		bufferpool.Put(e.data)
	}
}

// copyAndRelease waits for the load unless buffer is empty, and copies the bytes from offset on.
func (e *entry) copyAndRelease(ctx context.Context, buffer []byte, offset int64) (int, error) {
	defer e.releaseReference()
	if len(buffer) == 0 {
		return 0, nil
	}
	select {
	case <-e.isLoaded:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if e.err != nil {
		return 0, e.err
	}
	return copy(buffer, e.data[offset-e.Start:]), nil
}

// Cache holds the most recently used blocks.
type Cache struct {
	maxBytes, readAheadBytes int64
	// transient is set by WithTransientCache.
	transient *transientState
	// loadingBytes bounds the memory of loads in progress, which eviction cannot free.
	loadingBytes *fairshare.Limiter[string]

	mutex sync.Mutex
	// entries is keyed by the first block of each entry, and entryByBlock by all.
	entries      *LRU[blockKey, *entry]
	entryByBlock map[blockKey]*entry
}

// New returns a cache of maxBytes. A sequential reader has up to readAheadBytes loading in parallel.
func New(maxBytes, readAheadBytes int64) *Cache {
	cache := &Cache{
		maxBytes: maxBytes, readAheadBytes: readAheadBytes, entryByBlock: map[blockKey]*entry{},
		loadingBytes: fairshare.NewLimiter(fairshare.NewSemaphore[string](maxBytes), &fairshare.Stalls[string]{},
			fairshare.StallLimits{RetryWeight: maxBytes / 4, OverflowWeight: maxBytes / 2}),
	}
	cache.entries = NewLRU(maxBytes, (*entry).Length, func(key blockKey, removed *entry) {
		for ; key.start < removed.End; key.start += BlockBytes {
			delete(cache.entryByBlock, key)
		}
		removed.isRemoved = true
		removed.releaseReference()
	})
	return cache
}

type privateCacheKey struct{}

// WithPrivateCache returns a context whose reads use a new cache of maxBytes, so that they evict no blocks of other readers.
// It holds the read-ahead of four readers.
func WithPrivateCache(ctx context.Context, maxBytes int64) context.Context {
	return context.WithValue(ctx, privateCacheKey{}, New(maxBytes, maxBytes/5))
}

// GetUsedBytes returns the size of the cached blocks.
func (c *Cache) GetUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.GetUsedBytes()
}

// contentView is the part of a Cache that holds one Content, during one read.
type contentView struct {
	*Cache
	// shared differs from Cache if that is private.
	shared    *Cache
	contentID string
	content   Content
	readTime  time.Time
}

// ReadAt reads content as source.File does. Equal contentIDs must mean equal content.
func (c *Cache) ReadAt(ctx context.Context, contentID string, content Content, buffer []byte, offset int64) (int, error) {
	view, count := contentView{Cache: c, shared: c, contentID: contentID, content: content}, 0
	if offset < 0 {
		return 0, fmt.Errorf("read offset %d is negative", offset)
	} else if private, isPrivate := ctx.Value(privateCacheKey{}).(*Cache); isPrivate {
		if view.Cache = private; private.copyFromLatest(contentID, buffer, offset) {
			return len(buffer), nil
		}
	}
	view.readTime = time.Now()
	for position := offset; position < content.Size(); position = offset + int64(count) {
		loading := view.startLoads(ctx, source.Range{Start: position, End: offset + int64(len(buffer))})
		copied, err := loading.copyAndRelease(ctx, buffer[count:], position)
		if source.IsBlockDamage(err) && loading.Length() > BlockBytes {
			copied, err = readBlock(ctx, content, buffer[count:], position)
		}
		if count += copied; count == len(buffer) || err != nil {
			return count, err
		}
	}
	if len(buffer) == 0 {
		return 0, nil
	}
	return count, io.EOF
}

// startLoads starts to load read and its read-ahead, and returns a reference to the entry that holds read.Start.
func (v contentView) startLoads(ctx context.Context, read source.Range) (first *entry) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	plan := source.GetReadPlan(ctx)
	ranges, aheadBytes := plan.FindRemaining(read.Start), v.readAheadBytes
	if ranges == nil {
		ranges, aheadBytes = source.ReadPlan{{End: v.content.Size()}}, v.selectReadAheadLocked(ctx, read.Start)
		missBytes := int64(minLoadBytes)
		if len(plan) > 0 { // The plan was too short, probably by little, so the loads start small and grow.
			overrunBytes := max(read.Start-plan[len(plan)-1].End, 0)
			aheadBytes, missBytes = 0, missBytes+min(minLoadBytes+overrunBytes, v.readAheadBytes/2)
		}
		if v.findEntryLocked(max(min(read.End, v.content.Size())-1, read.Start)) == nil {
			read.End = max(read.End, read.Start+missBytes-BlockBytes+1)
		}
	} else if source.IsDeferrable(ctx) { // A seek cancels the rest of a look-ahead run.
		aheadBytes = min(aheadBytes, source.GetReadAheadLimit(ctx))
	}
	// A gap in the plan counts as one small load, or the audio between large frames would take a round trip for each few packets.
	for index := 1; aheadBytes > 0 && index < len(ranges) && ranges[index-1].End < read.End+aheadBytes; index++ {
		aheadBytes += max(ranges[index].Start-ranges[index-1].End-minLoadBytes, 0)
	}
	// The read-ahead advances in whole loads.
	aheadEnd := max(read.End, (read.End+aheadBytes)/maxLoadBytes*maxLoadBytes, read.Start+1)
	aheadEnd = min(aheadEnd, read.Start+v.maxBytes/4, v.content.Size()) // More would evict the blocks of other readers.
	for ; len(ranges) > 0 && ranges[0].Start < aheadEnd; ranges = ranges[1:] {
		for position, end := max(ranges[0].Start, read.Start), min(ranges[0].End, aheadEnd); position < end; {
			loading := v.ensureEntryLocked(ctx, position, end)
			if position = loading.End; first == nil {
				first = loading
			} else {
				loading.releaseReference()
			}
		}
	}
	return first
}

// selectReadAheadLocked returns the read-ahead in bytes for a read at offset without a plan.
func (v contentView) selectReadAheadLocked(ctx context.Context, offset int64) int64 {
	aheadBytes := v.readAheadBytes
	if offset < maxLoadBytes || v.findEntryLocked(offset-maxLoadBytes) == nil { // It follows a seek.
		aheadBytes /= 2
	}
	return min(aheadBytes, source.GetReadAheadLimit(ctx))
}

func (v contentView) findEntryLocked(offset int64) *entry {
	return v.entryByBlock[blockKey{v.contentID, v.content.LocateExtent(offset).LocatePiece(offset, BlockBytes).Start}]
}

// ensureEntryLocked returns a reference to the entry that holds offset. A new one also holds the missing blocks that follow, up
// to end. All readers share its load, which therefore outlives the cancellation of the reader that started it.
func (v contentView) ensureEntryLocked(ctx context.Context, offset, end int64) *entry {
	if existing := v.useEntryLocked(offset); existing != nil {
		return existing
	} else if borrowed := v.borrowEntry(offset); borrowed != nil {
		return borrowed
	}
	extent := v.content.LocateExtent(offset)
	start := extent.LocatePiece(offset, BlockBytes).Start
	switch {
	case v.transient != nil:
		extent, start, end = v.selectTransientLoadLocked(offset, end)
		ctx = source.MarkPipelined(ctx)
	case source.PrefersFewRequests(ctx):
		end = start + maxLoadBytes
	default:
		end = min(end, start+maxLoadBytes)
	}
	created := v.addEntryLocked(start, min(end, extent.End), 2)
	if v.transient != nil {
		v.transient.recordLoad(v, created)
	}
	go v.loadEntry(context.WithoutCancel(ctx), created)
	return created
}

// useEntryLocked returns a reference to the entry that holds offset, or nil.
func (v contentView) useEntryLocked(offset int64) *entry {
	existing := v.findEntryLocked(offset)
	if existing != nil {
		v.entries.Get(blockKey{v.contentID, existing.Start})
		existing.usedAt = v.readTime
		existing.referenceCount.Add(1)
	}
	return existing
}

// addEntryLocked adds an entry without data for the missing blocks from start on, up to end.
// The caller gets referenceCount references.
func (v contentView) addEntryLocked(start, end int64, referenceCount int32) *entry {
	created := &entry{Range: source.Range{Start: start, End: start}, isLoaded: make(chan struct{})}
	for created.End < end && v.entryByBlock[blockKey{v.contentID, created.End}] == nil {
		v.entryByBlock[blockKey{v.contentID, created.End}] = created
		created.End = min(created.End+BlockBytes, v.content.LocateExtent(created.End).End)
	}
	created.referenceCount.Store(1 + referenceCount)
	created.usedAt = v.readTime
	v.entries.RemoveOldest(func(oldest *entry) bool { return created.usedAt.Sub(oldest.usedAt) > maxIdleTime })
	v.entries.Add(blockKey{v.contentID, start}, created)
	return created
}

func (v contentView) loadEntry(ctx context.Context, target *entry) {
	defer close(target.isLoaded)
	defer target.releaseReference()
	permit, _ := v.loadingBytes.AcquirePermit(ctx, v.contentID, target.Length(), nil) // ctx is never cancelled.
	target.data, target.err = v.content.LoadBlocks(ctx, target.Range)
	if permit.Release(target.err == nil); target.err != nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.entries.Remove(blockKey{v.contentID, target.Start})
	}
}
