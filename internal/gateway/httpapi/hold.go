package httpapi

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/gateway/coalesce"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

var errRequestTimeout = errors.New("the request could not be served")

// ErrNoScheduler fails the requests that need an encode, if another gateway may serve them.
var ErrNoScheduler = problem.Errorf(problem.Busy, "this gateway reaches no scheduler: try another gateway")

// ErrNoWorker fails the requests that need a remux, if another gateway may serve them.
var ErrNoWorker = problem.Errorf(problem.Busy, "this gateway reaches no worker: try another gateway")

// ErrNoSource replaces a failure of the source that another gateway does not have.
var ErrNoSource = problem.Errorf(problem.Busy, "this gateway cannot read the source: try another gateway")

// getContext starts the timer of the request timeout on first use: a cached segment needs none.
func (c *call) getContext() context.Context {
	if c.ctx == nil {
		ctx, cancel := context.WithCancelCause(storeview.WithFlow(stage.WithTrace(c.request.Context(), &c.trace), c.selectFlow()))
		c.timer = time.AfterFunc(c.getTimeout()-time.Since(c.startedAt), func() {
			cancel(problem.Errorf(problem.Busy, "%w within %s", errRequestTimeout, time.Since(c.startedAt).Round(100*time.Millisecond)))
		})
		stopWatching := context.AfterFunc(c.cluster, func() { cancel(ErrIsolated) })
		c.ctx, c.cancel = ctx, func(cause error) {
			c.timer.Stop()
			stopWatching()
			cancel(cause)
		}
	}
	return c.ctx
}

// selectFlow keeps playing viewers and proven readers apart from the new connections of their client.
// Those are ordered as they were accepted, because the handlers of a burst start in any order.
func (c *call) selectFlow() storeview.Flow {
	acceptedAt, hasSentBody := coalesce.DescribeConnection(c.request)
	if c.hasPlayed || hasSentBody {
		return storeview.Flow{ID: c.session.Client + 1, IsPlayback: c.hasPlayed}
	}
	return storeview.Flow{ID: c.session.Client, ArrivedAt: acceptedAt}
}

// useViewer calls use with the viewer of the call's session, if it has one, and adopts that viewer's request timeout.
func (s *server) useViewer(c *call, use func(now time.Duration, v *viewer.Viewer)) {
	if c.session.Name == "" {
		return
	}
	s.Sessions.UseViewer(c.session, func(now time.Duration, v *viewer.Viewer) {
		use(now, v)
		c.hasPlayed, c.isStockPlayer = v.HasPlayed(), v.IsStockPlayer()
		// A proxy takes a slow authorization for a failure of the gateway.
		if timeout := v.GetRequestTimeout(); timeout > max(c.timeout, viewer.RequestTimeout) && !c.isAuthorization() {
			if c.timeout = timeout; c.timer != nil {
				c.timer.Reset(timeout - time.Since(c.startedAt))
			}
		}
	})
}

// holdRequest makes the call demand for key and the extraCount segments after it, instead of what it waited for before.
func (s *server) holdRequest(c *call, title viewer.Title, key segment.Key, extraCount uint32) (err error) {
	if c.releaseDemand != nil {
		c.releaseDemand(sessions.Answered)
	}
	if c.releaseDemand, err = s.Sessions.HoldRequest(c.session, title, key, extraCount); err != nil {
		return err
	}
	schedulers := s.GetSchedulerLinkContext()
	if c.hasLastResort() {
		schedulers = s.GetSchedulerContext()
	}
	c.cancelAfter(schedulers, ErrNoScheduler)
	return nil
}

// cancelAfter ends the call with cause when contact, a result of Contacts, ends.
func (c *call) cancelAfter(contact context.Context, cause error) {
	ctx := c.getContext()
	cancel := c.cancel
	stopWatching := context.AfterFunc(contact, func() { cancel(cause) })
	context.AfterFunc(ctx, func() { stopWatching() })
}

// releaseHold ends the demand of a held request, unless a retry is likely to follow.
func (c *call) releaseHold() {
	switch {
	case c.releaseDemand == nil:
	case errors.Is(context.Cause(c.ctx), errRequestTimeout):
		c.releaseDemand(sessions.TimedOut)
	case c.request.Context().Err() != nil:
		c.releaseDemand(sessions.Disconnected)
	default:
		c.releaseDemand(sessions.Answered)
	}
	c.releaseDemand = nil
}

func (c *call) releaseResources() {
	if c.ctx != nil {
		c.releaseHold()
		c.cancel(nil)
	}
}
