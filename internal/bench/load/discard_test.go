package load

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

func TestDiscardedBodyIsReceivedWholeWithoutACopy(t *testing.T) {
	body := bytes.Repeat([]byte{1}, 9<<20)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"`+segment.ComputeDigest(body).String()+`"`)
		response.Header().Set("Content-Length", strconv.Itoa(len(body)))
		if _, _ = response.Write(body[1:]); request.URL.Path != "/truncated" {
			_, _ = response.Write(body[:1])
		}
	}))
	defer server.Close()
	gateway := newClient(server.URL, "", nil)
	whole, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: "/"})
	require.NoError(t, err)
	request := client.SegmentRequest{URL: "/", PrefixBytes: prefixBytes, DiscardRest: discardBody}
	for range 2 {
		received, err := gateway.GetSegment(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, computeVersion(whole), computeVersion(received))
	}
	require.Zero(t, bytes.Count(discardTarget[2*prefixBytes:], []byte{1}))
	request.URL = "/truncated"
	_, err = gateway.GetSegment(t.Context(), request)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestUnhashedSegmentsAreComparedByETag(t *testing.T) {
	config := Config{HashInterval: 1 << 40}
	require.Zero(t, replayTrace(t, testCluster{editBody: func(body []byte) { body[len(body)-1]++ }}, config).ViolationCount)
	cluster := testCluster{editHeader: func(header *fake.Header, request *http.Request) { header.Attempt = uint64(request.Host[0]) }}
	require.Contains(t, replayTrace(t, cluster, config).Violations[0], "second version")
}
