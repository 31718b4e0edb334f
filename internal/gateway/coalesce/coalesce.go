// Package coalesce sends the header and body of an HTTP response with one system
// call. By itself net/http writes the first 4 KiB and the rest separately, which
// also costs an extra packet. journal/gateway-serving-path.md has the measurements.
package coalesce

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const maxDeferredBytes = 4 << 10

var bufferPool = sync.Pool{New: func() any { return new([maxDeferredBytes]byte) }}

type contextKey struct{}

// WrapListener returns the listener that server must use for WriteBody to coalesce. It sets server.ConnContext.
// inner accepts TCP connections.
func WrapListener(server *http.Server, inner net.Listener) net.Listener {
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		return context.WithValue(ctx, contextKey{}, accepted)
	}
	return listener{inner}
}

// GetConnection returns the connection of request, or nil if its server does not use WrapListener.
func GetConnection(request *http.Request) *net.TCPConn {
	if wrapped, isWrapped := request.Context().Value(contextKey{}).(*connection); isWrapped {
		return wrapped.TCPConn
	}
	return nil
}

// DescribeConnection returns when the connection of request was accepted, and whether an earlier request called WriteBody.
func DescribeConnection(request *http.Request) (acceptedAt time.Time, hasSentBody bool) {
	if wrapped, isWrapped := request.Context().Value(contextKey{}).(*connection); isWrapped {
		return wrapped.acceptedAt, wrapped.hasSentBody.Load()
	}
	return time.Time{}, false
}

// WriteBody sends a response whose headers, Content-Length among them, are set.
func WriteBody(writer http.ResponseWriter, request *http.Request, body []byte) error {
	wrapped, isWrapped := request.Context().Value(contextKey{}).(*connection)
	if !isWrapped {
		_, err := writer.Write(body)
		return err
	}
	buffer := bufferPool.Get().(*[maxDeferredBytes]byte)
	defer bufferPool.Put(buffer)
	wrapped.deferred = buffer[:0]
	wrapped.hasSentBody.Store(true)
	_, err := writer.Write(body)
	return cmp.Or(err, http.NewResponseController(writer).Flush(), wrapped.flushDeferred(nil))
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{TCPConn: accepted.(*net.TCPConn), acceptedAt: time.Now()}, nil
}

// connection is written only by the goroutine that runs its handler.
type connection struct {
	*net.TCPConn
	acceptedAt  time.Time
	hasSentBody atomic.Bool
	// deferred is empty but not nil if the next write is to be deferred, and then holds its bytes.
	deferred []byte
}

func (c *connection) Write(data []byte) (int, error) {
	switch {
	case c.deferred == nil:
		return c.TCPConn.Write(data)
	case len(c.deferred)+len(data) <= maxDeferredBytes:
		c.deferred = append(c.deferred, data...)
	default:
		if err := c.flushDeferred(data); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// flushDeferred writes the deferred bytes followed by data, and ends the deferral.
func (c *connection) flushDeferred(data []byte) (err error) {
	if len(c.deferred)+len(data) > 0 {
		_, err = (&net.Buffers{c.deferred, data}).WriteTo(c.TCPConn)
	}
	c.deferred = nil
	if err != nil {
		// net/http may have seen only successful writes, and must not reuse the connection.
		_ = c.Close()
	}
	return err
}
