package e2e

import (
	"crypto/sha256"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

// summarizeResponse returns the parts of result that a proxy must not change.
func summarizeResponse(result httpResult) string {
	contentType, body := result.Header.Get("Content-Type"), string(result.Body)
	if mediaType, parameters, _ := mime.ParseMediaType(contentType); parameters["boundary"] != "" {
		contentType, body = mediaType, strings.ReplaceAll(body, parameters["boundary"], "")
	}
	summary := fmt.Sprintf("%d body=%.4x", result.Status, sha256.Sum256([]byte(body)))
	if result.Status != http.StatusNotModified { // RFC 9110 makes its representation metadata optional.
		summary += fmt.Sprint(" ", contentType, " ", result.Header["Content-Length"], result.Header["Repr-Digest"])
	}
	for _, name := range []string{"Etag", "Content-Range", "Cache-Control", "Allow", "Access-Control-Allow-Origin", "Vary"} {
		summary += fmt.Sprint(" ", name, result.Header[name])
	}
	return summary
}

func TestNginxAnswersRangesAndConditionsAsTheGateway(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	const origin, date = "https://courses.example.com", "Sat, 01 Jan 2000 00:00:00 GMT"
	cluster := startCluster(t, "--encoder=fake", "--fake-cost=1ms", "--fake-segment-bytes=1000", "--cors-origins", origin)
	gateway := cluster.Gateways[0]
	title, err := (&client.Client{BaseURL: gateway}).GetTitle(t.Context(), "synthetic-1")
	require.NoError(t, err)
	path := title.Renditions[0].FormatSegmentURL(0)
	whole := sendRequest(t, http.MethodGet, gateway+path, nil)
	tag, size := whole.Header.Get("ETag"), len(whole.Body)
	// The cache of the first proxy is never used, so each of its requests is a miss.
	missProxy := startNginx(t, []string{gateway, gateway}, "proxy_cache_key $playhead_path", "proxy_cache_key $request_id")
	hitProxy := startNginx(t, []string{gateway, gateway})
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, hitProxy.baseURL+path, nil).Status)

	ranges := []string{
		"", "bytes=0-", "bytes=0-3", "bytes=0-99999", "bytes=1-3", "bytes=-3", "BYTES=1-3", "bytes=8-99999", "bytes=-99999",
		fmt.Sprintf("bytes=%d-", size), "bytes=99999-100000", "bytes=-0", "bytes=3-1", "bytes=0-1,5-6", "bytes=0-1, -0",
		"bytes=0-,0-", "bytes=0-1,", "bytes=x", "bytes=8-18446744073709551615", "frames=1-3",
	}
	conditions := [][]string{
		nil, {"If-Match", tag}, {"If-Match", "*"}, {"If-Match", `"other"`}, {"If-Match", "W/" + tag},
		{"If-None-Match", tag}, {"If-None-Match", "*"}, {"If-None-Match", `"other"`}, {"If-None-Match", `"other", W/` + tag},
		{"If-Range", tag}, {"If-Range", `"other"`}, {"If-Range", "W/" + tag}, {"If-Range", date},
		{"If-Modified-Since", date}, {"If-Unmodified-Since", date},
		{"If-None-Match", tag, "If-Modified-Since", date}, {"If-Match", tag, "If-Unmodified-Since", date},
	}
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost} {
		for _, byteRange := range ranges {
			for _, condition := range conditions {
				headers := append([]string{"Origin", origin}, condition...)
				if byteRange != "" {
					headers = append(headers, "Range", byteRange)
				}
				expected := summarizeResponse(sendRequest(t, method, gateway+path, nil, headers...))
				for name, proxy := range map[string]nginxServer{"miss": missProxy, "hit": hitProxy} {
					actual := summarizeResponse(sendRequest(t, method, proxy.baseURL+path, nil, headers...))
					require.Equal(t, expected, actual, "%s with %q on a cache %s", method, headers, name)
				}
			}
		}
	}

	// The requests of players and browsers use the cache.
	for _, headers := range [][]string{
		nil, {"Range", "bytes=0-"}, {"Range", "bytes=0-3"}, {"Range", "bytes=-3"}, {"If-None-Match", tag},
		{"Range", "bytes=0-3", "If-Range", tag},
	} {
		header := sendRequest(t, http.MethodGet, hitProxy.baseURL+path, nil, headers...).Header
		require.Equal(t, "HIT", header.Get("X-Cache-Status"), headers)
	}
}
