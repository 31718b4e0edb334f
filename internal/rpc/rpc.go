// Package rpc creates the gRPC servers and connections between nodes, with one
// set of transport settings.
package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	// MaxMessageBytes bounds one message in either direction.
	MaxMessageBytes = 64 << 20
	// windowBytes is fixed, which also turns off gRPC's bandwidth-probing pings.
	windowBytes = 8 << 20
	// keepaliveInterval is the minimum that gRPC allows. It only reclaims dead
	// connections: roles detect failure sooner with their own heartbeats.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	handshakeTimeout  = 20 * time.Second
	connectTimeout    = 5 * time.Second
)

// Transport holds a node's connection settings. The zero value is plaintext,
// and is confined to loopback addresses.
type Transport struct {
	// Credentials secures both accepted and dialed connections.
	Credentials credentials.TransportCredentials
	// ExpiresAt is the time from which peers reject Credentials.
	ExpiresAt time.Time
	// IsInsecure allows plaintext on any address.
	IsInsecure bool
	// Logger, if set, reports the peers that have another Protocol.
	Logger *slog.Logger
	// DialContext replaces TCP, for example by a simulated network, unless it is nil.
	DialContext func(ctx context.Context, address string) (net.Conn, error)
	// httpListener is set by ServeHTTP.
	httpListener *dispatchListener
}

func (t Transport) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	if t.DialContext != nil {
		return t.DialContext(ctx, address)
	}
	return processDialer.dialAddress(ctx, address)
}

func (t Transport) getCredentials() credentials.TransportCredentials {
	if t.Credentials == nil {
		return insecure.NewCredentials()
	}
	return t.Credentials
}

// WithRareKeepalives suits a server whose many clients hold no state on it. Its interval exceeds that of the calls that keep
// connections between workers open, and is below the 30 s after which firewalls and tunnels can drop an idle path.
func WithRareKeepalives() grpc.ServerOption {
	return grpc.KeepaliveParams(keepalive.ServerParameters{Time: 25 * time.Second, Timeout: keepaliveTimeout})
}

// NewServer returns a server without services.
func (t Transport) NewServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(t.newCredentials(Protocol)),
		grpc.InTapHandle(refuseMismatch),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2}),
	}, options...)...)
}

// Dial returns a connection to address that connects on first use and
// reconnects within 300 ms of the peer's return.
func (t Transport) Dial(address string) (*grpc.ClientConn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("node address %q is not HOST:PORT: %w", address, err)
	}
	if err := t.CheckAddress(address); err != nil {
		return nil, err
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(t.newCredentials(Protocol)),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(t.dialAddress),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 25 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond,
			},
			MinConnectTimeout: connectTimeout,
		}),
	)
}

// Serve runs server on listener until ctx is done, then closes its streams.
func Serve(ctx context.Context, server *grpc.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(closingListener{listener, ctx}); err != nil && ctx.Err() == nil {
		return fmt.Errorf("serve gRPC on %s: %w", listener.Addr(), err)
	}
	return nil
}

// closingListener closes the connections that may be in their handshake when ctx ends. grpc.Server.Stop would wait for them.
type closingListener struct {
	net.Listener
	ctx context.Context
}

func (l closingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		_ = tcpConnection.SetKeepAlive(false) // gRPC has its own keepalives, and HTTP has an idle timeout.
	}
	if err == nil {
		stop := context.AfterFunc(l.ctx, func() { _ = connection.Close() })
		time.AfterFunc(handshakeTimeout, func() { stop() })
	}
	return connection, err
}
