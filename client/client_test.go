package client

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestClient(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &Client{BaseURL: server.URL + "/", Token: "secret"}
}

func TestGetSegmentVerifiesTheDigest(t *testing.T) {
	api := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
		assert.Equal(t, "session=a%26b", request.URL.RawQuery)
		writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256([]byte("/1"))))
		writer.Header().Set("Server-Timing", "encode-wait;dur=12.5")
		_, _ = io.WriteString(writer, request.URL.Path)
	})
	segment, err := api.GetSegment(t.Context(), SegmentRequest{URL: "/1", SessionID: "a&b"})
	require.NoError(t, err)
	require.Equal(t, "/1", string(segment.Data))
	require.Equal(t, 12500*time.Microsecond, segment.EncodeWait)
	_, err = api.GetSegment(t.Context(), SegmentRequest{URL: "/2", SessionID: "a&b"})
	require.ErrorIs(t, err, ErrDigestMismatch)
}

func TestErrorResponsesBecomeProblems(t *testing.T) {
	for body, expected := range map[string]*Problem{
		`{"code": "busy", "detail": "later"}`: {Status: 503, Code: "busy", Detail: "later", RetryAfter: 2 * time.Second},
		`<html>a proxy's page</html>`:         {Status: 503, Detail: "Service Unavailable", RetryAfter: 2 * time.Second},
	} {
		api := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "2")
			http.Error(writer, body, http.StatusServiceUnavailable)
		})
		_, err := api.GetTitle(t.Context(), "film")
		require.Equal(t, expected, err)
		require.True(t, expected.IsRetryable())
	}
}

func TestPutDemandSendsAPauseAndEmptyWindows(t *testing.T) {
	api := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		assert.JSONEq(t, `{"title": "film", "position_s": 0, "rate": 0, "windows": []}`, string(body))
		assert.Equal(t, "/v1/sessions/a%2Fb/demand", request.URL.EscapedPath())
		_, _ = io.WriteString(writer, `{"ready_until_s": 6}`)
	})
	result, err := api.PutDemand(t.Context(), "a/b", Demand{Title: "film", Windows: []Window{}})
	require.NoError(t, err)
	require.Equal(t, 6.0, result.ReadyUntilSeconds)
}
