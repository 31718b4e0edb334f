package rpc

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

type callCounter struct {
	grpc_health_v1.UnimplementedHealthServer
	callCount atomic.Int64
}

func (c *callCounter) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	c.callCount.Add(1)
	return &grpc_health_v1.HealthCheckResponse{}, nil
}

// newPeerCredentials returns those of another release. Protocol 0 is plain gRPC.
func newPeerCredentials(transport Transport, protocol uint32) credentials.TransportCredentials {
	if protocol == 0 {
		return transport.getCredentials()
	}
	return transport.newCredentials(protocol)
}

// callAcrossProtocols returns the number of calls that the server has run, and the client's error.
func callAcrossProtocols(t *testing.T, transport Transport, clientProtocol, serverProtocol uint32) (int64, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, counter := transport.NewServer(), &callCounter{}
	if serverProtocol != Protocol {
		server = grpc.NewServer(grpc.Creds(newPeerCredentials(transport, serverProtocol)))
	}
	grpc_health_v1.RegisterHealthServer(server, counter)
	go func() { _ = Serve(t.Context(), server, listener) }()
	connection, err := transport.Dial(listener.Addr().String())
	if clientProtocol != Protocol {
		connection, err = grpc.NewClient("passthrough:///"+listener.Addr().String(),
			grpc.WithNoProxy(), grpc.WithTransportCredentials(newPeerCredentials(transport, clientProtocol)))
	}
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return counter.callCount.Load(), err
}

func TestOnlyEqualProtocolsConnect(t *testing.T) {
	for name, transport := range map[string]Transport{"plaintext": {}, "TLS": issueTransport(t, t.TempDir(), "node")} {
		callCount, err := callAcrossProtocols(t, transport, Protocol, Protocol)
		require.NoError(t, err, name)
		require.EqualValues(t, 1, callCount, name)
		for _, protocols := range [][2]uint32{{0, Protocol}, {Protocol, 0}, {Protocol + 1, Protocol}, {Protocol, Protocol + 1}} {
			callCount, err := callAcrossProtocols(t, transport, protocols[0], protocols[1])
			expected := fmt.Sprintf("the client has protocol %d and the server has protocol %d", protocols[0], protocols[1])
			require.ErrorContains(t, err, expected, name)
			require.Equal(t, codes.Unavailable, status.Code(err), name)
			require.Zero(t, callCount, "%s: %s", name, expected)
		}
	}
}
