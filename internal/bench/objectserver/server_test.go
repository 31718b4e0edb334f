package objectserver

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServerDelaysCountsAndFails(t *testing.T) {
	config := Config{Directory: t.TempDir(), Latency: 30 * time.Millisecond, RequestBytesPerSecond: 40e6, TotalBytesPerSecond: 1e9}
	require.NoError(t, WriteChunks(bytes.NewReader(make([]byte, 3e6)), config.Directory, 2e6))
	getObject := func(url string) (status, size int, etag string) {
		response, err := http.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, len(body), response.Header.Get("ETag")
	}
	server := httptest.NewServer(NewHandler(config))
	defer server.Close()

	start := time.Now()
	_, size, firstETag := getObject(server.URL + "/bucket/1/part-00000")
	require.GreaterOrEqual(t, time.Since(start), 79*time.Millisecond)
	require.Equal(t, 2_000_028, size)
	_, _, secondETag := getObject(server.URL + "/bucket/2/part-00000")
	require.NotEqual(t, firstETag, secondETag)
	for _, key := range []string{"2/part-00002", "part-00000"} {
		status, _, _ := getObject(server.URL + "/bucket/" + key)
		require.Equal(t, http.StatusNotFound, status)
	}
	statistics, err := SumStatistics(t.Context(), []string{server.URL})
	require.NoError(t, err)
	require.EqualValues(t, 2*size, statistics.ByteCount)

	config.FaultRatio, config.Latency = 1, 0
	faultyServer := httptest.NewServer(NewHandler(config))
	defer faultyServer.Close()
	statuses := map[int]bool{}
	for range 40 {
		status, _, _ := getObject(faultyServer.URL + "/bucket/1/part-00001")
		statuses[status] = true
	}
	require.Equal(t, map[int]bool{http.StatusOK: true, http.StatusServiceUnavailable: true}, statuses)
}
