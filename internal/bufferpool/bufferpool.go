// Package bufferpool reuses large byte slices. A new one costs zeroing, page faults
// and garbage collection, which together exceed the cost of filling it.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minBytes, maxBytes = 16 << 10, 64 << 20
	// A capacity has at most precisionBits significant bits, so it exceeds the length by less than an eighth.
	precisionBits = 4
)

var pools [bits.UintSize << precisionBits]sync.Pool

// findClass returns the smallest capacity of at least size, and its pool.
func findClass(size int) (capacity int, _ *sync.Pool) {
	shift := bits.Len(uint(size-1)) - precisionBits
	mantissa := (size - 1) >> shift
	return (mantissa + 1) << shift, &pools[shift<<precisionBits|mantissa]
}

// Get returns size bytes with arbitrary content, possibly plaintext of another title. The caller must overwrite all of them.
func Get(size int) []byte {
	if size < minBytes || size > maxBytes {
		return make([]byte, size)
	}
	capacity, pool := findClass(size)
	if reused, _ := pool.Get().(*[]byte); reused != nil {
		return (*reused)[:size]
	}
	return make([]byte, size, capacity)
}

// Put optionally recycles a buffer, to whose whole capacity nothing else may refer.
func Put(buffer []byte) {
	if cap(buffer) < minBytes || cap(buffer) > maxBytes {
		return
	}
	if capacity, pool := findClass(cap(buffer)); capacity == cap(buffer) {
		pool.Put(&buffer)
	}
}
