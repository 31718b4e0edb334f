package health

import (
	"sync"
	"time"

	"github.com/dimora/playhead/internal/histogram"
)

// waitRetentionSeconds equals the period that the schedulers' waits cover.
const waitRetentionSeconds = 30

// RecentFigures holds the figures of the last 30 s. The zero value is ready, and safe for concurrent use.
type RecentFigures struct {
	mutex   sync.Mutex
	buckets [waitRetentionSeconds]figureBucket
}

type figureBucket struct {
	unixSeconds int64
	histogram.Figures
}

// AddRemuxWait records a wait for a copied segment that has just ended.
func (r *RecentFigures) AddRemuxWait(wait time.Duration) {
	r.updateFigures(func(figures *histogram.Figures) { figures.RemuxWaits.AddRounded(wait) })
}

func (r *RecentFigures) updateFigures(update func(*histogram.Figures)) {
	now := time.Now().Unix()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bucket := &r.buckets[now%waitRetentionSeconds]
	if bucket.unixSeconds != now {
		*bucket = figureBucket{unixSeconds: now}
	}
	update(&bucket.Figures)
}

// MergeFigures returns the sum of the figures.
func (r *RecentFigures) MergeFigures() (figures histogram.Figures) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, bucket := range r.buckets {
		if time.Now().Unix()-bucket.unixSeconds < waitRetentionSeconds {
			figures.Merge(bucket.Figures)
		}
	}
	return figures
}
