package blockcache

import (
	"context"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/source"
)

// journal/remux-cost.md has the measurements behind these sizes.
const (
	transientCacheBytes   = 64 << 20
	maxTransientLoadBytes = 4 << 20
	// interleaveBytes is loaded at both ends of a read plan, for the packets of other tracks with the same times.
	interleaveBytes = 24 << 10
	// The last 1/tailDivisor of a load usually holds the next keyframe, behind which the last audio frames lie.
	tailDivisor = 6
)

// ChunkedContent is Content whose LoadBlocks also takes the blocks of several extents, if they belong to one chunk.
type ChunkedContent interface {
	// LocateChunk returns the chunk that holds offset. Its blocks are those of its extents.
	LocateChunk(offset int64) source.Range
}

// transientState is guarded by the mutex of its Cache.
type transientState struct {
	// last is the load with the highest offsets, and view that of its reader.
	last *entry
	view contentView
	// usedTail is the entry that an earlier remux has left in the shared cache.
	usedTail *entry
}

func (s *transientState) recordLoad(view contentView, load *entry) {
	if s.last == nil || load.End > s.last.End {
		s.last, s.view = load, view
	}
}

// WithTransientCache returns a context for the reads of one remux. They load each read plan with one request. release recycles
// the memory while the processor still caches it. Only the end, which the next segment starts with, stays in the shared cache.
func WithTransientCache(ctx context.Context) (_ context.Context, release func()) {
	cache := New(transientCacheBytes, transientCacheBytes/4)
	cache.transient = &transientState{}
	return context.WithValue(ctx, privateCacheKey{}, cache), func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if cache.findLoadedLocked() != nil {
			cache.transient.shareTail()
		}
		*cache.transient = transientState{}
		cache.entries.RemoveOldest(func(*entry) bool { return true })
	}
}

// findLoadedLocked returns transientState.last if that is loaded and still cached, and otherwise nil.
func (c *Cache) findLoadedLocked() *entry {
	if state := c.transient; state != nil && state.last != nil {
		select {
		case <-state.last.isLoaded:
			if state.last.err == nil && !state.last.isRemoved {
				return state.last
			}
		default:
		}
	}
	return nil
}

// copyFromLatest fills buffer if transientState.last holds all of it. A remux reads hundreds of packets from that one load.
func (c *Cache) copyFromLatest(contentID string, buffer []byte, offset int64) (isCopied bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.findLoadedLocked()
	return last != nil && c.transient.view.contentID == contentID && len(buffer) > 0 && offset >= last.Start &&
		offset+int64(len(buffer)) <= last.End && copy(buffer, last.data[offset-last.Start:]) > 0
}

// shareTail replaces usedTail by the end of last, which is loaded.
func (s *transientState) shareTail() {
	view, start := s.view, s.last.LocatePiece(s.last.End-max(s.last.Length()/tailDivisor, 1), BlockBytes).Start
	view.Cache = view.shared
	view.mutex.Lock()
	defer view.mutex.Unlock()
	if s.usedTail != nil && view.findEntryLocked(s.usedTail.Start) == s.usedTail {
		view.entries.Remove(blockKey{view.contentID, s.usedTail.Start})
	}
	if view.findEntryLocked(start) == nil {
		tail := view.addEntryLocked(start, s.last.End, 1)
		tail.data, tail.isTail = bufferpool.Get(int(tail.Length())), true
		copy(tail.data, s.last.data[start-s.last.Start:])
		close(tail.isLoaded)
		tail.releaseReference()
	}
}

// borrowEntry returns a reference to the entry of the shared cache that holds offset, if v is transient and there is one.
func (v contentView) borrowEntry(offset int64) *entry {
	state := v.transient
	if state == nil {
		return nil
	}
	v.Cache = v.shared
	v.mutex.Lock()
	defer v.mutex.Unlock()
	borrowed := v.useEntryLocked(offset)
	if borrowed != nil && borrowed.isTail {
		state.usedTail = borrowed
	}
	return borrowed
}

// selectTransientLoadLocked returns the bounds of a load of the missing block at offset and the bytes up to end.
func (v contentView) selectTransientLoadLocked(offset, end int64) (extent source.Range, start, _ int64) {
	extent = v.content.LocateExtent(offset)
	if chunked, isChunked := v.content.(ChunkedContent); isChunked {
		extent = chunked.LocateChunk(offset)
	}
	followsTail := v.transient.usedTail != nil && v.transient.usedTail.End == offset
	if earlier := max(offset-interleaveBytes, extent.Start); !followsTail && v.findEntryLocked(earlier) == nil {
		offset = earlier
	}
	start = extent.LocatePiece(offset, BlockBytes).Start
	return extent, start, min(end+interleaveBytes, start+maxTransientLoadBytes)
}
