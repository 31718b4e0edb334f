package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/longpoll"
	"github.com/dimora/playhead/internal/knownbug"
)

func TestNginxLabelsACachedSegmentByTheTitlesCurrentProtection(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	source, tokenKeys := createFilmSource(t, 4*time.Second), filepath.Join(t.TempDir(), "token.keys")
	runProgram(t, playheadPath, "keygen", "--kind", "token", tokenKeys)
	token := strings.TrimSpace(runProgram(t, playheadPath, "token", "--token-keys", tokenKeys, "film.mp4"))
	dataDirectory, cacheDirectory := t.TempDir(), t.TempDir()
	for _, step := range []struct {
		arguments          []string
		cacheStatus, scope string
	}{{[]string{source}, "MISS", "public"}, {[]string{source, "--token-keys", tokenKeys}, "HIT", "private"}} {
		cluster := startClusterIn(t, dataDirectory, step.arguments...)
		proxy := startNginx(t, []string{cluster.Gateways[0], cluster.Gateways[0]}, "/var/cache", cacheDirectory)
		title, err := (&client.Client{BaseURL: proxy.baseURL, Token: token}).GetTitle(t.Context(), "film.mp4")
		require.NoError(t, err)
		header := sendRequest(t, http.MethodGet, proxy.baseURL+title.Renditions[0].FormatSegmentURL(0)+"?token="+token, nil).Header
		require.Equal(t, step.cacheStatus, header.Get("X-Cache-Status"))
		require.Equal(t, []string{step.scope + ", max-age=31536000, immutable"}, header["Cache-Control"])
		ownResponse := sendRequest(t, http.MethodGet, proxy.baseURL+"/playhead-authorize", nil)
		require.Equal(t, []string{"no-store"}, ownResponse.Header["Cache-Control"])
		require.NoError(t, cluster.Stop())
	}
}

func TestNginxKeepsNoPlaintextOfATitleThatWasEncryptedLater(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	source, identity := createFilmSource(t, 4*time.Second), filepath.Join(t.TempDir(), "identity.key")
	runProgram(t, playheadPath, "keygen", identity)
	dataDirectory, cacheDirectory, path := t.TempDir(), t.TempDir(), ""
	for _, expectedStatus := range []int{http.StatusOK, http.StatusGone} {
		cluster := startClusterIn(t, dataDirectory, source, "--identity", identity)
		proxy := startNginx(t, []string{cluster.Gateways[0], cluster.Gateways[0]}, "/var/cache", cacheDirectory)
		title, err := (&client.Client{BaseURL: proxy.baseURL}).GetTitle(t.Context(), "film.mp4")
		require.NoError(t, err)
		path = cmp.Or(path, title.Renditions[0].FormatSegmentURL(0))
		require.Equal(t, expectedStatus, sendRequest(t, http.MethodGet, proxy.baseURL+path, nil).Status)
		require.NoError(t, cluster.Stop())
		film := filepath.Join(source, "film.mp4")
		runProgram(t, playheadPath, "seal", "--force", "-i", identity, film, film)
	}
	var symptom error
	if cachedFiles := strings.Fields(runProgram(t, "find", cacheDirectory, "-type", "f")); len(cachedFiles) > 0 {
		symptom = fmt.Errorf("the cache of nginx has %d files, expected 0", len(cachedFiles))
	}
	knownbug.Expect(t, symptom)
}

func TestNginxCachesASegmentThatWasHeld(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	gateway := httptest.NewServer(longpoll.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("Playhead-Storage", "disk"); strings.HasPrefix(request.Header.Get("Playhead-Proxy"), "forward") &&
			strings.HasSuffix(request.URL.Path, ".m4s") {
			time.Sleep(time.Second)
		}
	})))
	defer gateway.Close()
	proxy := startNginx(t, []string{gateway.URL, gateway.URL})
	for _, cacheStatus := range []string{"MISS", "HIT"} {
		header := sendRequest(t, http.MethodGet, proxy.baseURL+"/v1/titles/film.mp4/1/360p/0.m4s", nil).Header
		require.Equal(t, cacheStatus, header.Get("X-Cache-Status"))
		require.Empty(t, header["Vary"])
	}
}

func TestDocumentedPathPrefixLogsNoToken(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Received-Client", request.Header.Get("X-Forwarded-For"))
	}))
	defer gateway.Close()
	manual, err := os.ReadFile("../docs/deployment.md")
	require.NoError(t, err)
	location := string(regexp.MustCompile("location /video/ [^`]*").Find(manual))
	proxy := startNginxSite(t, func(directory, address string) string {
		return "server { listen " + address + "; access_log " + directory + "/access.log; error_log " + directory + "/error.log;" +
			"location = /healthz { return 200; }" + strings.ReplaceAll(location, "http://gateway-1.internal:8080", gateway.URL) + "}"
	})
	url := proxy.baseURL + "/video/v1/titles/film.mp4/playlist.m3u8?token=secret-token"
	result := sendRequest(t, http.MethodGet, url, nil, "X-Forwarded-For", "192.0.2.1")
	require.Equal(t, "127.0.0.1", result.Header.Get("Received-Client"))
	gateway.Close()
	require.Equal(t, http.StatusBadGateway, sendRequest(t, http.MethodGet, url, nil).Status)
	waitForStatusOK(t, proxy.baseURL+"/healthz")
	require.NotContains(t, runProgram(t, "sh", "-c", "cat "+proxy.directory+"/*.log"), "secret-token")
}
