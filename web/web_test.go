package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandlerServesOnlyPagesAndAssets(t *testing.T) {
	for _, expected := range []struct {
		path, contentType string
		status            int
	}{
		{"/", "text/html", http.StatusOK},
		{"/cluster", "text/html", http.StatusOK},
		{"/assets/demand-reporter.js", "text/javascript", http.StatusOK},
		{"/assets/missing.js", "text/plain", http.StatusNotFound},
		{"/package.json", "text/plain", http.StatusNotFound},
	} {
		response := httptest.NewRecorder()
		NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, expected.path, nil))
		require.Equal(t, expected.status, response.Code, expected.path)
		require.Contains(t, response.Header().Get("Content-Type"), expected.contentType, expected.path)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'self'", expected.path)
	}
}
