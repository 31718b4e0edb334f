package sendbudget

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const bodyBytes = 16 << 20

// startSending sends a body to a client that reads readBytes every 20 ms. It returns the client and the result of the write.
func startSending(t *testing.T, budget *Budget, readBytes int64) (net.Conn, <-chan error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	server, err := listener.AcceptTCP()
	require.NoError(t, err)
	body, results := make([]byte, bodyBytes), make(chan error, 1)
	transfer := budget.StartTransfer(body)
	budget.SetConnection(transfer, server, Tracking{})
	require.NotNil(t, transfer)
	go func() {
		defer server.Close()
		_, err := server.Write(body)
		budget.EndTransfer(transfer)
		results <- err
	}()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = io.CopyN(io.Discard, client, readBytes)
		}
	}()
	return client, results
}

func TestStalledClientsYieldAndASlowOneFinishes(t *testing.T) {
	budget := New(3 * bodyBytes)
	slowClient, slow := startSending(t, budget, 16<<10)
	_, stopped := startSending(t, budget, 0)
	_, trickling := startSending(t, budget, 10)
	require.Nil(t, budget.StartTransfer([]byte{0}))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, budget.WaitForCapacity(ctx, 2*bodyBytes))
	require.ErrorIs(t, <-stopped, os.ErrDeadlineExceeded)
	require.ErrorIs(t, <-trickling, os.ErrDeadlineExceeded)
	_, _ = io.Copy(io.Discard, slowClient)
	require.NoError(t, <-slow)
}

func TestSharedBodyCountsOnce(t *testing.T) {
	budget, body := New(10), make([]byte, 10)
	for _, transfer := range []*Transfer{budget.StartTransfer(body), budget.StartTransfer(body)} {
		require.Nil(t, budget.StartTransfer([]byte{0}))
		budget.EndTransfer(transfer)
	}
	require.NotNil(t, budget.StartTransfer([]byte{0}))
}
