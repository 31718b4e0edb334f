package health

import (
	"sync"
	"time"

	"github.com/dimora/playhead/internal/histogram"
)

// waitRetentionSeconds equals the period that the schedulers' waits cover.
const waitRetentionSeconds = 30

// RecentWaits holds the waits of the last 30 s. The zero value is ready, and safe for concurrent use.
type RecentWaits struct {
	mutex   sync.Mutex
	buckets [waitRetentionSeconds]waitBucket
}

type waitBucket struct {
	unixSeconds int64
	waits       histogram.Histogram
}

// AddWait records a wait that has just ended.
func (r *RecentWaits) AddWait(wait time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now().Unix()
	bucket := &r.buckets[now%waitRetentionSeconds]
	if bucket.unixSeconds != now {
		*bucket = waitBucket{unixSeconds: now}
	}
	bucket.waits.AddRounded(wait)
}

// MergeWaits returns the distribution of the waits.
func (r *RecentWaits) MergeWaits() (waits histogram.Histogram) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, bucket := range r.buckets {
		if time.Now().Unix()-bucket.unixSeconds < waitRetentionSeconds {
			waits.Merge(bucket.waits)
		}
	}
	return waits
}
