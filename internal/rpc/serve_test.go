package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServeDoesNotWaitForAConnectionWithoutAHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- Serve(ctx, Transport{}.NewServer(), listener) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, Transport{}.newCredentials(Protocol).writePreamble(connection))
	_, err = connection.Read(make([]byte, 1)) // The server answers, and then waits for the HTTP/2 preface.
	require.NoError(t, err)
	cancel()
	select {
	case err := <-results:
		require.NoError(t, err)
	case <-time.After(handshakeTimeout / 2):
		t.Fatal("Serve waits for the handshake")
	}
}
