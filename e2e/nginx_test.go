package e2e

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
)

// nginxServer is a running deploy/nginx.conf.
type nginxServer struct {
	baseURL, directory string
	pid                int
}

// startNginx runs deploy/nginx.conf in front of two gateways. replacements holds further pairs of old and new text.
func startNginx(t *testing.T, gateways []string, replacements ...string) nginxServer {
	return startNginxSite(t, func(directory, address string) string {
		return strings.NewReplacer(append(replacements,
			"gateway-1.internal:8080", strings.TrimPrefix(gateways[0], "http://"),
			"gateway-2.internal:8080", strings.TrimPrefix(gateways[1], "http://"),
			"listen 80", "listen "+address+" sndbuf=8k", "/var/cache", directory, "/var/log/nginx", directory,
		)...).Replace(readDeployFile(t, "nginx.conf"))
	})
}

func startNginxSite(t *testing.T, formatSite func(directory, address string) string) nginxServer {
	directory, address := t.TempDir(), findFreeAddress(t)
	config := `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
		http { access_log off; client_body_temp_path t1; proxy_temp_path spool; fastcgi_temp_path t3;
		uwsgi_temp_path t4; scgi_temp_path t5; ` + formatSite(directory, address) + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	command := newChildCommand(t, "nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf")
	startServer(t, command)
	waitForStatusOK(t, "http://"+address+"/healthz")
	return nginxServer{baseURL: "http://" + address, directory: directory, pid: command.Process.Pid}
}

// requireNothingOnDisk checks the cache and the unlinked temporary files while a client is slow to read path.
func (n nginxServer) requireNothingOnDisk(t *testing.T, path string) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	connection, err := dialer.Dial("tcp", strings.TrimPrefix(n.baseURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "GET %s HTTP/1.0\r\n\r\n", path)
	_, err = io.CopyN(io.Discard, connection, 2000)
	require.NoError(t, err)
	require.Never(t, func() bool {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid))
		cachedFiles, _ := filepath.Glob(n.directory + "/playhead-nginx/*/*/*")
		return len(cachedFiles) > 0 || slices.ContainsFunc(descriptors, func(descriptor string) bool {
			target, _ := os.Readlink(descriptor)
			return strings.Contains(target, "/spool/")
		})
	}, 5*serverPollInterval, serverPollInterval)
}

func TestNginxAuthorizesEveryRequestAndSharesItsCache(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	source, keys := createFilmSource(t, 10*time.Second), t.TempDir()
	identity, tokenKeys := filepath.Join(keys, "identity.key"), filepath.Join(keys, "token.keys")
	runProgram(t, playheadPath, "keygen", identity)
	runProgram(t, playheadPath, "keygen", "--kind", "token", tokenKeys)
	runProgram(t, playheadPath, "seal", "-i", identity, filepath.Join(source, "film.mp4"), filepath.Join(source, "sealed.age"))
	cluster := startCluster(t, source, "--identity", identity, "--token-keys", tokenKeys, "--gateways", "2", "--worker-slots", "2")
	// The small buffers stand for segments that are larger than those of this title.
	proxy := startNginx(t, cluster.Gateways, "proxy_buffers 16 16k", "proxy_buffers 4 4k", "buffer_size 32k", "buffer_size 4k")
	mintToken := func(id string) string {
		return strings.TrimSpace(runProgram(t, playheadPath, "token", "--token-keys", tokenKeys, id))
	}
	getSegmentPath := func(id string) string {
		title, err := (&client.Client{BaseURL: proxy.baseURL, Token: mintToken(id)}).GetTitle(t.Context(), id)
		require.NoError(t, err)
		return title.Renditions[0].FormatSegmentURL(1) + "?token="
	}
	requireCacheStatus := func(url, expected string) {
		t.Helper()
		result := sendRequest(t, http.MethodGet, url, nil)
		require.Equal(t, http.StatusOK, result.Status)
		require.Equal(t, expected, result.Header.Get("X-Cache-Status"))
		require.Contains(t, result.Header.Get("Cache-Control"), "private")
	}
	sumMetric := func(name string) float64 {
		sum, err := cluster.SumMetric(t.Context(), launcher.RoleGateway, "playhead_gateway_"+name)
		require.NoError(t, err)
		return sum
	}

	sealedPath := getSegmentPath("sealed.age") + mintToken("sealed.age")
	requireCacheStatus(proxy.baseURL+sealedPath, "")
	proxy.requireNothingOnDisk(t, sealedPath)
	memoryDirectory := t.TempDir()
	memoryProxy := startNginx(t, cluster.Gateways,
		"#proxy_cache_path /dev/shm", "proxy_cache_path "+memoryDirectory, `#"~^memory`, `"~^memory`)
	requireCacheStatus(memoryProxy.baseURL+sealedPath, "MISS")
	requireCacheStatus(memoryProxy.baseURL+sealedPath, "HIT")
	memoryProxy.requireNothingOnDisk(t, sealedPath)

	token, url := mintToken("film.mp4"), proxy.baseURL+getSegmentPath("film.mp4")
	playTitle := func() (servedCount float64) {
		require.Equal(t, 10*25, countDecodedFrames(t, proxy.baseURL+"/v1/titles/film.mp4/playlist.m3u8?token="+token))
		return sumMetric("segments_served_total")
	}
	servedCount := playTitle()
	sessionCount := sumMetric("sessions")
	requireCacheStatus(url+token+"&session=second", "HIT")
	require.Equal(t, sessionCount+1, sumMetric("sessions"), "no gateway saw the session of a cache hit")
	require.Equal(t, servedCount, playTitle(), "a gateway sent a segment to the second viewer")

	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "sealed.age")
	for url, expected := range map[string]string{
		url: "unauthorized", url + mintToken("sealed.age"): "forbidden", memoryProxy.baseURL + sealedPath: "version_gone",
	} {
		result := sendRequest(t, http.MethodGet, url, nil)
		require.Contains(t, fmt.Sprintf("%.200s", result.Body), fmt.Sprintf(`"status":%d,"code":%q`, result.Status, expected))
	}

	filmPath := getSegmentPath("film.mp4") + token
	requireCacheStatus(memoryProxy.baseURL+filmPath, "MISS")
	requireCacheStatus(memoryProxy.baseURL+strings.Replace(filmPath, "film", "%66ilm", 1), "")
	memoryProxy.requireTakedowns(t, memoryDirectory, "sealed.age", "film.mp4")
}

