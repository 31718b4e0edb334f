package executor

import (
	"cmp"
	"math"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/memory"
)

// These are the sizes under a memory limit of at least fullBudgetLimit. Below it they shrink in proportion.
const (
	fullBudgetLimit    = 2 << 30
	manifestCacheBytes = 32 << 20
	// publishQueueBytes bounds the finished segments held in memory. When the
	// queue is full, encodes wait, which limits claims to the store's throughput.
	publishQueueBytes = 64 << 20
	// remuxBytes bounds the remuxes in progress.
	remuxBytes = 256 << 20
)

// indexPageCacheBytes holds the current index pages of the 600 viewers of originals that one core can carry.
const indexPageCacheBytes = 96 << 20

// minTaskBytes is the least that a queued publish or a remux counts for.
const minTaskBytes = publishQueueBytes / 256

func scaleBudget(size int64, limit memory.Limit) int64 {
	return cmp.Or(limit, math.MaxInt64).FitSize(size, fullBudgetLimit/size)
}

// newRemuxBudget gives stalled titles further memory, most of which a remux allocates only after its read.
func newRemuxBudget(limit memory.Limit) *fairshare.Limiter[string] {
	capacity := scaleBudget(remuxBytes, limit)
	return fairshare.NewLimiter(fairshare.NewSemaphore[string](capacity), &fairshare.Stalls[string]{},
		fairshare.StallLimits{RetryWeight: capacity / 4, OverflowWeight: capacity})
}

// computeCacheBytes returns slotBytes for each slot, or 1/limitDivisor of the memory limit if that is less.
func (c Config) computeCacheBytes(slotBytes, limitDivisor int64) uint64 {
	return uint64(cmp.Or(c.MemoryLimit, math.MaxInt64).FitSize(slotBytes*int64(max(c.SlotCount, 1)), limitDivisor))
}

// computeRemuxWeight counts the segment three times: plain, sealed and as shards.
func (e *Executor) computeRemuxWeight(job encoder.Job) int64 {
	track := job.Manifest.FindTrack(job.Track)
	timeline := job.Manifest.GetTimeline(track)
	duration := timeline.GetStart(job.Segments.End) - timeline.GetStart(job.Segments.Start)
	size := int64(3 * duration.Seconds() * float64(track.PeakBitsPerSecond) / 8)
	return min(max(size, minTaskBytes), scaleBudget(remuxBytes, e.config.MemoryLimit))
}
