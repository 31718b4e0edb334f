// Package blockcache turns content that is loaded in blocks into random-access
// reads, with read-ahead and one byte-bounded cache for all titles.
package blockcache

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/source"
)

// entryOverheadBytes is charged for each block, so that tiny blocks are bounded too.
const entryOverheadBytes = 2 << 10

// Content is immutable plaintext that is divided into blocks. It is safe for concurrent use.
type Content interface {
	// Size returns the length in bytes.
	Size() int64
	// LocateBlock returns the block that holds offset, which is in [0, Size).
	LocateBlock(offset int64) Block
	// LoadBlock reads and authenticates a block. It must end without cancellation.
	LoadBlock(ctx context.Context, block Block) ([]byte, error)
}

// Block is the byte range [Start, End) of some Content.
type Block struct{ Start, End int64 }

// Length returns the size of the block in bytes.
func (b Block) Length() int64 { return b.End - b.Start }

// LocateSubblock divides b into pieces of blockBytes, and returns the one that holds offset.
func (b Block) LocateSubblock(offset, blockBytes int64) Block {
	start := offset - (offset-b.Start)%blockBytes
	return Block{Start: start, End: min(start+blockBytes, b.End)}
}

type blockKey struct {
	contentID string
	Block
}

// entry is a block that is loaded once isLoaded is closed.
type entry struct {
	isLoaded chan struct{}
	data     []byte
	err      error
}

// Cache holds the most recently used blocks. Eviction is by recency alone: a
// frequency-based policy would reject a block between its read-ahead and its only use.
type Cache struct {
	maxBytes, readAheadBytes int64
	// loadingBytes bounds the memory of loads in progress, which eviction cannot free.
	loadingBytes *semaphore.Weighted

	mutex     sync.Mutex
	entries   *simplelru.LRU[blockKey, *entry]
	usedBytes int64
}

// New returns a cache of maxBytes, which must exceed the largest block. A
// sequential reader has up to readAheadBytes loading in parallel beyond its block.
func New(maxBytes, readAheadBytes int64) *Cache {
	cache := &Cache{maxBytes: maxBytes, readAheadBytes: readAheadBytes, loadingBytes: semaphore.NewWeighted(maxBytes)}
	// NewLRU fails only for a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(key blockKey, _ *entry) {
		cache.usedBytes -= key.Length() + entryOverheadBytes
	})
	return cache
}

// GetUsedBytes returns the size of the cached blocks.
func (c *Cache) GetUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// ReadAt reads content as io.ReaderAt does. Equal contentIDs must mean equal content.
func (c *Cache) ReadAt(ctx context.Context, contentID string, content Content, buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read offset %d is negative", offset)
	}
	count := 0
	for count < len(buffer) {
		position := offset + int64(count)
		if position >= content.Size() {
			return count, io.EOF
		}
		key := blockKey{contentID, content.LocateBlock(position)}
		loading := c.startLoad(ctx, key, content)
		c.readAhead(ctx, key, content, offset+int64(len(buffer)))
		select {
		case <-loading.isLoaded:
		case <-ctx.Done():
			return count, ctx.Err()
		}
		if loading.err != nil {
			return count, loading.err
		}
		count += copy(buffer[count:], loading.data[position-key.Start:])
	}
	return count, nil
}

// readAhead starts to load the blocks after current, at least up to readEnd. The window is
// halved after a seek, which is recognized by the absence of the previous block.
func (c *Cache) readAhead(ctx context.Context, current blockKey, content Content, readEnd int64) {
	windowBytes := c.readAheadBytes
	if current.Start == 0 || !c.contains(blockKey{current.contentID, content.LocateBlock(current.Start - 1)}) {
		windowBytes /= 2
	}
	end := max(readEnd, current.End+min(windowBytes, source.GetReadAheadLimit(ctx)))
	for next := current; next.End < min(end, content.Size()); {
		next.Block = content.LocateBlock(next.End)
		if next.Length() > c.readAheadBytes || next.End-current.Start > c.maxBytes/4 {
			return // It would evict the blocks of other readers.
		}
		c.startLoad(ctx, next, content)
	}
}

func (c *Cache) contains(key blockKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.Contains(key)
}

// startLoad returns the entry of key, and loads it if it is new. All readers
// share one load, so it outlives the cancellation of the reader that started it.
func (c *Cache) startLoad(ctx context.Context, key blockKey, content Content) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing, ok := c.entries.Get(key); ok {
		return existing
	}
	created := &entry{isLoaded: make(chan struct{})}
	c.entries.Add(key, created)
	for c.usedBytes += key.Length() + entryOverheadBytes; c.usedBytes > c.maxBytes; {
		c.entries.RemoveOldest()
	}
	go c.loadEntry(context.WithoutCancel(ctx), key, content, created)
	return created
}

func (c *Cache) loadEntry(ctx context.Context, key blockKey, content Content, target *entry) {
	defer close(target.isLoaded)
	weight := min(key.Length(), c.maxBytes)
	_ = c.loadingBytes.Acquire(ctx, weight) // ctx is never cancelled.
	defer c.loadingBytes.Release(weight)
	if target.data, target.err = content.LoadBlock(ctx, key.Block); target.err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries.Remove(key)
	}
}
