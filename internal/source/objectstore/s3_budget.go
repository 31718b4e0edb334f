package objectstore

import (
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// A refusal costs one token, and a success returns tokensPerSuccess. So retries continue while up to a fifth of the
	// requests are refused. Beyond that, they add at most tokensPerSecond to the request rate. See journal/s3-client.md.
	maxRetryTokens   = 32
	tokensPerSuccess = 0.25
	tokensPerSecond  = 1
	// backgroundPollInterval is the period in which a paused background read checks the budget.
	backgroundPollInterval = 250 * time.Millisecond
)

// Throttler is a Store whose server can ask for fewer requests.
type Throttler interface {
	// WaitForHeadroom returns once the server refuses few requests, or fails when ctx ends.
	WaitForHeadroom(ctx context.Context) error
	// HasHeadroom reports whether WaitForHeadroom would return at once.
	HasHeadroom() bool
}

// retryBudget is shared by all reads of one bucket. The zero value is full.
type retryBudget struct {
	mutex      sync.Mutex
	usedTokens float64
	updateTime time.Time
}

// addTokens changes the budget by count, and returns the number of tokens before that.
func (b *retryBudget) addTokens(count float64) (available float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	usedTokens := max(b.usedTokens-tokensPerSecond*time.Since(b.updateTime).Seconds(), 0)
	b.usedTokens, b.updateTime = min(max(usedTokens-count, 0), maxRetryTokens), time.Now()
	return maxRetryTokens - usedTokens
}

// HasHeadroom implements Throttler.
func (s *s3Store) HasHeadroom() bool { return s.budget.addTokens(0) >= maxRetryTokens/2 }

// WaitForHeadroom implements Throttler. Background reads pause while half of the budget is left for the others.
func (s *s3Store) WaitForHeadroom(ctx context.Context) error {
	for !s.HasHeadroom() {
		if err := wait.Sleep(ctx, backgroundPollInterval); err != nil {
			return err
		}
	}
	return nil
}
