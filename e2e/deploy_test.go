package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
)

func readDeployFile(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "deploy", name))
	require.NoError(t, err)
	return string(text)
}

func findFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func waitForStatusOK(t *testing.T, url string) {
	t.Helper()
	require.Eventually(t, func() bool {
		response, err := http.Get(url)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, startTimeout, serverPollInterval, url)
}

// startNginx runs deploy/nginx.conf, with its addresses and paths replaced, in front of two gateways.
func startNginx(t *testing.T, gateways []string) (baseURL string) {
	directory, address := t.TempDir(), findFreeAddress(t)
	site := strings.NewReplacer(
		"gateway-1.internal:8080", strings.TrimPrefix(gateways[0], "http://"),
		"gateway-2.internal:8080", strings.TrimPrefix(gateways[1], "http://"),
		"listen 80", "listen "+address, "/var/cache", directory, "/var/log/nginx", directory,
	).Replace(readDeployFile(t, "nginx.conf"))
	config := `daemon off; master_process off; pid nginx.pid; events {}
		http { access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3;
		uwsgi_temp_path t4; scgi_temp_path t5; ` + site + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	startServer(t, newChildCommand(t, "nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"))
	waitForStatusOK(t, "http://"+address+"/readyz")
	return "http://" + address
}

func TestViewersShareTheCacheOfNginx(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	source, identity := createFilmSource(t, 10*time.Second), filepath.Join(t.TempDir(), "identity.key")
	runProgram(t, playheadPath, "keygen", identity)
	runProgram(t, playheadPath, "seal", "-i", identity, filepath.Join(source, "film.mp4"), filepath.Join(source, "sealed.age"))
	cluster := startCluster(t, source, "--identity", identity, "--gateways", "2", "--workers", "2", "--restart=false")
	proxy := &client.Client{BaseURL: startNginx(t, cluster.Gateways)}
	// playTitle plays in a new session, and returns the total of segments that the gateways have served.
	playTitle := func(id string) float64 {
		require.Equal(t, 10*25, countDecodedFrames(t, proxy.BaseURL+"/v1/titles/"+id+"/playlist.m3u8"))
		servedCount, err := cluster.SumMetric(t.Context(), launcher.RoleGateway, "playhead_gateway_segments_served_total")
		require.NoError(t, err)
		return servedCount
	}
	servedCount := playTitle("film.mp4")
	require.Equal(t, servedCount, playTitle("film.mp4"), "the second viewer reached a gateway")
	servedCount = playTitle("sealed.age")
	require.GreaterOrEqual(t, playTitle("sealed.age"), servedCount+5, "nginx stored plaintext of an encrypted title")

	require.NoError(t, cluster.StopNode(t.Context(), "gateway-0", syscall.SIGKILL))
	for viewer := range 16 {
		_, err := proxy.PutDemand(t.Context(), fmt.Sprint("viewer-", viewer), client.Demand{Title: "film.mp4", Rendition: "360p"})
		require.NoError(t, err, "nginx did not move the session to the other gateway")
	}
}

// startPrometheus scrapes nodes and evaluates deploy/alerts.yaml. It exits if a rule is invalid.
func startPrometheus(t *testing.T, nodes []launcher.Node) (baseURL string) {
	directory, address := t.TempDir(), findFreeAddress(t)
	rulesPath, err := filepath.Abs("../deploy/alerts.yaml")
	require.NoError(t, err)
	var targets []string
	for _, node := range nodes {
		metricsURL, err := url.Parse(node.MetricsURL)
		require.NoError(t, err)
		targets = append(targets, fmt.Sprintf("{targets: [%q], labels: {job: playhead-%s}}", metricsURL.Host, node.Role))
	}
	configPath := filepath.Join(directory, "prometheus.yaml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, "global: {scrape_interval: 1s, evaluation_interval: 1s}\n"+
		"rule_files: [%q]\nscrape_configs: [{job_name: nodes, static_configs: [%s]}]", rulesPath, strings.Join(targets, ",")), 0o600))
	startServer(t, newChildCommand(t, "prometheus", "--log.level=error", "--config.file="+configPath,
		"--storage.tsdb.path="+directory, "--web.listen-address="+address))
	waitForStatusOK(t, "http://"+address+"/-/ready")
	return "http://" + address
}

func waitForSeries(t *testing.T, prometheusURL, query string) {
	t.Helper()
	require.Eventually(t, func() bool {
		var answer struct{ Data struct{ Result []any } }
		body := sendRequest(t, http.MethodGet, prometheusURL+"/api/v1/query?query="+url.QueryEscape(query), nil).Body
		return json.Unmarshal(body, &answer) == nil && len(answer.Data.Result) > 0
	}, time.Minute, serverPollInterval, "the query has no result: %s", query)
}

func TestAlertRulesNameExistingMetricsAndDetectFaults(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "prometheus")
	cluster := startOperatorCluster(t, "--restart=false")
	nodes, err := cluster.ListNodes("")
	require.NoError(t, err)
	prometheusURL := startPrometheus(t, nodes)

	selectors := regexp.MustCompile("[ (`](playhead_\\w+(\\{.*?\\})?|up\\{.*?\\})").
		FindAllStringSubmatch(readDeployFile(t, "alerts.yaml")+readDeployFile(t, "../docs/operations.md"), -1)
	require.Greater(t, len(selectors), 20)
	for _, selector := range selectors {
		waitForSeries(t, prometheusURL, selector[1])
	}
	waitForSeries(t, prometheusURL, `absent(ALERTS{promise!=""})`)
	runProgram(t, playheadPath, "warm", "--gateway", cluster.Gateways[0], "--to", "20", "synthetic-1")
	waitForSeries(t, prometheusURL, "instance:playhead_store_time_until_full:seconds > 0")

	for _, fault := range []struct{ nodes, alerts []string }{
		{[]string{"store-0", "scheduler-0"}, []string{"StoreNodeUnhealthy", "StoreFaultToleranceExhausted", "SchedulerDown"}},
		{[]string{"store-1", "worker-0", "worker-1"}, []string{"IndexHasNoLeader", "NoWorkerSlots"}},
		{[]string{"scheduler-1"}, []string{"SchedulingStopped"}},
	} {
		for _, name := range fault.nodes {
			require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
		}
		for _, name := range fault.alerts {
			waitForSeries(t, prometheusURL, fmt.Sprintf("ALERTS{alertname=%q}", name))
		}
	}
}

// Every command validates all keys of a configuration file, those of other commands too.
func TestExampleConfigurationIsValid(t *testing.T) {
	t.Parallel()
	runProgram(t, playheadPath, "keygen", "--config", "../deploy/playhead.yaml", filepath.Join(t.TempDir(), "identity.key"))
}