// requireTakedowns checks that the documented command deletes the one cached segment of each title, and no other.
func (n nginxServer) requireTakedowns(t *testing.T, memoryDirectory string, ids ...string) {
	countCachedFiles := func() int {
		return len(strings.Fields(runProgram(t, "find", memoryDirectory, n.directory+"/playhead-nginx", "-type", "f")))
	}
	manual, err := os.ReadFile("../docs/security.md")
	require.NoError(t, err)
	takedown := string(regexp.MustCompile("grep [^`]*playhead-nginx[^`]*").Find(manual))
	for deletedCount, id := range ids {
		require.Equal(t, len(ids)-deletedCount, countCachedFiles())
		runProgram(t, "sh", "-c",
			strings.NewReplacer("/var/cache", n.directory, "/dev/shm", memoryDirectory, "ID", id).Replace(takedown))
	}
	require.Zero(t, countCachedFiles())
}

func TestNginxDisclosesNeitherThroughputNorTokens(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Playhead-Storage", "disk")
		writer.Header().Set("CMSD-Dynamic", `"playhead";etp=1234`)
		writer.Header().Set("Server-Timing", "encode-wait;dur=5")
	}))
	defer gateway.Close()
	proxy := startNginx(t, []string{gateway.URL, gateway.URL})
	const urlFormat = "%s/v1/titles/film.mp4/1/360p/%d.m4s?token=secret-token"
	for _, expected := range [][]string{{"MISS", `"playhead";etp=1234`, "encode-wait;dur=5"}, {"HIT", `"playhead"`, ""}} {
		header := sendRequest(t, http.MethodGet, fmt.Sprintf(urlFormat, proxy.baseURL, 0), nil).Header
		require.Equal(t, expected, []string{header.Get("X-Cache-Status"), header.Get("CMSD-Dynamic"), header.Get("Server-Timing")})
	}

	// A cache that cannot be written causes errors of level crit.
	cacheDirectory := proxy.directory + "/playhead-nginx"
	require.NoError(t, os.RemoveAll(cacheDirectory))
	require.NoError(t, os.WriteFile(cacheDirectory, nil, 0o600))
	if response, err := http.Get(fmt.Sprintf(urlFormat, proxy.baseURL, 1)); err == nil {
		response.Body.Close()
	}
	waitForStatusOK(t, proxy.baseURL+"/healthz")
	logs := runProgram(t, "sh", "-c", "cat "+proxy.directory+"/*.log")
	require.Contains(t, logs, "/1.m4s")
	require.NotContains(t, logs, "secret-token")
}

