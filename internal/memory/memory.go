// Package memory fits a process and its caches into the memory limit of its container or systemd unit.
package memory

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// heapLimitRatio leaves room for memory that the Go runtime does not count.
	heapLimitRatio = 0.9
	// Garbage may reach the larger of minGarbageBytes and the cache size over cacheBytesPerGarbageByte.
	minGarbageBytes          = 64 << 20
	cacheBytesPerGarbageByte = 8
	pacingInterval           = 250 * time.Millisecond
)

// Limit is a number of bytes.
type Limit int64

// ReadLimit returns the limit of the process's cgroup, or math.MaxInt64 without one.
func ReadLimit() Limit {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		limit = math.MaxInt64
	}
	return Limit(min(limit, math.MaxInt64))
}

// ReadCapacity returns the lesser of ReadLimit and the machine's memory.
func ReadCapacity() uint64 {
	total, _ := memlimit.FromSystem() // It fails only on other systems than Linux.
	return min(total, uint64(ReadLimit()))
}

// FitSize returns size, or 1/divisor of the limit if that is less.
func (l Limit) FitSize(size, divisor int64) int64 { return min(size, int64(l)/divisor) }

// ApplyToRuntime makes the garbage collector keep the process below the limit, unless GOMEMLIMIT is set.
func (l Limit) ApplyToRuntime() {
	if l < math.MaxInt64 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapLimitRatio * float64(l)))
	}
}

// PaceCollector adjusts the GC percentage until ctx is done, unless GOGC is set. By default garbage
// grows to the size of the live heap, although cached bytes hold no pointers and cost a collection nothing.
func PaceCollector(ctx context.Context, countCacheBytes func() int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for previous := 100; os.Getenv("GOGC") == "" && wait.Sleep(ctx, wait.ComputeTickDelay(pacingInterval)) == nil; {
		metrics.Read(samples)
		cacheBytes := countCacheBytes() + bufferpool.CountFreeBytes()
		if percent := computeGCPercent(int64(samples[0].Value.Uint64()), cacheBytes); percent != previous {
			debug.SetGCPercent(percent)
			previous = percent
		}
	}
}

func computeGCPercent(liveBytes, cacheBytes int64) int {
	liveBytes = max(liveBytes, cacheBytes, 1)
	garbageBytes := max(liveBytes-cacheBytes, minGarbageBytes, cacheBytes/cacheBytesPerGarbageByte)
	return int(min(100*garbageBytes/liveBytes, 100))
}
