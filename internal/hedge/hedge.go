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
	// Each request earns creditPerRequest hedges, up to maxCredit, so a slow server gets at most a tenth more requests.
	creditPerRequest = 0.1
	maxCredit        = 8
)

// Policy holds the history of the requests to one server. The zero value is ready, and it is safe for concurrent use.
type Policy struct {
	mutex sync.Mutex
	// slowdown is the duration of a request over its expected duration.
	slowdown   average.Moving
	usedCredit float64
}

// Run calls attempt, and calls it again with isHedge while the first call is slow. Any success, or the failure of the
// first call, cancels the others. Run returns after all calls have. expected is positive.
func Run[Result any](
	ctx context.Context, policy *Policy, expected time.Duration, attempt func(ctx context.Context, isHedge bool) (Result, error),
) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, 1+maxHedgeCount)
	startAttempt := func(isHedge bool) {
		attempts.Go(func() {
			if result, err := attempt(ctx, isHedge); err == nil || !isHedge {
				outcomes <- outcome{result, err}
			}
		})
	}
	startTime := time.Now()
	startAttempt(false)
	for hedgeCount := 0; ; {
		select {
		case first := <-outcomes:
			if first.err == nil {
				policy.recordSuccess(float64(time.Since(startTime)) / float64(expected))
			}
			return first.result, first.err
		case <-time.After(policy.computeDelay(expected)):
			if hedgeCount < maxHedgeCount && policy.takeCredit() {
				hedgeCount++
				startAttempt(true)
			}
		}
	}
}

func (p *Policy) computeDelay(expected time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(delayRatio * max(p.slowdown.Mean, 1) * float64(expected))
}

func (p *Policy) takeCredit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedCredit+1 > maxCredit {
		return false
	}
	p.usedCredit++
	return true
}

func (p *Policy) recordSuccess(slowdown float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowdown.AddSample(slowdown, slowdownSpan)
	p.usedCredit = max(p.usedCredit-creditPerRequest, 0)
}
