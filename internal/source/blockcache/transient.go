package blockcache

import (
	"context"

	"github.com/dimora/playhead/internal/source"
)

// journal/remux-cost.md has the measurements behind these sizes.
const (
	transientCacheBytes   = 64 << 20
	maxTransientLoadBytes = 4 << 20
	// interleaveBytes is loaded at both ends of a read plan, for the packets of other tracks with the same times.
	interleaveBytes = 24 << 10
)

// ChunkedContent is Content whose LoadBlocks also takes the blocks of several extents, if they belong to one chunk.
type ChunkedContent interface {
	// LocateChunk returns the chunk that holds offset. Its blocks are those of its extents.
	LocateChunk(offset int64) source.Range
}

// WithTransientCache returns a context for the reads of one remux, whose bytes no other reader needs. They load each read plan
// with one request. release recycles the memory while the processor still caches it.
func WithTransientCache(ctx context.Context) (_ context.Context, release func()) {
	cache := New(transientCacheBytes, transientCacheBytes/4)
	cache.isTransient = true
	return context.WithValue(ctx, privateCacheKey{}, cache), func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.entries.RemoveOldest(func(*entry) bool { return true })
	}
}

// selectTransientLoadLocked returns the bounds of a load of the missing block at offset and the bytes up to end.
func (v contentView) selectTransientLoadLocked(offset, end int64) (extent source.Range, start, _ int64) {
	extent = v.content.LocateExtent(offset)
	if chunked, isChunked := v.content.(ChunkedContent); isChunked {
		extent = chunked.LocateChunk(offset)
	}
	if earlier := max(offset-interleaveBytes, extent.Start); v.findEntryLocked(earlier) == nil {
		offset = earlier
	}
	start = extent.LocatePiece(offset, BlockBytes).Start
	return extent, start, min(end+interleaveBytes, start+maxTransientLoadBytes)
}
