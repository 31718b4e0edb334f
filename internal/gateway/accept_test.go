package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptSkipsConnectionsThatTimedOutInTheQueue(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	sendRequest := func() *net.TCPConn {
		connection, err := net.DialTCP("tcp", nil, inner.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = connection.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
		require.NoError(t, err)
		return connection
	}
	require.NoError(t, sendRequest().Close())
	open := sendRequest()
	time.Sleep(2 * minAbandonedAge)
	accepted, err := (&filteringListener{Listener: inner}).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, open.LocalAddr(), accepted.RemoteAddr())
}
