package gateway

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/web"
)

func TestNoResponseIsCacheableByDefault(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", forbidCachingOfErrors(web.NewHandler()))
	mux.HandleFunc("/held", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	node.New("gateway", discardLogger).RegisterHealthRoutes(mux)
	go func() { _ = serveUntilDrained(t.Context(), mux, listener, discardLogger) }()
	for _, test := range []struct {
		target string
		header http.Header
		status int
	}{
		{"//v1/titles/film.mp4/playlist.m3u8?token=secret", nil, http.StatusTemporaryRedirect},
		{strings.Repeat("//a", maxRedirectedPathBytes), nil, http.StatusRequestURITooLong},
		{"/healthz", nil, http.StatusOK},
		{"/readyz", nil, http.StatusServiceUnavailable},
		{"/absent", nil, http.StatusNotFound},
		{"/", http.Header{"Range": {"bytes=99999999-"}}, http.StatusRequestedRangeNotSatisfiable},
		{"/", http.Header{"If-Match": {`"other"`}}, http.StatusPreconditionFailed},
		{"/healthz", http.Header{"Playhead-Poll": {"id"}}, http.StatusOK},
		{"/healthz", http.Header{"Playhead-Poll": {"id+wait"}}, http.StatusNoContent},
		{"/held", http.Header{"Playhead-Poll": {"id"}}, http.StatusServiceUnavailable},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+test.target, nil)
		require.NoError(t, err)
		if test.header != nil {
			request.Header = test.header
		}
		response, err := http.DefaultTransport.RoundTrip(request)
		for err == nil && test.status == http.StatusOK && response.Header.Get("X-Accel-Redirect") != "" {
			response.Body.Close()
			response, err = http.DefaultTransport.RoundTrip(request)
		}
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, test.status, response.StatusCode, "%.40s %v", test.target, test.header)
		if response.Header.Get("Vary") != "*" {
			require.Equal(t, "no-store", response.Header.Get("Cache-Control"), "%.40s %v", test.target, test.header)
		}
	}
}
