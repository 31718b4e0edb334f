package sourcestate

import (
	"context"
	"sync"
	"time"
)

// loadProgress measures the silence of the source during one load, which can take many sequential requests.
type loadProgress struct {
	// done is closed when the load has ended.
	done      chan struct{}
	startedAt time.Time

	mutex       sync.Mutex
	silentSince time.Time
	// firstAnswerDelay is zero until the source has answered.
	firstAnswerDelay time.Duration
	isSuspended      bool
}

type progressKey struct{}

func newLoadProgress() *loadProgress {
	now := time.Now()
	return &loadProgress{done: make(chan struct{}), startedAt: now, silentSince: now}
}

func (p *loadProgress) recordAnswer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.silentSince = time.Now(); p.firstAnswerDelay == 0 {
		p.firstAnswerDelay = p.silentSince.Sub(p.startedAt)
	}
}

func (p *loadProgress) getFirstAnswerDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.firstAnswerDelay
}

func (p *loadProgress) getSilence() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSuspended {
		return 0
	}
	return time.Since(p.silentSince)
}

// suspendSilence lets the load of ctx wait for the store, under a timeout of its own, until resume is called.
func suspendSilence(ctx context.Context) (resume func()) {
	progress, isLoad := ctx.Value(progressKey{}).(*loadProgress)
	setSuspended := func(isSuspended bool) {
		if isLoad {
			progress.mutex.Lock()
			defer progress.mutex.Unlock()
			progress.isSuspended, progress.silentSince = isSuspended, time.Now()
		}
	}
	setSuspended(true)
	return func() { setSuspended(false) }
}

// waitWhileAnswered returns nil once done is closed, errSourceTimeout after a silence of timeout, and errLoadPending if ctx ends.
func (p *loadProgress) waitWhileAnswered(ctx context.Context, done <-chan struct{}, timeout time.Duration) error {
	for {
		select {
		case <-done:
			return nil
		case <-time.After(timeout - p.getSilence()):
			if p.getSilence() >= timeout {
				return errSourceTimeout
			}
		case <-ctx.Done():
			if p.getSilence() >= timeout {
				return errSourceTimeout
			}
			return errLoadPending
		}
	}
}
