package rpc

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// startHTTPServer returns a function that sends one request with the credentials of client.
func startHTTPServer(
	t *testing.T, server Transport, handler http.HandlerFunc,
) (call func(context.Context, Transport) error, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, stop = server.ServeHTTP(handler)
	t.Cleanup(stop)
	go func() { _ = Serve(t.Context(), server.NewServer(), listener) }()
	return func(ctx context.Context, client Transport) error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
		response, err := client.NewHTTPTransport(1).RoundTrip(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}, stop
}

func TestHTTPRequiresMembership(t *testing.T) {
	authority := t.TempDir()
	call, _ := startHTTPServer(t, issueTransport(t, authority, "first"), func(http.ResponseWriter, *http.Request) {})
	require.NoError(t, call(t.Context(), issueTransport(t, authority, "second")))
	require.Error(t, call(t.Context(), Transport{}), "plaintext client")
	require.Error(t, call(t.Context(), issueTransport(t, t.TempDir(), "foreign")))
}

func TestHTTPCallEndsWithItsClientOrServer(t *testing.T) {
	for _, stopsServer := range []bool{false, true} {
		started, ended := make(chan struct{}), make(chan struct{})
		call, stop := startHTTPServer(t, Transport{}, func(_ http.ResponseWriter, request *http.Request) {
			close(started)
			<-request.Context().Done()
			close(ended)
			panic(http.ErrAbortHandler)
		})
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			if <-started; stopsServer {
				stop()
			} else {
				cancel()
			}
		}()
		require.Error(t, call(ctx, Transport{}))
		<-ended
		cancel()
	}
}
