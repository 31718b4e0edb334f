package rpc

import (
	"time"

	"github.com/maypok86/otter/v2"
	"google.golang.org/grpc"
)

// connectionRetention is the time after the last GetConnection at which a connection closes. It bounds the duration of a call.
const connectionRetention = 2 * time.Minute

// ConnectionPool shares one connection to each recently used address. It is safe for concurrent use.
type ConnectionPool struct {
	transport   Transport
	connections *otter.Cache[string, *grpc.ClientConn]
}

// NewConnectionPool returns an empty pool. The caller must Close it.
func (t Transport) NewConnectionPool() *ConnectionPool {
	return &ConnectionPool{transport: t, connections: otter.Must(&otter.Options[string, *grpc.ClientConn]{
		ExpiryCalculator: otter.ExpiryAccessing[string, *grpc.ClientConn](connectionRetention),
		OnDeletion:       func(event otter.DeletionEvent[string, *grpc.ClientConn]) { _ = event.Value.Close() },
	})}
}

// GetConnection returns the result of Transport.Dial. It does not block, and the caller neither keeps nor closes the connection.
func (p *ConnectionPool) GetConnection(address string) (connection *grpc.ClientConn, err error) {
	connection, _ = p.connections.ComputeIfAbsent(address, func() (dialed *grpc.ClientConn, hasFailed bool) {
		dialed, err = p.transport.Dial(address)
		return dialed, err != nil
	})
	return connection, err
}

// Close closes all connections.
func (p *ConnectionPool) Close() {
	p.connections.InvalidateAll()
	p.connections.StopAllGoroutines()
}
