package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// failoverTimeout and the 2 s between statements add up to less than the deadline of P4.
	failoverTimeout = 600 * time.Millisecond
	// slowDemandTimeout applies if no gateway may be faster, so that viewers do not circulate among saturated ones.
	slowDemandTimeout = viewer.RestateInterval
	// Delays before a retry, if the response names none.
	transientRetryDelay = 100 * time.Millisecond
	permanentRetryDelay = time.Second
)

// StateDemand implements viewer.Service.
func (r *replay) StateDemand(owner *viewer.Viewer) {
	session, titleIndex, track := r.getSession(owner), owner.Title.Index, owner.Track
	session.sequence++
	stated := &client.Demand{
		Title: owner.Title.ID, PositionSeconds: owner.Position.Seconds(), Rate: owner.Rate, Sequence: session.sequence,
	}
	r.startRequest(func() {
		title := r.waitForTitle(session.ctx, session, titleIndex)
		if title == nil {
			return
		}
		track := r.selectTrack(title, track)
		stated.Rendition = track.String()
		if session.isDeferred(stated) {
			return
		}
		exchange := Exchange{Method: http.MethodPut, Demand: stated}
		r.sendWithFailover(r.ctx, session, &exchange, func(ctx context.Context, gateway *client.Client) (err error) {
			exchange.DemandResult, err = gateway.PutDemand(ctx, session.id, *stated)
			session.wasDemandSlow.Store(time.Since(exchange.Start) >= failoverTimeout)
			return err
		})
		if session.updateWait(&exchange); exchange.Err != nil {
			return
		}
		r.results <- func() { r.recordDemandResult(title, trace.Stream{TitleIndex: titleIndex, Track: track}, &exchange) }
	})
}

func (r *replay) recordDemandResult(title *client.Title, stream trace.Stream, statement *Exchange) {
	for _, window := range statement.DemandResult.Windows {
		if window.Status == client.StatusBusy {
			r.recorder.BusyWindowCount++
		}
	}
	start, end := statement.Demand.PositionSeconds, statement.DemandResult.ReadyUntilSeconds
	if end <= start || stream.Track.IsCopied() {
		return
	}
	ready := segment.Range{
		Start: segment.ToIndex(trace.ConvertSeconds(start)), End: segment.CountSegments(trace.ConvertSeconds(end)),
	}
	r.recorder.ReportedReady.AddRange(stream, ready)
	if audio := findDefaultTrack(title.AudioTracks); audio != nil {
		stream.Track, _ = segment.ParseTrack(audio.Name)
		ready.End = min(ready.End, uint32(audio.SegmentCount))
		r.recorder.ReportedReady.AddRange(stream, ready)
	}
}

// CloseSession implements viewer.Service.
func (r *replay) CloseSession(owner *viewer.Viewer) {
	session := r.getSession(owner)
	r.sessions[owner.Index] = nil
	session.cancel()
	r.requests.Go(func() {
		r.closeSemaphore <- struct{}{}
		defer func() { <-r.closeSemaphore }()
		r.sendWithFailover(r.ctx, session, &Exchange{Method: http.MethodDelete},
			func(ctx context.Context, gateway *client.Client) error { return gateway.DeleteSession(ctx, session.id) })
	})
}

// sendUntilSuccess repeats a request that a gateway can hold, until it succeeds or ctx is done.
func (r *replay) sendUntilSuccess(
	ctx context.Context, session *session, exchange *Exchange, send func(context.Context, *client.Client) error,
) (wasRefused bool) {
	for exchange.Err = ctx.Err(); exchange.Err == nil; exchange.Err = ctx.Err() {
		// A title lookup must not wait: the statement that ends the wait needs its result.
		if exchange.Title != nil && session.waitForAdmission(ctx) {
			wasRefused = wasRefused || session.wasRefused.Load()
		}
		if r.sendWithFailover(ctx, session, exchange, send); exchange.Err == nil {
			break
		}
		wasRefused = wasRefused || isBusy(exchange.Err)
		if response, _ := errors.AsType[*client.Problem](exchange.Err); response != nil && response.IsWaiting && !r.Player.IsStock {
			session.startWait()
		} else {
			_ = wait.Sleep(ctx, computeRetryDelay(exchange.Err))
		}
	}
	return wasRefused
}

// sendWithFailover calls send on the session's gateway. After an exchange that
// needsFailover, it moves the session on and tries again, at most once for each
// gateway. exchange describes the last attempt.
func (r *replay) sendWithFailover(
	ctx context.Context, session *session, exchange *Exchange, send func(context.Context, *client.Client) error,
) {
	if r.Failover == FailoverClient {
		r.sendWithClient(ctx, session, exchange, send)
		return
	}
	for range r.Gateways.clients {
		route := session.getRoute()
		gateway := r.Gateways.getClient(route.gatewayIndex)
		attemptCtx, cancel := context.WithTimeout(ctx, r.chooseTimeout(session, exchange))
		stopWatchingRoute := context.AfterFunc(route.ctx, cancel)
		session.sendAttempt(attemptCtx, gateway, exchange, send)
		stopWatchingRoute()
		cancel()
		r.recordExchange(exchange)
		r.Balancer.recordExchange(route.gatewayIndex%len(r.Gateways.clients), exchange)
		if ctx.Err() != nil || !exchange.needsFailover() || len(r.Gateways.clients) == 1 {
			return
		}
		session.failOver(route, route.gatewayIndex+1)
	}
}

// sendAttempt calls send, and describes the outcome in exchange.
func (s *session) sendAttempt(
	ctx context.Context, gateway *client.Client, exchange *Exchange, send func(context.Context, *client.Client) error,
) {
	if s.getWaitEnd() != nil {
		ctx = context.WithValue(ctx, waitingKey{}, true)
	}
	exchange.GatewayURL, exchange.SessionID, exchange.Start = gateway.BaseURL, s.id, time.Now()
	exchange.Err = send(ctx, gateway)
	exchange.End = time.Now()
}

func (r *replay) chooseTimeout(session *session, exchange *Exchange) time.Duration {
	switch {
	case r.Balancer != nil && exchange.Method == http.MethodGet && exchange.Title == nil:
		return balancedLookupTimeout
	case exchange.Method != http.MethodPut && exchange.Method != http.MethodDelete:
		return HeldRequestTimeout
	case r.DemandTimeout > 0:
		return r.DemandTimeout
	case len(r.Gateways.clients) == 1 || session.wasDemandSlow.Load():
		return slowDemandTimeout
	}
	return failoverTimeout
}

func (r *replay) recordExchange(exchange *Exchange) {
	if isTitleLookup := exchange.Method == http.MethodGet && exchange.Title == nil; r.Observer != nil && !isTitleLookup {
		r.Observer(*exchange)
	}
	switch err := exchange.Err; {
	case err == nil || errors.Is(err, context.Canceled):
	case isViolation(err):
		r.results <- func() { r.recorder.AddViolation(err.Error()) }
	default:
		r.results <- func() { r.recorder.ErrorCounts[classifyError(err)]++ }
	}
}

func classifyError(err error) string {
	if response, isResponse := errors.AsType[*client.Problem](err); isResponse {
		return cmp.Or(response.Code, fmt.Sprintf("http_%d", response.Status))
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	}
	return "connection"
}

func computeRetryDelay(err error) time.Duration {
	response, isResponse := errors.AsType[*client.Problem](err)
	switch {
	case !isResponse:
		return transientRetryDelay
	case response.IsRetryable():
		return cmp.Or(response.RetryAfter, transientRetryDelay)
	default:
		return permanentRetryDelay
	}
}
