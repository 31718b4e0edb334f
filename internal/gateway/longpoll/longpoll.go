// Package longpoll lets deploy/nginx.conf tell a held request from a silent gateway. nginx has one timeout for all of a
// response's header. So the gateway answers a held request with an internal redirect, and nginx repeats it as a poll.
// The handler runs once, through all polls, and its response goes to the poll that is then open.
package longpoll

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// pollHeader holds the proxy's ID of the request, and one "+" for each earlier poll.
	pollHeader = "Playhead-Poll"
	// pollLocation has a timeout of 1.3 s, and lastPollLocation one above that of every handler.
	pollLocation, lastPollLocation = "@playhead_poll", "@playhead_last_poll"
	// lastPollSuffix ends the pollHeader of lastPollLocation.
	lastPollSuffix = "+last"
	pollDuration   = 500 * time.Millisecond
	// maxPollCount leaves 2 of nginx's 10 internal redirects to its error pages.
	maxPollCount = 8
	// Before each poll, a subrequest waits for the response, with up to maxWaitCount requests. Its pollHeader has waitMarker, a
	// "+" for each of those, and longWaitSuffix in longWaitLocation, whose timeout is 2.1 s. Together they last over 90 s.
	waitLocation, longWaitLocation = "/playhead-wait", "/playhead-long-wait"
	waitMarker, longWaitSuffix     = "wait", "-long"
	maxWaitCount                   = 11
	// A request that has been held for longWaitAge is a look-ahead, or has long missed its deadline.
	longWaitDuration, longWaitAge = 1300 * time.Millisecond, 6 * time.Second
	// maxPollsPerSecond bounds the load that waiting viewers add to a saturated gateway.
	maxPollsPerSecond = 2000
	// resumeTimeout is the time after a redirect at which the client counts as disconnected.
	resumeTimeout = 2 * time.Second
	// maxBodyBytes is the proxy's client_max_body_size.
	maxBodyBytes = 64 << 10

	drainCheckInterval = 10 * time.Millisecond
)

// requestKey includes the credentials, so that an ID grants no access.
type requestKey struct{ id, method, uri, authorization string }

// Handler is safe for concurrent use.
type Handler struct {
	inner   http.Handler
	limiter *rate.Limiter
	// redirected maps a requestKey to its *redirect.
	redirected sync.Map
	// runningCount counts the exchanges whose handler has not returned.
	runningCount atomic.Int64
	isDraining   atomic.Bool
}

// WrapHandler returns a handler that serves the requests with pollHeader in polls, and passes others to inner unchanged.
func WrapHandler(inner http.Handler) *Handler {
	return &Handler{inner: inner, limiter: rate.NewLimiter(maxPollsPerSecond, maxPollsPerSecond)}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	value := request.Header.Get(pollHeader)
	if value == "" || request.ContentLength < 0 || request.ContentLength > maxBodyBytes {
		h.abortIfDraining()
		h.inner.ServeHTTP(writer, request)
		return
	}
	if request.ContentLength > 0 { // The handler can outlive the poll's body.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		request = request.WithContext(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	id, suffix, _ := strings.Cut(value, "+")
	key := requestKey{id, request.Method, request.RequestURI, request.Header.Get("Authorization")}
	if strings.HasPrefix(suffix, waitMarker) {
		writer.Header().Set("Cache-Control", "no-store")
		writer.WriteHeader(h.waitForResponse(request.Context(), key, suffix, writer.Header()))
		return
	}
	var current *exchange
	if resumed, isKnown := h.redirected.LoadAndDelete(key); isKnown {
		current = resumed.(*redirect).exchange
	} else {
		h.abortIfDraining()
		h.runningCount.Add(1)
		current = startExchange(h.inner, request, func() { h.runningCount.Add(-1) })
	}
	var timeout <-chan time.Time
	if !strings.HasSuffix(value, lastPollSuffix) {
		timeout = time.After(pollDuration)
	}
	if current.servePoll(poll{writer, request}, timeout) {
		return
	}
	h.awaitNextPoll(key, current)
	location := lastPollLocation
	if strings.Count(value, "+")+1 < maxPollCount && h.limiter.Allow() {
		location = pollLocation
	}
	setRedirect(writer.Header(), location)
	writer.WriteHeader(http.StatusServiceUnavailable)
}

// setRedirect makes nginx repeat the request at location. nginx would add a Cache-Control header to the response of that
// location, so "Vary: *" keeps the redirect out of other caches instead.
func setRedirect(header http.Header, location string) {
	header.Set("X-Accel-Redirect", location)
	header.Set("Vary", "*")
	header.Del("Cache-Control")
}

// waitForResponse returns the status for a subrequest: 204 if the poll should follow, and otherwise that of a redirect.
func (h *Handler) waitForResponse(ctx context.Context, key requestKey, suffix string, header http.Header) int {
	resumed, isKnown := h.redirected.LoadAndDelete(key)
	if !isKnown && key.method == http.MethodHead { // With its cache on, nginx sends the polls of a HEAD request as GET.
		key.method = http.MethodGet
		resumed, isKnown = h.redirected.LoadAndDelete(key)
	}
	if !isKnown {
		return http.StatusNoContent
	}
	current, duration, location := resumed.(*redirect).exchange, pollDuration, waitLocation
	if strings.HasSuffix(suffix, longWaitSuffix) {
		duration = longWaitDuration
	}
	select {
	case <-ctx.Done():
		current.cancel(context.Cause(ctx)) // If the cause is a drain, the next poll carries the refusal.
	case <-current.responding.Done():
	case <-time.After(duration):
	}
	h.awaitNextPoll(key, current)
	// Half of the limiter's burst is reserved for the polls of newer requests.
	if ctx.Err() != nil || current.responding.Err() != nil || strings.Count(suffix, "+") >= maxWaitCount ||
		h.limiter.Tokens() < maxPollsPerSecond/2 || !h.limiter.Allow() {
		return http.StatusNoContent
	}
	if time.Since(current.startTime) >= longWaitAge {
		location = longWaitLocation
	}
	setRedirect(header, location)
	return http.StatusServiceUnavailable
}

// DrainRequests waits until no request needs another poll, or ctx is done. From its call on, new requests lose their connection.
func (h *Handler) DrainRequests(ctx context.Context) {
	for h.isDraining.Store(true); h.runningCount.Load() > 0 && ctx.Err() == nil; {
		_ = wait.Sleep(ctx, drainCheckInterval)
	}
}

func (h *Handler) abortIfDraining() {
	if h.isDraining.Load() {
		panic(http.ErrAbortHandler)
	}
}

// redirect is the time between two polls. Its address keeps the timer of an earlier one from ending the exchange.
type redirect struct{ exchange *exchange }

func (h *Handler) awaitNextPoll(key requestKey, current *exchange) {
	pending := &redirect{current}
	if replaced, exists := h.redirected.Swap(key, pending); exists {
		replaced.(*redirect).exchange.abandonRequest()
	}
	time.AfterFunc(resumeTimeout, func() {
		if h.redirected.CompareAndDelete(key, pending) {
			current.abandonRequest()
		}
	})
}