func TestNginxSendsTheCurrentCORSHeadersWithCachedSegments(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	const origin = "https://courses.example.com"
	corsHeaders := http.Header{
		"Access-Control-Allow-Origin": {origin}, "Access-Control-Expose-Headers": {"ETag"}, "Vary": {"Origin"},
	}
	var current atomic.Value
	current.Store(http.Header{})
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		maps.Copy(writer.Header(), current.Load().(http.Header))
		writer.Header().Set("Playhead-Storage", "disk")
		if request.Method == http.MethodGet { // The authorization is a HEAD request, and ignores Range.
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("segment"))
		}
	}))
	defer gateway.Close()
	proxy := startNginx(t, []string{gateway.URL, gateway.URL})
	for index, steps := range [][]http.Header{{{}, corsHeaders}, {corsHeaders, {}}} {
		url := fmt.Sprintf("%s/v1/titles/film.mp4/1/360p/%d.m4s", proxy.baseURL, index)
		for step, cacheStatus := range []string{"MISS", "HIT"} {
			current.Store(steps[step])
			header := sendRequest(t, http.MethodGet, url, nil, "Origin", origin).Header
			require.Equal(t, cacheStatus, header.Get("X-Cache-Status"))
			for name := range corsHeaders {
				require.Equal(t, steps[step][name], header[name], "%s of segment %d on a %s", name, index, cacheStatus)
			}
		}
		refused := sendRequest(t, http.MethodGet, url, nil, "Origin", origin, "Range", "bytes=100-")
		require.Equal(t, http.StatusRequestedRangeNotSatisfiable, refused.Status)
		for name := range corsHeaders {
			require.Equal(t, steps[1][name], refused.Header[name], "%s of segment %d with status 416", name, index)
		}
	}
}

func TestNginxMovesSessionsOffDeadAndIsolatedGateways(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	cluster := startCluster(t, "--encoder=fake", "--fake-cost=1ms", "--fake-segment-bytes=1000", "--gateways=2", "--restart=false")
	requireSessionsPlay := func() {
		proxy := &client.Client{BaseURL: startNginx(t, cluster.Gateways, "fail_timeout=2s", "max_fails=0").baseURL}
		title, err := proxy.GetTitle(t.Context(), "synthetic-1")
		require.NoError(t, err)
		for viewer := range 16 {
			session := fmt.Sprint("viewer-", viewer)
			_, err := proxy.PutDemand(t.Context(), session, client.Demand{Title: title.ID, Rendition: "360p"})
			require.NoError(t, err)
			url := proxy.BaseURL + title.Renditions[0].FormatSegmentURL(viewer) + "?session=" + session
			require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, url, nil).Status)
		}
	}
	require.NoError(t, cluster.StopNode(t.Context(), "gateway-0", syscall.SIGKILL))
	requireSessionsPlay()

	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	startServer(t, newChildCommand(t, playheadPath, "gateway", "--encoder=fake", "--stores", silent.Addr().String(),
		"--schedulers", silent.Addr().String(), "--listen", strings.TrimPrefix(cluster.Gateways[0], "http://")))
	waitForStatusOK(t, cluster.Gateways[0]+"/healthz")
	refusal := sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/titles/synthetic-1", nil)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Status)
	require.Contains(t, string(refusal.Body), `"isolated":true`)
	requireSessionsPlay()
}

func TestNoRequestMakesNginxMarkAGatewayAsFailed(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	tokenKeys := filepath.Join(t.TempDir(), "token.keys")
	runProgram(t, playheadPath, "keygen", "--kind", "token", tokenKeys)
	cluster := startCluster(t, "--encoder=fake", "--token-keys", tokenKeys, "--gateways=2")
	proxy := startNginx(t, cluster.Gateways)
	for _, path := range []string{
		"/1.m3u8", "/v1/sessions/s/demand", "/v1/titles/a/1/360p/0.m4s", "/v1//titles/a/1/360p/0.m4s", "/v1",
		"/v1//" + strings.Repeat("\xff", 1000), "/v1//" + strings.Repeat("\xff", 8000), "/v1/../" + strings.Repeat(`"`, 8000) + ".m3u8",
	} {
		for _, query := range []string{"", "?q=" + strings.Repeat("\xff", max(8000-len(path), 0))} {
			for _, bodyBytes := range []int{0, 1, 64 << 10, 1 << 20} {
				connection, err := net.Dial("tcp", strings.TrimPrefix(proxy.baseURL, "http://"))
				require.NoError(t, err)
				go fmt.Fprintf(connection, "GET %s%s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s",
					path, query, bodyBytes, make([]byte, bodyBytes))
				_, _ = io.Copy(io.Discard, connection) // The access log has the result.
				require.NoError(t, connection.Close())
			}
		}
	}
	waitForStatusOK(t, proxy.baseURL+"/healthz")
	log, err := os.ReadFile(proxy.directory + "/playhead.log")
	require.NoError(t, err)
	require.Contains(t, string(log), "/1.m3u8 404")
	require.NotRegexp(t, `(demand|m3u8|m4s) 5\d\d |"50\d`, string(log))
}
