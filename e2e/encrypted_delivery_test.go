package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestBrowserAndFFmpegPlayEncryptedDeliveryThroughAnOrdinaryCache(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	requirePrograms(t, "nginx")
	source, keyFile := createFilmSource(t, 30*time.Second), filepath.Join(t.TempDir(), "token.keys")
	runProgram(t, playheadPath, "keygen", "--kind", "token", keyFile)
	mintToken := func(subject string) string {
		return strings.TrimSpace(runProgram(t, playheadPath, "token", "--token-keys", keyFile, "film.mp4", "--subject", subject))
	}
	cluster := startCluster(t, source, "--token-keys", keyFile, "--encrypt-delivery", "--worker-slots", "2")
	gatewayURL, err := url.Parse(cluster.Gateways[0])
	require.NoError(t, err)
	var missCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		missCount.Add(1)
		proxy.ServeHTTP(writer, request)
	}))
	defer origin.Close()
	// The lock merges concurrent misses, as Varnish and CDNs do by default.
	cache := startNginxSite(t, func(directory, address string) string {
		return fmt.Sprintf(`proxy_cache_path %s/cache keys_zone=cache:1m; server { listen %s backlog=2048;
			location / { proxy_pass %s; proxy_cache cache; proxy_cache_key $uri; proxy_cache_lock on; } }`, directory, address, origin.URL)
	}).baseURL

	token := mintToken("ada")
	title, err := (&client.Client{BaseURL: cache, Token: token}).GetTitle(t.Context(), "film.mp4")
	require.NoError(t, err)
	trackURL := cache + strings.TrimSuffix(title.Renditions[0].FormatSegmentURL(0), "0.m4s")
	playlist := sendRequest(t, http.MethodGet, trackURL+"playlist.m3u8?token="+token, nil)
	keyID := regexp.MustCompile(`URI="keys/(\w+)`).FindSubmatch(playlist.Body)[1]
	segmentURL, keyURL := fmt.Sprintf("%s7.%s.m4s", trackURL, keyID), fmt.Sprintf("%skeys/%s", trackURL, keyID)
	require.Equal(t, http.StatusUnauthorized, sendRequest(t, http.MethodGet, segmentURL, nil).Status)

	const viewerCount = 1000
	missCount.Store(0)
	var viewers sync.WaitGroup
	for viewer := range viewerCount {
		viewers.Go(func() {
			result := sendRequest(t, http.MethodGet, fmt.Sprintf("%s?session=%d&token=%s", segmentURL, viewer, token), nil)
			assert.Equal(t, http.StatusOK, result.Status)
		})
	}
	viewers.Wait()
	require.LessOrEqual(t, missCount.Load(), int64(viewerCount/100))

	for _, name := range []string{"original", "encoded"} {
		frames := runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", cache+"/v1/titles/film.mp4/"+name+".m3u8?token="+token,
			"-map", "0:v:0", "-map", "0:a:0", "-f", "framecrc", "-")
		require.Equal(t, 30*25, strings.Count(frames, "\n0,"), name)
	}
	require.NoError(t, newBrowserTest(t, "encrypted", cache, "TOKEN="+mintToken("bob")).Run())

	for _, url := range []string{keyURL, trackURL + "playlist.m3u8", trackURL + "init.mp4", trackURL + "7.m4s"} {
		require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, url+"?token="+token, nil).Status, url)
		require.Equal(t, http.StatusUnauthorized, sendRequest(t, http.MethodGet, url, nil).Status, url)
	}
	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "film.mp4")
	require.Eventually(t, func() bool {
		return sendRequest(t, http.MethodGet, keyURL+"?token="+token, nil).Status == http.StatusGone
	},
		5*time.Second, serverPollInterval)
}
