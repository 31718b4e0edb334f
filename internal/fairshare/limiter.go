package fairshare

import (
	"context"
	"sync"
	"time"
)

// overflowPollInterval applies to a stalled holder while the overflow is full.
const overflowPollInterval = 250 * time.Millisecond

// Pool bounds a resource, as Semaphore does.
type Pool[Key comparable] interface {
	Acquire(ctx context.Context, key Key, weight int64) error
	Release(key Key, weight int64)
}

// StallLimits is the weight that all stalled keys together may hold in addition to the shared pool.
type StallLimits struct {
	// RetryWeight is the capacity of the pool in which the requests of stalled keys start.
	RetryWeight int64
	// OverflowWeight bounds the holders that have stalled and left their pool. Retries get at most half of it.
	OverflowWeight int64
}

// Limiter keeps stalled keys out of a shared pool. A holder that stalls marks its key and moves to the overflow.
// Further requests of that key use a separate pool, until one is answered. It is safe for concurrent use.
type Limiter[Key comparable] struct {
	shared, retries Pool[Key]
	stalls          *Stalls[Key]
	limits          StallLimits

	// mutex also guards the fields of each Permit.
	mutex          sync.Mutex
	overflowWeight int64
}

// NewLimiter returns a limiter of shared. The limiters of one backend can have the same stalls.
func NewLimiter[Key comparable](shared Pool[Key], stalls *Stalls[Key], limits StallLimits) *Limiter[Key] {
	limits.RetryWeight = max(limits.RetryWeight, 1)
	return &Limiter[Key]{shared: shared, retries: NewSemaphore[Key](limits.RetryWeight), stalls: stalls, limits: limits}
}

// Permit is a result of AcquirePermit.
type Permit[Key comparable] struct {
	limiter     *Limiter[Key]
	key         Key
	weight      int64
	grantedAt   time.Time
	getWaitTime func() time.Duration
	// timer is nil after Release.
	timer        *time.Timer
	isInOverflow bool
	// isRetry means that the key was stalled when the permit was granted.
	isRetry bool
}

// AcquirePermit waits until key holds weight. Unless it fails, the caller must call Permit.Release.
// getWaitTime bounds the duration of the holder's current wait for the backend. If it is nil, the holder does nothing else.
func (l *Limiter[Key]) AcquirePermit(
	ctx context.Context, key Key, weight int64, getWaitTime func() time.Duration,
) (*Permit[Key], error) {
	permit := &Permit[Key]{limiter: l, key: key, weight: weight, getWaitTime: getWaitTime}
	if err := permit.enterPool(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	permit.grantedAt, permit.timer = time.Now(), time.AfterFunc(minStallTime, permit.checkStall)
	return permit, nil
}

// enterPool changes the queue if the key stalls or is answered meanwhile, but returns to the shared one at most once.
func (p *Permit[Key]) enterPool(ctx context.Context) error {
	l := p.limiter
	marked := l.stalls.findWait(p.key)
	if marked == nil {
		if err := l.shared.Acquire(ctx, p.key, p.weight); err != nil {
			return err
		} else if marked = l.stalls.findWait(p.key); marked == nil {
			return nil
		}
		l.shared.Release(p.key, p.weight)
	}
	retryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(marked.lifetime, cancel)()
	err := l.retries.Acquire(retryContext, p.key, min(p.weight, l.limits.RetryWeight))
	if p.isRetry = err == nil; p.isRetry || ctx.Err() != nil {
		return err
	}
	return l.shared.Acquire(ctx, p.key, p.weight)
}

func (p *Permit[Key]) leavePool() {
	if l := p.limiter; p.isRetry {
		l.retries.Release(p.key, min(p.weight, l.limits.RetryWeight))
	} else {
		l.shared.Release(p.key, p.weight)
	}
}

func (p *Permit[Key]) checkStall() {
	l := p.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p.timer == nil {
		return
	}
	waitTime, maxWeight := time.Since(p.grantedAt), l.limits.OverflowWeight
	if p.getWaitTime != nil {
		waitTime = min(waitTime, p.getWaitTime())
	}
	if remaining := l.stalls.ComputeStallTime() - waitTime; remaining > 0 {
		p.timer.Reset(min(remaining, minStallTime))
		return
	}
	if l.stalls.RecordWait(p.key); p.isRetry {
		maxWeight /= 2
	}
	if p.isInOverflow = l.overflowWeight+p.weight <= maxWeight; p.isInOverflow {
		l.overflowWeight += p.weight
		p.leavePool()
	} else {
		p.timer.Reset(overflowPollInterval)
	}
}

// Release ends the permit. isAnswered means that the backend has delivered what the holder needed.
func (p *Permit[Key]) Release(isAnswered bool) {
	l := p.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	p.timer.Stop()
	if p.timer = nil; isAnswered {
		l.stalls.RecordAnswer(p.key, time.Since(p.grantedAt))
	}
	if p.isInOverflow {
		l.overflowWeight -= p.weight
	} else {
		p.leavePool()
	}
}
