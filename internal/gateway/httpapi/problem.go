package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
)

// Codes that originate in the gateway.
const (
	codeInvalidRequest      problem.Code = "invalid_request"
	codeInvalidDemand       problem.Code = "invalid_demand"
	codeUnauthorized        problem.Code = "unauthorized"
	codeTokenExpired        problem.Code = "token_expired"
	codeForbidden           problem.Code = "forbidden"
	codeNotFound            problem.Code = "not_found"
	codeTrackNotFound       problem.Code = "track_not_found"
	codeSegmentNotFound     problem.Code = "segment_not_found"
	codeJobNotFound         problem.Code = "job_not_found"
	codeMethodNotAllowed    problem.Code = "method_not_allowed"
	codePreconditionFailed  problem.Code = "precondition_failed"
	codeRequestTooLarge     problem.Code = "request_too_large"
	codeRangeNotSatisfiable problem.Code = "range_not_satisfiable"
)

// statusByCode gives a 5xx status exactly to the retryable codes, because players retry only those.
var statusByCode = map[problem.Code]int{
	codeInvalidRequest:        http.StatusBadRequest,
	codeInvalidDemand:         http.StatusBadRequest,
	codeUnauthorized:          http.StatusUnauthorized,
	codeTokenExpired:          http.StatusUnauthorized,
	codeForbidden:             http.StatusForbidden,
	codeNotFound:              http.StatusNotFound,
	problem.TitleNotFound:     http.StatusNotFound,
	codeTrackNotFound:         http.StatusNotFound,
	codeSegmentNotFound:       http.StatusNotFound,
	codeJobNotFound:           http.StatusNotFound,
	codeMethodNotAllowed:      http.StatusMethodNotAllowed,
	problem.VersionGone:       http.StatusGone,
	codePreconditionFailed:    http.StatusPreconditionFailed,
	codeRequestTooLarge:       http.StatusRequestEntityTooLarge,
	codeRangeNotSatisfiable:   http.StatusRequestedRangeNotSatisfiable,
	problem.WrongKey:          http.StatusUnprocessableEntity,
	problem.SourceDamaged:     http.StatusUnprocessableEntity,
	problem.UnsupportedMedia:  http.StatusUnprocessableEntity,
	problem.SourceArchived:    http.StatusUnprocessableEntity,
	problem.Internal:          http.StatusInternalServerError,
	problem.SourceUnavailable: http.StatusBadGateway,
	problem.Busy:              http.StatusServiceUnavailable,
	problem.StoreFull:         http.StatusInsufficientStorage,
}

// isPartialIsolation reports whether err means that the gateway lacks something that ready segments do not need.
func isPartialIsolation(err error) bool {
	return errors.Is(err, ErrNoScheduler) || errors.Is(err, ErrNoWorker) || errors.Is(err, ErrNoSource)
}

// findCause returns the reason for a retryable err, which a component that was only cancelled cannot know.
func (c *call) findCause(err error) error {
	_, isPublic := errors.AsType[*problem.Error](err)
	switch {
	case isPublic && statusByCode[problem.GetCode(err)] < http.StatusInternalServerError:
	case isPartialIsolation(err):
	case c.cluster.Err() != nil || errors.Is(err, storeview.ErrCutOff):
		return ErrIsolated
	case !isPublic && c.ctx != nil && problem.GetCode(context.Cause(c.ctx)) == problem.Busy:
		return context.Cause(c.ctx)
	}
	return err
}

func (s *server) writeProblem(writer http.ResponseWriter, request *http.Request, err error) {
	if errors.Is(context.Cause(request.Context()), context.Canceled) {
		// The client has closed its side. An empty 200 response would read as a valid segment.
		panic(http.ErrAbortHandler)
	}
	if sourcestate.IsSourceFailure(err) && s.GetSourceLinkContext().Err() != nil {
		err = ErrNoSource
	}
	code, detail := problem.GetCode(err), err.Error()
	if _, isPublic := errors.AsType[*problem.Error](err); !isPublic || statusByCode[code] == 0 {
		s.Logger.Error("request failed", "path", request.URL.Path, "error", err)
		code, detail = problem.Internal, "internal error: the gateway's log has the cause"
	} else if code == problem.StoreFull {
		detail = "the store has no space for new segments" // The cluster status has the operator's instructions.
	}
	s.counters.problems[code].Add(1)
	status, header := statusByCode[code], writer.Header()
	header["Cache-Control"] = cacheNever
	isIsolated := errors.Is(err, ErrIsolated) || isPartialIsolation(err)
	if isIsolated && request.Header[proxyHeader] != nil {
		status = http.StatusGatewayTimeout // nginx chooses whether to try another gateway by the status alone.
		if isPartialIsolation(err) && request.Header.Get(proxyHeader) == proxyForwardWithFailover {
			header.Set("X-Accel-Redirect", lastResortLocation) // nginx follows it only if no gateway is left to try.
			// nginx would add this header to the response of that location. After "Vary: *" it would not cache the next gateway's.
			header.Del("Cache-Control")
		}
	}
	header.Set("Content-Type", "application/problem+json")
	// The status has the store's own account of a lack of space.
	if status >= http.StatusInternalServerError && code != problem.Busy && code != problem.StoreFull || errors.Is(err, ErrNoWorker) {
		s.Monitor.RecordServerError(err)
	}
	waiting, isWaiting := errors.AsType[waitingError](err)
	switch {
	case isWaiting:
		closeAfterResponse(writer, request)
		header.Set("Retry-After", strconv.Itoa(int(math.Ceil(waiting.retryDelay.Seconds()))))
	case errors.Is(err, sessions.ErrTooManyNewcomers):
		closeAfterResponse(writer, request)
		// Retries then come no more often than if the request had been held.
		header.Set("Retry-After", strconv.Itoa(int(viewer.RequestTimeout.Seconds())))
	case isIsolated:
		// A TCP load balancer, or a DNS name of several gateways, can move only a new connection.
		closeAfterResponse(writer, request)
		header.Set("Retry-After", "1")
	case status >= http.StatusInternalServerError:
		header.Set("Retry-After", "1")
	case status == http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	}
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(client.Problem{
		Title: http.StatusText(status), Status: status, Code: string(code), Detail: detail, IsIsolated: isIsolated,
		IsWaiting: isWaiting,
	})
}
