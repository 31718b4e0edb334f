package rpc

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const dialTestTimeout = 30 * time.Second

type lookupResult struct {
	ips []string
	err error
}

// newBlockingDialer returns a dialer whose lookups each wait for an element of results. address names the host of listener.
func newBlockingDialer(t *testing.T) (dialer *hostDialer, results chan lookupResult, listener net.Listener, address string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	results = make(chan lookupResult, 1)
	t.Cleanup(func() { close(results); _ = listener.Close() })
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	// The empty label makes the name invalid, so the real resolver would send no query for it.
	return newHostDialer(func(string) ([]string, error) {
		result := <-results
		return result.ips, result.err
	}), results, listener, "store..test:" + port
}

func dialAndClose(t *testing.T, dialer *hostDialer, address string) {
	t.Helper()
	connection, err := dialer.dialAddress(t.Context(), address)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

func finishLookup(dialer *hostDialer, results chan<- lookupResult, result lookupResult) {
	lookup := dialer.startLookup("store..test")
	results <- result
	<-lookup.finished.Done()
}

func TestDialUsesALookupThatOutlastedAnEarlierDial(t *testing.T) {
	dialer, results, listener, address := newBlockingDialer(t)
	originalDialer := processDialer
	processDialer = dialer
	server := Transport{}.NewServer()
	t.Cleanup(func() { processDialer = originalDialer; server.Stop() })
	go func() { _ = server.Serve(listener) }()
	callServer := func(timeout time.Duration) codes.Code {
		channel, err := Transport{IsInsecure: true}.Dial(address)
		require.NoError(t, err)
		defer channel.Close()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return status.Code(channel.Invoke(ctx, "/test/Call", &emptypb.Empty{}, &emptypb.Empty{}))
	}
	require.Equal(t, codes.DeadlineExceeded, callServer(2*maxLookupWait))
	finishLookup(dialer, results, lookupResult{ips: []string{"127.0.0.1"}})
	require.Equal(t, codes.Unimplemented, callServer(dialTestTimeout), "the server must answer while the next lookup is unfinished")
}

func TestOnlyAnAnswerReplacesTheAddressesOfAHost(t *testing.T) {
	dialer, results, _, address := newBlockingDialer(t)
	finishLookup(dialer, results, lookupResult{ips: []string{"127.0.0.1"}})
	finishLookup(dialer, results, lookupResult{err: &net.DNSError{IsTimeout: true}})
	dialAndClose(t, dialer, address)
	notFound := &net.DNSError{IsNotFound: true}
	finishLookup(dialer, results, lookupResult{err: notFound})
	results <- lookupResult{err: notFound}
	_, err := dialer.dialAddress(t.Context(), address)
	require.ErrorIs(t, err, notFound)
}

func TestConnectionToAnOutdatedAddressIsClosed(t *testing.T) {
	dialer, results, _, address := newBlockingDialer(t)
	finishLookup(dialer, results, lookupResult{ips: []string{"127.0.0.1"}})
	connection, err := dialer.dialAddress(t.Context(), address)
	require.NoError(t, err)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(dialTestTimeout)))
	results <- lookupResult{ips: []string{"127.0.0.2"}}
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestDialTriesEachAddressOfAHost(t *testing.T) {
	dialer, results, _, address := newBlockingDialer(t)
	results <- lookupResult{ips: []string{"invalid..address", "127.0.0.1"}}
	dialAndClose(t, dialer, address)
}

func TestSilentAddressesDoNotDelayTheNext(t *testing.T) {
	dialer, results, _, address := newBlockingDialer(t)
	var endedCount atomic.Int32
	dialer.tcpDialer.ControlContext = func(ctx context.Context, _, dialed string, _ syscall.RawConn) error {
		if strings.HasPrefix(dialed, "127.0.0.1:") {
			assert.Zero(t, endedCount.Load(), "the dial must not wait for the end of an earlier one")
			return nil
		}
		<-ctx.Done()
		endedCount.Add(1)
		return ctx.Err()
	}
	results <- lookupResult{ips: []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"}}
	dialAndClose(t, dialer, address)
}
