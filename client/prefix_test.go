package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestPathPrefixIsSentOnce(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/video/v1/titles/film/0/original/playlist.m3u8", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("#EXTM3U\n#EXTINF:2.0,\n0.m4s\n"))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	for _, prefix := range []string{"", "/video"} {
		track := client.Track{SegmentCount: 1, SegmentURLTemplate: prefix + "/v1/titles/film/0/original/{index}.m4s"}
		durations, err := (&client.Client{BaseURL: server.URL + "/video"}).GetSegmentDurations(t.Context(), track)
		require.NoError(t, err)
		require.Equal(t, []time.Duration{2 * time.Second}, durations)
	}
}
