// Package bufferpool reuses large byte slices. A new one costs zeroing, page faults
// and garbage collection, which together exceed the cost of filling it.
package bufferpool

import (
	"slices"
	"sync"
)

const (
	minBufferBytes = 16 << 10
	// Beyond these limits the oldest free buffers are dropped.
	maxFreeBytes, maxFreeCount = 32 << 20, 256
)

// A sync.Pool for each size missed half of the time, because each collection empties it: see journal/remux-cost.md.
var (
	mutex sync.Mutex
	// freeBuffers is ordered by the time of Put.
	freeBuffers [][]byte
	freeBytes   int
)

// Get returns size bytes with arbitrary content, possibly plaintext of another title. The caller must
// overwrite all of them. The capacity is at most a quarter larger.
func Get(size int) []byte {
	if reused := takeFreeBuffer(size); reused != nil {
		return reused[:size]
	}
	if size < minBufferBytes {
		return make([]byte, size)
	}
	return make([]byte, size, size+size/8) // The spare capacity lets it serve the slightly larger requests too.
}

func takeFreeBuffer(size int) []byte {
	if size < minBufferBytes {
		return nil
	}
	mutex.Lock()
	defer mutex.Unlock()
	for index, buffer := range slices.Backward(freeBuffers) {
		if cap(buffer) >= size && cap(buffer) <= size+size/4 {
			freeBuffers, freeBytes = slices.Delete(freeBuffers, index, index+1), freeBytes-cap(buffer)
			return buffer
		}
	}
	return nil
}

// Put optionally recycles a buffer, to whose whole capacity nothing else may refer.
func Put(buffer []byte) {
	if cap(buffer) < minBufferBytes {
		return
	}
	mutex.Lock()
	defer mutex.Unlock()
	freeBuffers, freeBytes = append(freeBuffers, buffer), freeBytes+cap(buffer)
	for freeBytes > maxFreeBytes || len(freeBuffers) > maxFreeCount {
		freeBytes -= cap(freeBuffers[0])
		freeBuffers = slices.Delete(freeBuffers, 0, 1)
	}
}

// CountFreeBytes returns the total capacity of the buffers that wait for reuse.
func CountFreeBytes() int64 {
	mutex.Lock()
	defer mutex.Unlock()
	return int64(freeBytes)
}
