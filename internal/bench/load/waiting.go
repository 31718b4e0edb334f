package load

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/viewer"
)

// maxTimeoutBackoff is the longest pause of a waiting session after a statement that got no answer.
const maxTimeoutBackoff = 4 * time.Second

// waitingKey marks the context of a request of a waiting session.
type waitingKey struct{}

// connectionPools keeps waiting sessions from using up the connections of playing ones, which real viewers cannot do.
type connectionPools struct{ playing, waiting *http.Transport }

func (p connectionPools) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Context().Value(waitingKey{}) != nil {
		return p.waiting.RoundTrip(request)
	}
	return p.playing.RoundTrip(request)
}

func (p connectionPools) CloseIdleConnections() {
	p.playing.CloseIdleConnections()
	p.waiting.CloseIdleConnections()
}

// startWait holds back the session's segment requests until the result of a statement ends the wait.
func (s *session) startWait() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startWaitLocked()
}

func (s *session) startWaitLocked() {
	if s.wasRefused.Store(true); s.waitEnd == nil {
		s.waitEnd = make(chan struct{})
	}
}

// updateWait starts, prolongs or ends the wait according to the outcome of a statement.
func (s *session) updateWait(statement *Exchange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var retryDelay time.Duration
	switch {
	case statement.Err == nil && statement.DemandResult.IsStale:
		return
	case statement.Err == nil:
		retryDelay, s.timeoutBackoff = statement.DemandResult.Waiting.GetRetryDelay(), 0
	case s.waitEnd != nil && errors.Is(statement.Err, context.DeadlineExceeded):
		s.timeoutBackoff = min(max(2*s.timeoutBackoff, viewer.RestateInterval), maxTimeoutBackoff)
		retryDelay = s.timeoutBackoff
	}
	s.deferredDemand, s.restateAt = *statement.Demand, time.Now().Add(retryDelay)
	if retryDelay > 0 {
		s.startWaitLocked()
	} else if s.waitEnd != nil {
		close(s.waitEnd)
		s.waitEnd = nil
	}
}

// isDeferred reports whether stated is unchanged, and a later restatement is nearer to the time that the gateway has named.
func (s *session) isDeferred(stated *client.Demand) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deferred := &s.deferredDemand
	return time.Until(s.restateAt) > viewer.RestateInterval/2 && stated.Title == deferred.Title &&
		stated.Rendition == deferred.Rendition && stated.PositionSeconds == deferred.PositionSeconds && stated.Rate == deferred.Rate
}

func (s *session) getWaitEnd() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waitEnd
}

// waitForAdmission returns once the session does not wait, or ctx is done.
func (s *session) waitForAdmission(ctx context.Context) (hasWaited bool) {
	waitEnd := s.getWaitEnd()
	if waitEnd != nil {
		select {
		case <-waitEnd:
		case <-ctx.Done():
		}
	}
	return waitEnd != nil
}
