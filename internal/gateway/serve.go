package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/gateway/coalesce"
	"github.com/dimora/playhead/internal/gateway/longpoll"
	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/problem"
)

const (
	readHeaderTimeout = 10 * time.Second
	// transferTimeout ends a request whose client stops sending or reading.
	transferTimeout = 2 * time.Minute
	// maxHeaderBytes gives a limit of 16 KiB, because net/http adds 4 KiB.
	maxHeaderBytes = 12 << 10
	// maxRedirectedPathBytes keeps a Location header within the 32 KiB of deploy/nginx.conf. http.ServeMux escapes the
	// path twice, so that a byte can become five, and the query once.
	maxRedirectedPathBytes = 1 << 10
	// drainTimeout exceeds the longest wait for a must segment, so a restart fails only prefetches.
	drainTimeout = 3500 * time.Millisecond
	// closeTimeout is the time after drainTimeout in which responses can still be written.
	closeTimeout = time.Second
)

var errDraining = problem.Errorf(problem.Busy, "the gateway is shutting down")

// refuseLongRedirects answers a long path with 414 if handler would redirect it to its canonical form.
// A proxy counts a response whose header exceeds its buffer as a failure of the gateway.
func refuseLongRedirects(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if text := request.URL.Path; len(text) > maxRedirectedPathBytes && path.Clean(text) != text {
			http.Error(writer, fmt.Sprintf("the path has an empty, . or .. element, and more than %d bytes", maxRedirectedPathBytes),
				http.StatusRequestURITooLong)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// serveUntilDrained serves handler until ctx is done. It then accepts no new
// request, and fails those that are still held after drainTimeout as busy.
func serveUntilDrained(ctx context.Context, handler http.Handler, listener net.Listener, logger *slog.Logger) error {
	requestContext, failRequests := context.WithCancelCause(context.Background())
	defer failRequests(errDraining)
	polled := longpoll.WrapHandler(forbidCachingByDefault(refuseLongRedirects(handler)))
	server := &http.Server{
		Handler: polled, ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout: transferTimeout, WriteTimeout: transferTimeout,
		MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		BaseContext: func(net.Listener) context.Context { return requestContext },
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateNew {
				sendbudget.LimitUnsentBytes(connection.(syscall.Conn))
			}
		},
	}
	defer server.Close()
	listener = coalesce.WrapListener(server, listener)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	select {
	case err := <-serveErrors:
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	defer time.AfterFunc(drainTimeout, func() { failRequests(errDraining) }).Stop()
	shutdownContext, cancel := context.WithTimeout(context.Background(), drainTimeout+closeTimeout)
	defer cancel()
	polled.DrainRequests(shutdownContext)
	if err := server.Shutdown(shutdownContext); err != nil {
		logger.Warn("closing connections that did not drain", "error", err)
	}
	return nil
}
