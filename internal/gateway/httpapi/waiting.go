package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxHeldWait is the wait for admission through which requests stay held. Below capacity every wait is shorter.
	maxHeldWait       = 1500 * time.Millisecond
	waitCheckInterval = 500 * time.Millisecond
	// maxAdmissionRetryDelay bounds the time for which an admitted session has slots and does not play.
	maxAdmissionRetryDelay = 4 * time.Second
)

// waitingError refuses a request of a session that waits for capacity.
type waitingError struct{ retryDelay time.Duration }

func (waitingError) Error() string {
	return "the session waits for capacity: request segments when the response to its demand has no waiting.retry_after_s"
}

func newWaitingError(retryDelay time.Duration) error {
	return problem.Errorf(problem.Busy, "%w", waitingError{retryDelay: retryDelay})
}

// closeAfterResponse frees the connection of a waiting client. That of a proxy is shared with other clients.
func closeAfterResponse(writer http.ResponseWriter, request *http.Request) {
	if request.Header[proxyHeader] == nil {
		writer.Header().Set("Connection", "close")
	}
}

// NewDeferredResult returns the answer to a statement for which the gateway has no capacity.
// It needs no look-up of the title, which would cost more than the rest of the request.
func NewDeferredResult(retryDelay time.Duration) *client.DemandResult {
	return &client.DemandResult{
		TTLSeconds: viewer.TTL.Seconds(), Windows: []client.WindowStatus{},
		Waiting: &client.Waiting{RetryAfterSeconds: retryDelay.Seconds()},
	}
}

// requireStartedSession fails while the gateway has no capacity for the call's session.
// A stock player is held instead, because it may stop at the first refusal.
func (s *server) requireStartedSession(c *call) error {
	for c.session.Name != "" {
		retryDelay, isStarted := s.Sessions.StartSession(c.session)
		if isStarted {
			return s.Sessions.WaitForTurn(c.session, c.getContext)
		}
		if !c.isStockPlayer {
			return newWaitingError(retryDelay)
		}
		if err := s.Sessions.HoldWithoutDemand(func() error { return wait.Sleep(c.getContext(), retryDelay) }); err != nil {
			return cmp.Or(context.Cause(c.getContext()), err)
		}
	}
	return nil
}

// refuseWhileWaiting ends a held request once its session has waited maxHeldWait for a scheduler's
// admission, if the session has stated demand, which keeps its position in the queue.
func (s *server) refuseWhileWaiting(ctx context.Context, refuse context.CancelCauseFunc, session sessions.ID) {
	if ctx.Err() != nil {
		return
	}
	sessionWait, _ := s.Schedulers.GetSessionWait(session.ComputeHash())
	if sessionWait >= maxHeldWait {
		s.Sessions.UseViewer(session, func(now time.Duration, v *viewer.Viewer) {
			if v.HasStatement(now) {
				refuse(newWaitingError(sessions.ComputeRetryDelay(sessionWait, maxAdmissionRetryDelay)))
			}
		})
	}
	time.AfterFunc(max(maxHeldWait-sessionWait, waitCheckInterval), func() { s.refuseWhileWaiting(ctx, refuse, session) })
}
