package store_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// testPort keeps a node's address reserved while the node is stopped, and can make the node silent.
type testPort struct {
	listener net.Listener
	// host is nil for a loopback socket.
	host    *simulatedHost
	current atomic.Pointer[portListener]
	// isSilent delays everything that the node sends on accepted connections.
	isSilent atomic.Bool
	// inboundLimiter, if set, limits the bytes per second of all accepted connections together.
	inboundLimiter atomic.Pointer[rate.Limiter]
	inboundBytes   atomic.Int64
}

func openPort(t *testing.T, host *simulatedHost) *testPort {
	var listener net.Listener = host
	if host == nil {
		var err error
		listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	port := &testPort{listener: listener, host: host}
	port.newListener().cancel()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			current := port.current.Load()
			context.AfterFunc(current.ctx, func() { _ = connection.Close() })
			select {
			case current.connections <- portConnection{connection, port, current}:
			case <-current.ctx.Done():
			}
		}
	}()
	return port
}

// newListener returns the listener for one run of the node.
func (p *testPort) newListener() *portListener {
	listener := &portListener{Listener: p.listener, connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	listener.closed, listener.markClosed = context.WithCancel(context.Background())
	p.current.Store(listener)
	return listener
}

// disconnect closes the accepted connections, and new ones until the next newListener.
func (p *testPort) disconnect() { p.current.Load().cancel() }

// reconnect ends a disconnect without a restart of the node.
func (p *testPort) reconnect() {
	listener := *p.current.Load()
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	p.current.Store(&listener)
}

type portListener struct {
	net.Listener
	ctx, closed        context.Context
	cancel, markClosed context.CancelFunc
	connections        chan net.Conn
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.markClosed()
	return nil
}

type portConnection struct {
	net.Conn
	port     *testPort
	listener *portListener
}

func (c portConnection) Write(data []byte) (int, error) {
	for c.port.isSilent.Load() && c.listener.ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
	return c.Conn.Write(data)
}

func (c portConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.port.inboundBytes.Add(int64(byteCount))
	if limiter := c.port.inboundLimiter.Load(); limiter != nil {
		var delay time.Duration
		for chunk := range slices.Chunk(buffer[:byteCount], limiter.Burst()) {
			delay = limiter.ReserveN(time.Now(), len(chunk)).Delay()
		}
		if c.port.host != nil {
			delay = time.Until(time.Now().Add(delay + deliveryInterval - 1).Truncate(deliveryInterval))
		}
		time.Sleep(delay)
	}
	return byteCount, err
}
