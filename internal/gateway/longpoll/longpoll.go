// Package longpoll lets deploy/nginx.conf tell a held request from a silent gateway. nginx has one timeout for all of a
// response's header. So the gateway answers a held request with an internal redirect, and nginx repeats it as a poll.
// The handler runs once, through all polls, and its response goes to the poll that is then open.
package longpoll

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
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
	// maxPollsPerSecond bounds the load that waiting viewers add to a saturated gateway.
	maxPollsPerSecond = 2000
	// resumeTimeout is the time after a redirect at which the client counts as disconnected.
	resumeTimeout = 2 * time.Second
	// maxBodyBytes is the proxy's client_max_body_size.
	maxBodyBytes = 64 << 10
)

// requestKey includes the credentials, so that an ID grants no access.
type requestKey struct{ id, method, uri, authorization string }

type pollHandler struct {
	inner   http.Handler
	limiter *rate.Limiter
	// redirected maps a requestKey to its *redirect.
	redirected sync.Map
}

// WrapHandler returns a handler that serves the requests with pollHeader in polls, and passes others to inner unchanged.
func WrapHandler(inner http.Handler) http.Handler {
	return &pollHandler{inner: inner, limiter: rate.NewLimiter(maxPollsPerSecond, maxPollsPerSecond)}
}

func (h *pollHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	value := request.Header.Get(pollHeader)
	if value == "" || request.ContentLength < 0 || request.ContentLength > maxBodyBytes {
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
	id, _, _ := strings.Cut(value, "+")
	key := requestKey{id, request.Method, request.RequestURI, request.Header.Get("Authorization")}
	var current *exchange
	if resumed, isKnown := h.redirected.LoadAndDelete(key); isKnown {
		current = resumed.(*redirect).exchange
	} else {
		current = startExchange(h.inner, request)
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
	writer.Header().Set("X-Accel-Redirect", location)
	writer.WriteHeader(http.StatusServiceUnavailable)
}

// redirect is the time between two polls. Its address keeps the timer of an earlier one from ending the exchange.
type redirect struct{ exchange *exchange }

func (h *pollHandler) awaitNextPoll(key requestKey, current *exchange) {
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
