package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
)

func sendRequest(t *testing.T, path string, header http.Header) *httptest.ResponseRecorder {
	handler, err := NewHandler([]string{"https://*.example.com"})
	require.NoError(t, err)
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header = header
	handler.ServeHTTP(response, request)
	return response
}

func TestOnlyTheEmbeddedPlayerHasOtherFrameAncestors(t *testing.T) {
	for _, expected := range []struct{ path, contentType, ancestors string }{
		{"/", "text/html", ""},
		{"/cluster", "text/html", ""},
		{"/embed/film.mp4", "text/html", "https://*.example.com"},
		{"/assets/demand-reporter.js", "text/javascript", ""},
	} {
		header := sendRequest(t, expected.path, nil).Header()
		require.Contains(t, header.Get("Content-Type"), expected.contentType, expected.path)
		require.Regexp(t, "^default-src 'self';.* frame-ancestors 'self' "+regexp.QuoteMeta(expected.ancestors)+"$",
			header.Get("Content-Security-Policy"), expected.path)
	}
	for _, path := range []string{"/assets/missing.js", "/assets/", "/package.json", "/pages/embed.html", "/embed/"} {
		response := sendRequest(t, path, nil)
		require.Equal(t, http.StatusNotFound, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), "text/plain", path)
		require.Equal(t, "nosniff", response.Header().Get("X-Content-Type-Options"), path)
	}
}

func TestOnlyVersionedURLsAreCachedWithoutValidation(t *testing.T) {
	page := sendRequest(t, "/", nil)
	iconPath := regexp.MustCompile(`/assets/icon.svg\?v=\w+`).FindString(page.Body.String())
	require.Contains(t, sendRequest(t, iconPath, nil).Header().Get("Cache-Control"), "immutable")
	require.Equal(t, "no-cache", sendRequest(t, iconPath+"0", nil).Header().Get("Cache-Control"))
	require.Equal(t, http.StatusNotModified, sendRequest(t, "/", http.Header{"If-None-Match": {page.Header().Get("ETag")}}).Code)

	reader, err := gzip.NewReader(sendRequest(t, "/", http.Header{"Accept-Encoding": {"gzip, br"}}).Body)
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, page.Body.Bytes(), content)
}
