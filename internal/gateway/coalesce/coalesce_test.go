package coalesce

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBodiesOfEverySizeArriveIntact(t *testing.T) {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(request.URL.RawQuery)
		writer.Header().Set("Content-Length", request.URL.RawQuery)
		assert.NoError(t, WriteBody(writer, request, data[:size]))
	}))
	server.Listener = WrapListener(server.Config, server.Listener.(*net.TCPListener))
	server.Start()
	defer server.Close()
	server.Client().Timeout = time.Minute

	sizes := []int{0, 1, 2 * maxDeferredBytes, len(data)}
	for size := maxDeferredBytes - 200; size < maxDeferredBytes+2; size++ {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		for method, expected := range map[string][]byte{http.MethodGet: data[:size], http.MethodHead: nil} {
			request, err := http.NewRequest(method, server.URL+"?"+strconv.Itoa(size), nil)
			require.NoError(t, err)
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.True(t, bytes.Equal(expected, body), "%s of %d bytes", method, size)
		}
	}
}
