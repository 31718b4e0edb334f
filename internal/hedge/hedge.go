// Package hedge sends a second copy of a request that takes much longer than recent ones.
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

// Run calls attempt, and calls it again with isHedge if the first call is slow. The first success cancels the other call.
// Run returns after both calls have, with the first call's error if neither succeeds. expected is positive.
func Run[Result any](
	ctx context.Context, policy *Policy, expected time.Duration, attempt func(ctx context.Context, isHedge bool) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedgeResult *Result
	startTime, hedgeDone := time.Now(), make(chan struct{})
	timer := time.AfterFunc(policy.computeDelay(expected), func() {
		defer close(hedgeDone)
		if !policy.takeCredit() {
			return
		}
		if result, err := attempt(ctx, true); err == nil {
			hedgeResult = &result
			cancel()
		}
	})
	result, err := attempt(ctx, false)
	if err == nil {
		cancel()
	}
	if !timer.Stop() {
		if <-hedgeDone; err != nil && hedgeResult != nil {
			result, err = *hedgeResult, nil
		}
	}
	if err == nil {
		policy.recordSuccess(float64(time.Since(startTime)) / float64(expected))
	}
	return result, err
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
