package httpapi

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/stage"
)

// statusClientClosed is nginx's status for a request that its client abandoned.
const statusClientClosed = 499

// responseRecorder notes the status and the size of a response.
type responseRecorder struct {
	http.ResponseWriter
	status    int
	byteCount int64
}

func (r *responseRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r *responseRecorder) Write(data []byte) (int, error) {
	count, err := r.ResponseWriter.Write(data)
	r.status, r.byteCount = cmp.Or(r.status, http.StatusOK), r.byteCount+int64(count)
	return count, err
}

// Unwrap supports http.ResponseController.
func (r *responseRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// serveRecorded answers a request with the output or the error of handle, and counts and logs the response.
func (s *server) serveRecorded(writer http.ResponseWriter, request *http.Request, handle func(*call) error) {
	c := &call{request: request, query: parseQuery(request.URL.RawQuery), cluster: s.GetClusterContext(), startedAt: time.Now()}
	c.recorder.ResponseWriter, c.writer = writer, &c.recorder
	var err error
	c.trace.EnterStage(stage.Title)
	defer func() { s.recordStages(c, err) }()
	if s.AccessLog != nil {
		defer func() { s.logAccess(c, time.Since(c.startedAt), err) }()
	}
	if err = handle(c); err != nil {
		err = c.findCause(err)
		s.writeProblem(c.writer, request, err)
	}
	if request.Method == http.MethodHead {
		c.recorder.byteCount = 0
	}
	s.counters.bytesServed.Add(c.recorder.byteCount)
}

// logAccess leaves out the query and the headers, which can hold a token.
func (s *server) logAccess(c *call, duration time.Duration, err error) {
	var code problem.Code
	if err != nil && c.recorder.status != 0 {
		code = problem.GetCode(err)
	}
	titleID := cmp.Or(c.titleID, c.requestedTitleID, c.request.PathValue("id"))
	s.AccessLog.LogAttrs(c.request.Context(), slog.LevelInfo, "request",
		slog.String("node", s.GatewayName), slog.String("client", findClientAddress(c.request, s.TrustedProxies).String()),
		slog.String("subject", c.grant.Subject), slog.String("session", c.session.Name),
		slog.String("method", c.request.Method), slog.String("path", c.request.URL.Path), slog.String("title", titleID),
		slog.Int("status", cmp.Or(c.recorder.status, statusClientClosed)), slog.String("code", string(code)),
		slog.Int64("bytes", c.recorder.byteCount), slog.Int64("duration_ms", duration.Milliseconds()))
}
