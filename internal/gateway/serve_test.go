package gateway

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKernelKeepsLittleOfASegmentForAClientThatDoesNotRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	writtenBytes := make(chan int, 1)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(time.Second))
		byteCount, _ := writer.Write(make([]byte, 8<<20))
		writtenBytes <- byteCount
	})
	go func() { _ = serveUntilDrained(t.Context(), handler, listener, discardLogger) }()
	sendRawRequest(t, listener, "GET /segment HTTP/1.1\r\nHost: gateway\r\n\r\n")
	require.Less(t, <-writtenBytes, 3<<19)
}
