package blockcache

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverheadBytes is charged for each value, so that tiny values are bounded too.
const entryOverheadBytes = 2 << 10

// LRU is a byte-bounded cache that is not safe for concurrent use. Eviction is by recency alone: a
// frequency-based policy would reject source bytes between their read-ahead and their only use.
type LRU[Key comparable, Value any] struct {
	*simplelru.LRU[Key, Value]
	maxBytes, usedBytes int64
	getSize             func(Value) int64
}

// NewLRU returns an empty cache. onRemoval is called for each value that leaves it.
func NewLRU[Key comparable, Value any](maxBytes int64, getSize func(Value) int64, onRemoval func(Key, Value)) *LRU[Key, Value] {
	cache := &LRU[Key, Value]{maxBytes: maxBytes, getSize: getSize}
	// NewLRU fails only for a size below 1.
	cache.LRU, _ = simplelru.NewLRU(math.MaxInt, func(key Key, value Value) {
		cache.usedBytes -= getSize(value) + entryOverheadBytes
		onRemoval(key, value)
	})
	return cache
}

// Add inserts or replaces a value, and evicts the least recently used ones that no longer fit.
func (c *LRU[Key, Value]) Add(key Key, value Value) {
	c.Remove(key)
	c.LRU.Add(key, value)
	for c.usedBytes += c.getSize(value) + entryOverheadBytes; c.usedBytes > c.maxBytes; {
		c.RemoveOldest()
	}
}

// GetUsedBytes returns the size of the cached values.
func (c *LRU[Key, Value]) GetUsedBytes() int64 { return c.usedBytes }
