package rpc

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/credential/pki"
)

// Calls with large responses use HTTP/1.1, on the port and with the credentials of gRPC. Its 16 KiB frames
// cost three more copies of each byte: see journal/remux-cost.md.
const (
	// httpMagic replaces preambleMagic in the client's preamble.
	httpMagic = "PLH1"
	// httpIdleTimeout is the client's. The server's is twice as long, so that it closes no connection that is about to be used.
	httpIdleTimeout = 5 * time.Minute
	// httpResponseTimeout frees the memory of a response to a peer that has stopped.
	httpResponseTimeout = 3 * time.Minute
)

// NewHTTPTransport returns the client of nodes that have called ServeHTTP. Their URLs have the scheme "http".
func (t Transport) NewHTTPTransport(maxIdleConnectionsPerNode int) *http.Transport {
	handshaker := t.newCredentials(Protocol)
	handshaker.magic = httpMagic
	dialNode := func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if err := t.CheckAddress(address); err != nil {
			return nil, err
		}
		raw, err := t.dialAddress(ctx, address)
		if err != nil {
			return nil, err
		}
		connection, _, err := handshaker.ClientHandshake(ctx, pki.MemberName, raw)
		if err != nil {
			_ = raw.Close()
			return nil, err
		}
		return connection, nil
	}
	return &http.Transport{
		DialContext: dialNode, DisableCompression: true,
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode, IdleConnTimeout: httpIdleTimeout,
	}
}

// ServeHTTP returns a transport whose servers pass the connections of NewHTTPTransport to handler.
// stop closes those connections, and waits for the calls of handler.
func (t Transport) ServeHTTP(handler http.Handler) (_ Transport, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	t.httpListener = &dispatchListener{ctx: ctx, cancel: cancel, connections: make(chan net.Conn)}
	var calls sync.RWMutex
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			calls.RLock()
			defer calls.RUnlock()
			if ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			handler.ServeHTTP(writer, request)
		}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		IdleTimeout: 2 * httpIdleTimeout, WriteTimeout: httpResponseTimeout,
		ErrorLog: slog.NewLogLogger(t.newCredentials(Protocol).logger.Handler(), slog.LevelError),
	}
	go func() { _ = server.Serve(t.httpListener) }() // It ends only when its listener is closed.
	return t, func() {
		cancel()
		_ = server.Close()
		calls.Lock()
		defer calls.Unlock()
	}
}

// dispatchListener accepts the connections that have completed their handshake on a gRPC server.
type dispatchListener struct {
	ctx         context.Context
	cancel      context.CancelFunc
	connections chan net.Conn
}

func (l *dispatchListener) dispatchConnection(connection net.Conn) {
	select {
	case l.connections <- struct{ net.Conn }{connection}: // For a tls.Conn, the server would follow gRPC's choice of HTTP/2.
	case <-l.ctx.Done():
		_ = connection.Close()
	}
}

func (l *dispatchListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *dispatchListener) Close() error {
	l.cancel()
	return nil
}

func (*dispatchListener) Addr() net.Addr { return &net.TCPAddr{} }
