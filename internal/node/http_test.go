package node

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProfilerIsServedOnlyOnLoopback(t *testing.T) {
	node := New("test", slog.New(slog.DiscardHandler))
	for host, expected := range map[string]int{"127.0.0.1": http.StatusOK, "0.0.0.0": http.StatusNotFound} {
		handler := node.newAdminHandler(&net.TCPAddr{IP: net.ParseIP(host)})
		require.HTTPStatusCode(t, handler.ServeHTTP, http.MethodGet, "/debug/pprof/", nil, expected)
		require.HTTPSuccess(t, handler.ServeHTTP, http.MethodGet, "/metrics", nil)
	}
}
