// Package hedge sends further copies of a request that takes much longer than recent ones.
package hedge

import (
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/average"
)

const (
	// delayRatio is the hedge delay over the usual duration of a request.
	delayRatio   = 2.5
	slowdownSpan = 32
	// maxHedgeCount is above 1 because a hedge is as likely to stall or fail as any request.
	maxHedgeCount = 3
	// Each request earns creditPerRequest hedges, so a slow server gets at most a tenth more requests.
	creditPerRequest = 0.1
	// MaxCredit is the largest burst of hedges.
	MaxCredit = 8
)

// Policy holds the history of the requests to one server. The zero value is ready, and it is safe for concurrent use.
type Policy struct {
	// CreditPerSecond lets light traffic hedge every request. It suits servers that have few clients.
	CreditPerSecond float64

	mutex sync.Mutex
	// slowdown is the duration of a request over its expected duration.
	slowdown   average.Moving
	usedCredit float64
	refillTime time.Time
}

// Run calls attempt, and calls it again with isHedge while the first call is slow. Any success, or the failure of the
// first call, cancels the others. Run returns after all calls have. expected is positive.
func Run[Result any](
	ctx context.Context, policy *Policy, expected time.Duration, attempt func(ctx context.Context, isHedge bool) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		// mutex guards the next three variables.
		mutex      sync.Mutex
		timer      *time.Timer
		hedgeCount int
		isDecided  bool

		hedges    sync.WaitGroup
		result    Result
		resultErr error
	)
	startTime := time.Now()
	runAttempt := func(isHedge bool) {
		attempted, err := attempt(ctx, isHedge)
		mutex.Lock()
		defer mutex.Unlock()
		if isDecided || isHedge && err != nil {
			return
		} else if result, resultErr, isDecided = attempted, err, true; err == nil {
			policy.RecordSuccess(time.Since(startTime), expected)
		}
		timer.Stop()
		cancel()
	}
	mutex.Lock()
	timer = time.AfterFunc(policy.ComputeDelay(expected), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isDecided || hedgeCount == maxHedgeCount {
			return
		} else if policy.TakeCredit(1) > 0 {
			hedgeCount++
			hedges.Go(func() { runAttempt(true) })
		}
		timer.Reset(policy.ComputeDelay(expected))
	})
	mutex.Unlock()
	runAttempt(false) // A goroutine of its own would cost two switches and the growth of a stack.
	hedges.Wait()
	return result, resultErr
}

// ComputeDelay returns the time after which a request of the expected duration is hedged.
func (p *Policy) ComputeDelay(expected time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(delayRatio * max(p.slowdown.Mean, 1) * float64(expected))
}

// TakeCredit returns how many of hedgeCount hedges may be sent now.
func (p *Policy) TakeCredit(hedgeCount int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedCredit, p.refillTime = max(p.usedCredit-p.CreditPerSecond*time.Since(p.refillTime).Seconds(), 0), time.Now()
	hedgeCount = min(hedgeCount, int(MaxCredit-p.usedCredit))
	p.usedCredit += float64(hedgeCount)
	return hedgeCount
}

// RecordSuccess adds a request that took elapsed to the history.
func (p *Policy) RecordSuccess(elapsed, expected time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowdown.AddSample(float64(elapsed)/float64(expected), slowdownSpan)
	p.usedCredit = max(p.usedCredit-creditPerRequest, 0)
}
