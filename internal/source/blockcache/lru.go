package blockcache

import "container/list"

// entryOverheadBytes is charged for each value, so that tiny values are bounded too.
const entryOverheadBytes = 2 << 10

// LRU is a byte-bounded cache that is not safe for concurrent use. Eviction is by recency alone: the
// frequency-based policy of otter would reject source bytes between their read-ahead and their only use.
type LRU[Key comparable, Value any] struct {
	// items holds lruItem values, least recently used first.
	items               list.List
	elementsByKey       map[Key]*list.Element
	maxBytes, usedBytes int64
	getSize             func(Value) int64
	onRemoval           func(Key, Value)
}

type lruItem[Key comparable, Value any] struct {
	key   Key
	value Value
}

// NewLRU returns an empty cache. onRemoval is called for each value that leaves it.
func NewLRU[Key comparable, Value any](maxBytes int64, getSize func(Value) int64, onRemoval func(Key, Value)) *LRU[Key, Value] {
	return &LRU[Key, Value]{elementsByKey: map[Key]*list.Element{}, maxBytes: maxBytes, getSize: getSize, onRemoval: onRemoval}
}

// Get returns the value of key, and makes it the most recently used.
func (c *LRU[Key, Value]) Get(key Key) (value Value, isFound bool) {
	element, isFound := c.elementsByKey[key]
	if isFound {
		c.items.MoveToBack(element)
		value = element.Value.(lruItem[Key, Value]).value
	}
	return value, isFound
}

// Add inserts or replaces a value, and evicts the least recently used ones that no longer fit.
func (c *LRU[Key, Value]) Add(key Key, value Value) {
	c.Remove(key)
	c.elementsByKey[key] = c.items.PushBack(lruItem[Key, Value]{key, value})
	c.usedBytes += c.getSize(value) + entryOverheadBytes
	c.RemoveOldest(func(Value) bool { return c.usedBytes > c.maxBytes })
}

// RemoveOldest removes the least recently used values while shouldRemove holds for them.
func (c *LRU[Key, Value]) RemoveOldest(shouldRemove func(Value) bool) {
	for c.items.Len() > 0 {
		oldest := c.items.Front().Value.(lruItem[Key, Value])
		if !shouldRemove(oldest.value) {
			return
		}
		c.Remove(oldest.key)
	}
}

// Remove deletes the value of key, if there is one.
func (c *LRU[Key, Value]) Remove(key Key) {
	if element, isFound := c.elementsByKey[key]; isFound {
		value := c.items.Remove(element).(lruItem[Key, Value]).value
		delete(c.elementsByKey, key)
		c.usedBytes -= c.getSize(value) + entryOverheadBytes
		c.onRemoval(key, value)
	}
}

// GetUsedBytes returns the size of the cached values.
func (c *LRU[Key, Value]) GetUsedBytes() int64 { return c.usedBytes }
