package titles

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// reviewWaitTimeout bounds the time for which a review delays the viewers of a title.
	reviewWaitTimeout = 2 * time.Second
	// reviewTimeout is the time for which a review is demanded. It rebuilds every stored segment of an original.
	reviewTimeout = 15 * time.Minute
	// reviewRetryInterval is the time after which one that has failed is demanded again.
	reviewRetryInterval = time.Minute
	// reviewLifetime is the idle time after which a title whose review failed delays a viewer again.
	reviewLifetime = time.Hour
	maxReviewCount = 100_000
	// supersededEventDelay lets the store's event follow the failure that a scheduler reports.
	supersededEventDelay = 100 * time.Millisecond
)

// reviewAttempt is the latest demand for the review of a version.
type reviewAttempt struct {
	startedAt time.Time
	// released is closed when viewers no longer wait for the result.
	released <-chan struct{}
	// demand is done once the review is no longer demanded.
	demand context.Context
}

func newReviewCache() *otter.Cache[segment.TitleVersion, reviewAttempt] {
	return otter.Must(&otter.Options[segment.TitleVersion, reviewAttempt]{MaximumSize: maxReviewCount})
}

// WaitForReview has title, whose manifest is outdated, probed again. It waits only briefly, and only for the
// first attempt, so that ready segments play without a worker or the source. stateDemand demands the object at key.
func (r *Resolver) WaitForReview(
	ctx context.Context, title segment.TitleRef, stateDemand func(key segment.Key) (withdraw func()),
) {
	if title.Revision == "" || r.HasSourceFailed(title.ID) {
		return // The source is unreachable.
	}
	attempt, _ := r.reviews.Compute(title.TitleVersion, func(attempt reviewAttempt, _ bool) (reviewAttempt, otter.ComputeOp) {
		if time.Since(attempt.startedAt) < reviewRetryInterval || attempt.demand != nil && attempt.demand.Err() == nil {
			return attempt, otter.CancelOp
		}
		waiting, release := context.WithTimeout(r.lifetime, reviewWaitTimeout)
		if time.Since(attempt.startedAt) > reviewLifetime {
			attempt.released = waiting.Done()
		}
		demand, endDemand := context.WithTimeout(r.lifetime, reviewTimeout)
		attempt.startedAt, attempt.demand = time.Now(), demand
		go func() {
			defer endDemand()
			defer release()
			defer stateDemand(title.GetReviewKey())()
			r.fetchReview(demand, title)
		}()
		return attempt, otter.WriteOp
	})
	select {
	case <-attempt.released:
	case <-ctx.Done():
	}
}

func (r *Resolver) fetchReview(ctx context.Context, ref segment.TitleRef) {
	title := r.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	_, err := title.Fetch(ctx, ref.GetReviewKey(), func() error { return nil })
	if err != nil && !title.IsReady(segment.TrackSuperseded, 0) {
		_ = wait.Sleep(ctx, supersededEventDelay)
	}
}
