package storeview

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

// coldPeerTimeout bounds the time for which a read from the cold tier holds a permit of another gateway's peerQueue.
const coldPeerTimeout = 500 * time.Millisecond

// coldReads holds the reads from the cold tier. They have their own permits, so that a stalled tier delays no other read.
type coldReads struct {
	queue *ReadQueue
	// limiter keeps the titles whose packs stall out of queue, and so out of its delay.
	limiter *fairshare.Limiter[segment.TitleVersion]
	// hasSucceeded is the outcome of the latest read.
	hasSucceeded atomic.Bool

	mutex      sync.Mutex
	countByKey map[segment.Key]int
}

// titlePool is a ReadQueue as a fairshare.Pool.
type titlePool struct{ *ReadQueue }

func (p titlePool) Acquire(ctx context.Context, _ segment.TitleVersion, _ int64) error {
	return p.AcquirePermit(ctx)
}

func (p titlePool) Release(segment.TitleVersion, int64) { p.ReleasePermit() }

func (c *coldReads) initialize() {
	c.queue, c.countByKey = NewReadQueue(maxConcurrentReads), map[segment.Key]int{}
	c.limiter = fairshare.NewLimiter(titlePool{c.queue}, &fairshare.Stalls[segment.TitleVersion]{},
		fairshare.StallLimits{RetryWeight: maxConcurrentReads / 4, OverflowWeight: 8 * maxConcurrentReads})
}

// addReads adds difference to the number of queued and running reads of key, and returns the sum.
func (c *coldReads) addReads(key segment.Key, difference int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.countByKey[key] += difference; c.countByKey[key] == 0 {
		delete(c.countByKey, key)
	}
	return c.countByKey[key]
}

// getDelay is 0 while the reads fail: their backlog is then no overload, and refusing other viewers would not end it.
func (c *coldReads) getDelay() time.Duration {
	if !c.hasSucceeded.Load() {
		return 0
	}
	return c.queue.getDelay()
}

// limitPeerWait returns a context that ends with errNotShared if key waits for the cold tier after coldPeerTimeout.
func (c *coldReads) limitPeerWait(ctx context.Context, key segment.Key) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(coldPeerTimeout, func() {
		for c.addReads(key, 0) == 0 && wait.Sleep(ctx, coldPeerTimeout) == nil {
			continue
		}
		cancel(errNotShared)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// readPermit is the permit of one read of key from the store.
type readPermit struct {
	view *View
	key  segment.Key
	// With isCold the read has left View.readQueue. coldPermit is nil until it is granted.
	isCold     bool
	coldPermit *fairshare.Permit[segment.TitleVersion]
}

func (p *readPermit) moveToColdQueue(ctx context.Context) (err error) {
	cold := &p.view.coldReads
	cold.addReads(p.key, 1)
	p.view.readQueue.ReleasePermit()
	p.isCold = true
	p.coldPermit, err = cold.limiter.AcquirePermit(ctx, p.key.Title, 1, nil)
	return err
}

func (p *readPermit) finishRead(readErr error) {
	if !p.isCold {
		p.view.readQueue.ReleasePermit()
		return
	}
	p.view.coldReads.addReads(p.key, -1)
	if p.coldPermit != nil {
		p.view.coldReads.hasSucceeded.Store(readErr == nil)
		p.coldPermit.Release(readErr == nil)
	}
}
