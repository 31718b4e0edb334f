package longpoll

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"runtime/debug"
	"time"
)

type exchangeKey struct{}

// poll is one request of the proxy.
type poll struct {
	writer  http.ResponseWriter
	request *http.Request
}

// exchange is one run of a handler, and its http.ResponseWriter.
type exchange struct {
	startTime time.Time
	cancel    context.CancelCauseFunc
	// responding ends once the handler needs a poll, or has ended.
	responding     context.Context
	markResponding context.CancelFunc
	// polls passes the open poll to the handler. It is closed if none will follow.
	polls chan poll
	// ended receives the value of the handler's panic, or nil.
	ended chan any

	// Only the handler uses header and selected, which is zero until the response starts.
	header   http.Header
	selected poll
}

func startExchange(handler http.Handler, request *http.Request, onEnd func()) *exchange {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(request.Context()))
	e := &exchange{cancel: cancel, polls: make(chan poll), ended: make(chan any, 1), header: http.Header{}}
	e.startTime = time.Now()
	e.responding, e.markResponding = context.WithCancel(context.Background())
	request = request.Clone(context.WithValue(ctx, exchangeKey{}, e))
	go func() {
		defer func() {
			cause := recover()
			if cause != nil && cause != any(http.ErrAbortHandler) {
				cause = fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
			cancel(nil)
			e.markResponding()
			onEnd()
			e.ended <- cause
		}()
		handler.ServeHTTP(e, request)
		e.selectPoll()
	}()
	return e
}

// servePoll reports whether open has carried the response. Otherwise timeout has come first.
func (e *exchange) servePoll(open poll, timeout <-chan time.Time) bool {
	for cancelled, polls := open.request.Context().Done(), e.polls; ; {
		select {
		case polls <- open:
			polls, timeout = nil, nil
		case <-cancelled:
			e.cancel(context.Cause(open.request.Context()))
			cancelled, timeout = nil, nil
		case <-timeout:
			return false
		case cause := <-e.ended:
			if cause != nil {
				panic(cause)
			}
			return true
		}
	}
}

// abandonRequest ends the handler as a disconnection does. No poll may be open or follow.
func (e *exchange) abandonRequest() {
	e.cancel(nil)
	close(e.polls)
}

// selectPoll waits for the poll that carries the response.
func (e *exchange) selectPoll() poll {
	if e.selected.writer == nil {
		e.markResponding()
		if e.selected = <-e.polls; e.selected.writer == nil {
			panic(http.ErrAbortHandler)
		}
		maps.Copy(e.selected.writer.Header(), e.header)
		e.header = e.selected.writer.Header()
	}
	return e.selected
}

// StartResponse returns the request on whose connection the response to request is sent. The handler must then write
// without delay, and not use an earlier result of Header.
func StartResponse(request *http.Request) *http.Request {
	if e, isPolled := request.Context().Value(exchangeKey{}).(*exchange); isPolled {
		return e.selectPoll().request
	}
	return request
}

func (e *exchange) Header() http.Header { return e.header }

func (e *exchange) WriteHeader(status int) { e.selectPoll().writer.WriteHeader(status) }

func (e *exchange) Write(data []byte) (int, error) { return e.selectPoll().writer.Write(data) }

// Unwrap supports http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.selectPoll().writer }
