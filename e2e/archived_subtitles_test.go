package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/source/s3test"
)

func TestSubtitleFileHasATrackOnceItWasRestored(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	const titleName, sidecarName = "film.mp4", "film.en.srt"
	video, err := os.ReadFile(filepath.Join(createFilmSource(t, 4*time.Second), titleName))
	require.NoError(t, err)
	objects := map[string][]byte{titleName: video, sidecarName: []byte("1\n00:00:01,000 --> 00:00:03,000\nHello\n")}
	var isRestored atomic.Bool
	var refusalCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, prefix := path.Base(request.URL.Path), request.URL.Query().Get("prefix")
		switch {
		case request.URL.Query().Has("list-type"):
			_, _ = fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s/%s</Key></Contents></ListBucketResult>",
				path.Dir(prefix), sidecarName)
		case objects[name] == nil:
			writer.WriteHeader(http.StatusNotFound)
		case name == sidecarName && request.Method == http.MethodGet && !isRestored.Load():
			refusalCount.Add(1)
			writer.WriteHeader(http.StatusForbidden)
			_, _ = fmt.Fprint(writer, "<Error><Code>InvalidObjectState</Code></Error>")
		default:
			writer.Header().Set("ETag", `"1"`)
			http.ServeContent(writer, request, name, time.Unix(1e9, 0), bytes.NewReader(objects[name]))
		}
	}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	gateway := &client.Client{BaseURL: startCluster(t, s3test.Location, "--worker-slots", "1").Gateways[0]}
	countTracks := func() int {
		title, err := gateway.GetTitle(t.Context(), titleName)
		require.NoError(t, err)
		return len(title.SubtitleTracks)
	}
	require.Zero(t, countTracks())
	isRestored.Store(true)
	for startedAt := time.Now(); countTracks() == 0; time.Sleep(serverPollInterval) {
		require.Less(t, time.Since(startedAt), changeTimeout)
	}

	isRestored.Store(false) // A restored copy expires.
	refusalCount.Store(0)
	for startedAt := time.Now(); refusalCount.Load() == 0; time.Sleep(serverPollInterval) {
		require.Equal(t, 1, countTracks())
		require.Less(t, time.Since(startedAt), changeTimeout)
	}
	require.Equal(t, 1, countTracks())
}
