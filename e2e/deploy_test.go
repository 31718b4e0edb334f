package e2e

import (
	"encoding/json"
	"fmt"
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

	"github.com/dimora/playhead/internal/freeport"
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
	var ports freeport.Allocator
	t.Cleanup(ports.Close)
	address, err := ports.AllocateAddress("127.0.0.1")
	require.NoError(t, err)
	return address
}

func waitForStatusOK(t *testing.T, url string) {
	t.Helper()
	require.Eventually(t, func() bool {
		response, err := http.Get(url)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, startTimeout, serverPollInterval, url)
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
	cluster := startOperatorCluster(t, "--restart=false", "--fake-originals")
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
		{[]string{"gateway-0"}, []string{"GatewayDown", "AllGatewaysDown"}},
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
	text, path := strings.Replace(readDeployFile(t, "playhead.yaml"), "# manifests:", "manifests:", 1), t.TempDir()+"/playhead.yaml"
	for _, key := range []string{"manifests", "trusted-proxies"} {
		require.Regexp(t, "(?m)^ *"+key+":", text)
		require.Contains(t, readDeployFile(t, "../docs/deployment.md"), "`"+key+"`")
	}
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	runProgram(t, playheadPath, "keygen", "--config", path, filepath.Join(t.TempDir(), "identity.key"))
}
