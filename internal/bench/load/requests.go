package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// DefaultDemandTimeout is long enough that a brief delay does not move all viewers of a gateway at once.
	DefaultDemandTimeout = viewer.RestateInterval
	// Delays before a retry, if the response names none.
	transientRetryDelay = 100 * time.Millisecond
	permanentRetryDelay = time.Second
)

// ErrWrongContent means that a segment has the right digest, but the wrong header or filler.
var ErrWrongContent = errors.New("wrong segment content")

var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// StateDemand implements viewer.Service.
func (r *replay) StateDemand(owner *viewer.Viewer) {
	session := r.getSession(owner)
	session.sequence++
	stated := &client.Demand{
		Title: owner.Title.ID, Rendition: owner.Track.String(),
		PositionSeconds: owner.Position.Seconds(), Rate: owner.Rate, Sequence: session.sequence,
	}
	r.startRequest(func() {
		exchange := Exchange{Method: http.MethodPut, Demand: stated}
		r.sendWithFailover(r.ctx, session, r.DemandTimeout, &exchange, func(ctx context.Context, gateway *client.Client) (err error) {
			exchange.DemandResult, err = gateway.PutDemand(ctx, session.id, *stated)
			return err
		})
		if exchange.Err != nil {
			return
		}
		for _, window := range exchange.DemandResult.Windows {
			if window.Status == client.StatusBusy {
				r.results <- func() { r.recorder.BusyWindowCount++ }
			}
		}
	})
}

// CloseSession implements viewer.Service.
func (r *replay) CloseSession(owner *viewer.Viewer) {
	session := r.getSession(owner)
	r.sessions[owner.Index] = nil
	r.requests.Go(func() {
		r.closeSemaphore <- struct{}{}
		defer func() { <-r.closeSemaphore }()
		r.sendWithFailover(r.ctx, session, r.DemandTimeout, &Exchange{Method: http.MethodDelete},
			func(ctx context.Context, gateway *client.Client) error { return gateway.DeleteSession(ctx, session.id) })
	})
}

// StartFetch implements viewer.Service.
func (r *replay) StartFetch(fetch *viewer.Fetch) {
	session, id := r.getSession(fetch.Viewer), fetch.Segment
	ctx, cancel := context.WithCancel(r.ctx)
	session.fetchCancels[fetch] = cancel
	request := client.SegmentRequest{
		URL: findRendition(r.titles[id.TitleIndex], id.Track).FormatSegmentURL(int(id.Index)), SessionID: session.id,
	}
	if r.Player.HasCMCD {
		request.CMCD = fetch.Viewer.FormatCMCD()
	}
	r.startRequest(func() {
		defer cancel()
		if received, isReceived := r.fetchSegment(ctx, session, id, request); isReceived {
			r.results <- func() {
				delete(session.fetchCancels, fetch)
				r.recorder.AddVersion(r.Trace, id, binary.BigEndian.Uint32(received.Digest[:]))
				r.population.Deliver(fetch, received.WasCold)
			}
		}
	})
}

// CancelFetch implements viewer.Service.
func (r *replay) CancelFetch(fetch *viewer.Fetch) {
	session := r.getSession(fetch.Viewer)
	session.fetchCancels[fetch]()
	delete(session.fetchCancels, fetch)
}

// fetchSegment retries until it has a verified segment, which it returns without its data, or until ctx is done.
func (r *replay) fetchSegment(
	ctx context.Context, session *session, id trace.SegmentID, request client.SegmentRequest,
) (received client.Segment, isReceived bool) {
	buffer := bodyBuffers.Get().(*[]byte)
	defer bodyBuffers.Put(buffer)
	request.Buffer = *buffer
	exchange := Exchange{
		Method: http.MethodGet, Title: r.titles[id.TitleIndex], SegmentID: id, FirstStart: time.Now(), IsStock: r.Player.IsStock,
	}
	for wasRefused := false; ctx.Err() == nil; {
		r.sendWithFailover(ctx, session, HeldRequestTimeout, &exchange, func(ctx context.Context, gateway *client.Client) (err error) {
			if exchange.Segment, err = gateway.GetSegment(ctx, request); err != nil {
				return err
			}
			return VerifyContent(r.Trace.Titles[id.TitleIndex].ID, id.Track.String(), id.Index, exchange.Segment.Data)
		})
		if exchange.Err == nil {
			*buffer = exchange.Segment.Data
			return client.Segment{Digest: exchange.Segment.Digest, WasCold: exchange.Segment.WasCold || wasRefused}, true
		}
		wasRefused = wasRefused || isBusy(exchange.Err)
		_ = wait.Sleep(ctx, computeRetryDelay(exchange.Err))
	}
	return client.Segment{}, false
}

// sendWithFailover calls send on the session's gateway. After an exchange that
// needsFailover, it moves the session on and tries again, at most once for each
// gateway. exchange describes the last attempt.
func (r *replay) sendWithFailover(
	ctx context.Context, session *session, timeout time.Duration, exchange *Exchange,
	send func(context.Context, *client.Client) error,
) {
	for range r.Gateways.clients {
		route := session.getRoute()
		gateway := r.Gateways.getClient(route.gatewayIndex)
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		stopWatchingRoute := context.AfterFunc(route.ctx, cancel)
		exchange.GatewayURL, exchange.SessionID, exchange.Start = gateway.BaseURL, session.id, time.Now()
		exchange.Err = send(attemptCtx, gateway)
		exchange.End = time.Now()
		stopWatchingRoute()
		cancel()
		r.recordExchange(exchange)
		if ctx.Err() != nil || !exchange.needsFailover() || len(r.Gateways.clients) == 1 {
			return
		}
		session.failOver(route)
	}
}

func (r *replay) recordExchange(exchange *Exchange) {
	if r.Observer != nil {
		r.Observer(*exchange)
	}
	switch err := exchange.Err; {
	case err == nil || errors.Is(err, context.Canceled):
	case errors.Is(err, client.ErrDigestMismatch) || errors.Is(err, ErrWrongContent):
		r.results <- func() { r.recorder.AddViolation(err.Error()) }
	default:
		r.results <- func() { r.recorder.ErrorCounts[classifyError(err)]++ }
	}
}

// VerifyContent checks the header and the filler of a synthetic segment. Real video has neither.
func VerifyContent(titleID, trackName string, index uint32, body []byte) error {
	number, err := fake.ParseTitleID(titleID)
	if isSynthetic := err == nil; !isSynthetic {
		return nil
	}
	track, trackErr := segment.ParseTrack(trackName)
	header, headerErr := fake.ParseHeader(body)
	if err := cmp.Or(trackErr, headerErr); err != nil {
		return fmt.Errorf("%w: %s/%s/%d: %w", ErrWrongContent, titleID, trackName, index, err)
	}
	if expected := fake.NewHeader(number, track, index, header.Attempt); header != expected {
		return fmt.Errorf("%w: header is %+v, expected %+v", ErrWrongContent, header, expected)
	}
	if expected, err := fake.BuildBody(header, len(body)); err != nil || !bytes.Equal(body, expected) {
		return fmt.Errorf("%w: the filler does not derive from header %+v", ErrWrongContent, header)
	}
	return nil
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
