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
	"github.com/dimora/playhead/internal/stage"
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
func NewDeferredResult(table *sessions.Table, retryDelay time.Duration) *client.DemandResult {
	return &client.DemandResult{
		TTLSeconds: viewer.TTL.Seconds(), Windows: []client.WindowStatus{},
		Waiting: &client.Waiting{RetryAfterSeconds: retryDelay.Seconds()}, PrefersOtherGateway: table.PeersHaveCapacity.Load(),
	}
}

func (s *server) deferStatement(c *call, retryDelay time.Duration) error {
	c.retryDelay = retryDelay
	closeAfterResponse(c.writer, c.request)
	return c.writeJSON(NewDeferredResult(s.Sessions, retryDelay))
}

// requireStartedSession fails, or holds the call, while the gateway has no capacity for its session.
func (s *server) requireStartedSession(c *call) error {
	if c.session.Name == "" {
		return nil
	}
	defer c.trace.EnterStage(c.trace.EnterStage(stage.Admission))
	if err := s.waitForAdmission(c, func() time.Duration {
		retryDelay, _ := s.Sessions.StartSession(c.session)
		return retryDelay
	}); err != nil {
		return err
	}
	return s.Sessions.WaitForTurn(c.session, c.getContext)
}

// waitForAdmission fails unless admit returns no retry delay. It holds a stock player
// instead, because that may stop at the first refusal, and a request outside any session.
func (s *server) waitForAdmission(c *call, admit func() (retryDelay time.Duration)) error {
	for retryDelay := admit(); retryDelay > 0; retryDelay = admit() {
		if !c.isStockPlayer && c.session.Name != "" {
			return newWaitingError(retryDelay)
		}
		if err := s.Sessions.HoldWithoutDemand(func() error { return wait.Sleep(c.getContext(), retryDelay) }); err != nil {
			return cmp.Or(context.Cause(c.getContext()), err)
		}
	}
	return nil
}

// refuseWhileWaiting ends a held request once its session has waited maxHeldWait for a scheduler's
// admission, if it has stated demand, which keeps its position in the queue, or can return to the original.
func (s *server) refuseWhileWaiting(ctx context.Context, refuse context.CancelCauseFunc, session sessions.ID) {
	if ctx.Err() != nil {
		return
	}
	sessionWait, _ := s.Schedulers.GetSessionWait(session.ComputeHash())
	if sessionWait >= maxHeldWait {
		s.Sessions.UseViewer(session, func(now time.Duration, v *viewer.Viewer) {
			if v.HasStatement(now) || v.PlaysOnlyOriginal() {
				refuse(newWaitingError(sessions.ComputeRetryDelay(sessionWait, maxAdmissionRetryDelay)))
			}
		})
	}
	time.AfterFunc(max(maxHeldWait-sessionWait, waitCheckInterval), func() { s.refuseWhileWaiting(ctx, refuse, session) })
}
