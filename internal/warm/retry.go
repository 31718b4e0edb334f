package warm

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/wait"
)

// retryTimeout is how long failing requests are retried. It outlasts the restart of a gateway.
const retryTimeout = time.Minute

// retryPolicy follows the results of one repeated request.
type retryPolicy struct{ firstFailureAt time.Time }

// shouldRetry allows a busy cluster any time, as for an encode, and other retryable errors retryTimeout.
func (p *retryPolicy) shouldRetry(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Problem](err)
	if err == nil || isRefusal && refusal.Code == string(problem.Busy) && !refusal.IsIsolated {
		p.firstFailureAt = time.Time{}
		return err != nil
	}
	if p.firstFailureAt.IsZero() {
		p.firstFailureAt = time.Now()
	}
	return isRetryable(err) && time.Since(p.firstFailureAt) <= retryTimeout
}

func isRetryable(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return !isProblem || problem.IsRetryable()
}

// retryingClient adds look-ups that follow retryPolicy. A gateway that has never answered is not retried: its URL may be wrong.
type retryingClient struct {
	*client.Client
	// onRetry can be nil.
	onRetry     func(error)
	hasAnswered atomic.Bool
}

func (c *retryingClient) getTitle(ctx context.Context, id string) (*client.Title, error) {
	return retryCall(ctx, c, func() (*client.Title, error) { return c.GetTitle(ctx, id) })
}

func (c *retryingClient) listTitles(ctx context.Context, options client.ListOptions) (*client.TitleList, error) {
	return retryCall(ctx, c, func() (*client.TitleList, error) { return c.ListTitles(ctx, options) })
}

func retryCall[Result any](ctx context.Context, c *retryingClient, call func() (Result, error)) (Result, error) {
	for policy := (retryPolicy{}); ; {
		result, err := call()
		if _, isRefusal := errors.AsType[*client.Problem](err); err == nil || isRefusal {
			c.hasAnswered.Store(true)
		}
		if !c.hasAnswered.Load() || !policy.shouldRetry(err) || wait.Sleep(ctx, restateInterval) != nil {
			return result, err
		}
		if c.onRetry != nil {
			c.onRetry(err)
		}
	}
}
